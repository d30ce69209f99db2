package hold

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

// A fakeStore is sure of shard 0. The past of shard 1 takes at most 1,000 bytes, of which a pin keeps all but 300.
type fakeStore struct{ counts int }

func (*fakeStore) PastSize(p store.Past) store.PastSize {
	if p.Shard == 0 {
		return store.PastSize{DiskBytes: 100, Sure: true, MemoryBytes: 7}
	}
	return store.PastSize{DiskBytes: 1000, MemoryBytes: 7}
}

func (s *fakeStore) CountDoubtful(p store.Past) int64 {
	s.counts++
	return 300 * int64(p.Shard)
}

func (*fakeStore) HeldBytes(uint32) int64             { return 5000 }
func (*fakeStore) GainBytes(garbageBytes int64) int64 { return garbageBytes }
func (*fakeStore) SpareEditBytes() int64              { return 99 }

func TestAMeterReportsOnlyWhatItHasMeasured(t *testing.T) {
	env, s := new(machinetest.Env), new(fakeStore)
	m := NewMeter(env, s, func(wire.Epochs) int64 { return 10 })
	report := func(marginBytes int64, pins ...uint64) *wire.HoldCost {
		defer env.Run()
		return m.Report(&Survey{
			Epochs: wire.Epochs{First: 1, End: 9}, Pins: pins, Margins: []int64{marginBytes},
			Shards: []Shard{{Past: store.Past{Shard: 0}}, {Past: store.Past{Shard: 1}, Leftover: true, MemoryBytes: 40}},
		})
	}
	check := func(when string, got *wire.HoldCost, diskBytes, leftoverBytes int64) {
		t.Helper()
		leftover := wire.Leftover{Shard: 1, DiskBytes: leftoverBytes, MemoryBytes: 40}
		if got == nil || got.DiskBytes != diskBytes || got.MemoryBytes != 14 || len(got.Leftovers) != 1 || got.Leftovers[0] != leftover {
			t.Fatalf("%s: got %+v, want %d bytes of disk, 14 of memory, and %+v", when, got, diskBytes, leftover)
		}
	}
	if got := report(1 << 30); got != nil {
		t.Fatalf("before any measurement: got %+v", got)
	}
	check("far from a limit", report(1<<30), 110, 5000)
	if s.counts > 0 {
		t.Error("rows were read, though no result could matter")
	}
	check("while it counts", report(-2000), 110, 5000)
	check("after the count", report(-2000), 410, 4700)
	if got := report(-2000, 5); got != nil {
		t.Fatalf("just after a new pin: got %+v", got)
	}
	check("while it counts under that pin", report(-2000, 5), 110, 5000)
	if m.Report(nil); report(-2000, 5) != nil {
		t.Error("a new hold is given the last one's figures")
	}
}
