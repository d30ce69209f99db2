package planner

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

const founded = 16

// mergingWorld has some epochs behind it, in which each shard had so many records.
func mergingWorld(t *testing.T, nodes int, records uint64) *world {
	w := newWorld(t, nodes, founded)
	w.Apply(&ledger.Entry{Amendment: wire.Amendment{AllowMerges: true, IDSeals: 4}})
	w.fill(wire.Load{Records: records})
	w.run(20)
	return w
}

func (w *world) fill(load wire.Load) {
	for i := range founded {
		w.loads[i] = load
	}
}

func TestShardsThatHaveShrunkMergeAndStayMerged(t *testing.T) {
	for name, tc := range map[string]struct {
		load wire.Load
		want int
	}{
		"empty":             {wire.Load{}, 1},
		"a sixteenth full":  {wire.Load{Records: testSlots * testPage / 16}, 4},
		"with large values": {wire.Load{Records: 30, Bytes: wire.MaxMergeBytes}, founded},
		"much read":         {wire.Load{Records: 30, Reads: 8000}, founded},
	} {
		w := mergingWorld(t, 3, fullRecords/2)
		w.fill(tc.load)
		if w.run(100); len(w.used()) != tc.want || w.counts[ledger.ReserveSplit] > 0 {
			t.Errorf("%s: got %d shards after %d splits, want %d", name, len(w.used()), w.counts[ledger.ReserveSplit], tc.want)
		}
	}
}

func TestTheFoundersShardsGoOnlyForASplitThatNeedsANumber(t *testing.T) {
	for _, records := range []uint64{0, 10} {
		w := mergingWorld(t, 3, records)
		w.Spare = nil
		if w.run(50); len(w.used()) != founded {
			t.Fatalf("got %d shards of %d records, want all %d", len(w.used()), records, founded)
		}
		w.loads[0].Records = 4 * fullRecords
		if w.run(50); w.counts[ledger.ReserveSplit] == 0 {
			t.Errorf("an overfull shard got no number from the %d with %d records", founded-1, records)
		}
	}
}

func TestNoMergeMakesAShardThatIsTooLargeToPlace(t *testing.T) {
	w := mergingWorld(t, 6, fullRecords/2)
	w.fill(wire.Load{})
	// Together they have 54 pages if those are full, and otherwise up to 68. Over 64 would be split.
	w.loads[0], w.loads[1] = wire.Load{SlotsUsed: 10}, wire.Load{Records: 700}
	if w.run(12); !w.Shard(1).InRoot() || w.counts[ledger.ReserveMerge] == 0 {
		t.Errorf("after %d merges, shard 1 is %+v", w.counts[ledger.ReserveMerge], w.Shard(1))
	}
}

func TestAHalfThatShrankBeforeItsFirstReportMergesOnceThatIsAllowed(t *testing.T) {
	w := newWorld(t, 3, 1)
	for w.loads[0].Records = 4 * fullRecords; len(w.used()) == 1 && w.Epoch < 50; {
		w.run(1)
	}
	for i := range 2 {
		w.loads[i] = wire.Load{Records: 2}
	}
	if w.run(10); len(w.used()) != 2 {
		t.Fatalf("got %d shards, want one split", len(w.used()))
	}
	w.Apply(&ledger.Entry{Amendment: wire.Amendment{AllowMerges: true, IDSeals: 4}})
	w.planner = New(w.settings, w.shape) // That of a new leader.
	if w.run(100); len(w.used()) != 1 {
		t.Errorf("four records keep %d shards", len(w.used()))
	}
}
