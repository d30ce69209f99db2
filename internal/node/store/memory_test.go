package store_test

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestASqueezedCacheGivesWayAndGrowsBack(t *testing.T) {
	options := testOptions(8, 16, 16)
	options.MemoryBytes = 96 << 10
	s := openStore(t, vfs.NewMem(), options)
	versions, wants := churn(t, s, 60)
	read := func() int64 {
		if got, err := contents(s, versions[len(versions)-1]); err != nil || !maps.Equal(got, wants[len(wants)-1]) {
			t.Fatalf("the last version is wrong (%v)", err)
		}
		tidy(t, s)
		return s.Budget().Bytes()
	}
	const some = 8 << 10
	full := read()
	if spare, got := s.Squeeze(some, 0), read(); spare < some || got > full-some {
		t.Errorf("asked for %d of %d bytes, it can spare %d and keeps %d", some, full, spare, got)
	}
	spare, least := s.Squeeze(full, 0), read()
	if full-spare < s.Budget().FullBytes/3 || least == 0 {
		t.Errorf("asked for all, it can spare %d and keeps %d, want it to keep its third", spare, least)
	}
	if s.Squeeze(-full, 0); read() <= least {
		t.Error("it did not grow back")
	}
}

func TestAnOldPageIsReadWithoutAllThatWasAppendedSince(t *testing.T) {
	for _, neighbour := range []int{10, 999_999} {
		options := testOptions(32, 16, 16, 16)
		options.MemoryBytes = 1 << 20
		s, value := openStore(t, vfs.NewMem(), options), make([]byte, 100)
		old := seal(t, s, s.Empty(0, nil, nil), append(puts(0, 9, value), puts(neighbour, neighbour+1, value)...))
		for v, n := old, 100; n < 20_000; n += 100 {
			v = seal(t, s, v, puts(n, n+100, value))
			tidy(t, s)
		}
		s.Cache(0).Empty()
		before := s.Stats().ReadBytes
		p, err := s.PageAt(old, 0)
		check(t, err)
		if got, most := s.Stats().ReadBytes-before, uint64(16<<10); got > most || len(p.Records) != 10 {
			t.Errorf("read %d bytes for %d records, want at most %d for 10", got, len(p.Records), most)
		}
	}
}

func TestASqueezeWithinTheSlackCostsFewerCompactions(t *testing.T) {
	options := testOptions(128, 16, 16)
	options.MemoryBytes = 160 << 10
	compactionsAfter := func(slackBytes int64) uint64 {
		s := openStore(t, vfs.NewMem(), options)
		s.Squeeze(options.MemoryBytes, slackBytes)
		const records, stride = 5000, 100
		v := seal(t, s, s.Empty(0, nil, nil), puts(0, records, []byte("x")))
		for first := range stride / 2 {
			var scattered []wire.Write
			for i := first; i < records; i += stride {
				scattered = append(scattered, puts(i, i+1, []byte("y"))...)
			}
			v = seal(t, s, v, scattered)
			tidy(t, s)
		}
		return s.Stats().Compactions
	}
	if with, without := compactionsAfter(2*options.MemoryBytes), compactionsAfter(0); with >= without {
		t.Errorf("got %d compactions with slack and %d without, want fewer with", with, without)
	}
}

// A commit that waited for compactions would hold more memory, in the batches behind it, than they free.
func TestASqueezeHoldsUpNoCommit(t *testing.T) {
	options := testOptions(128, 16, 16)
	options.MemoryBytes = 1 << 20
	s := openStore(t, vfs.NewMem(), options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 6000, []byte("x")))
	s.Squeeze(options.MemoryBytes, 0)
	seal(t, s, v, puts(0, 1, []byte("y")))
	before := s.Stats()
	if before.Compactions > 0 || s.Tidiers() < 2 {
		t.Errorf("commits made %d compactions and %d tidiers are wanted; want none, and more than one", before.Compactions, s.Tidiers())
	}
	if tidy(t, s); s.Stats().PendingMemoryBytes > before.PendingMemoryBytes/2 || s.Tidiers() != 1 {
		t.Errorf("pending rows went from %d bytes to %d", before.PendingMemoryBytes, s.Stats().PendingMemoryBytes)
	}
}
