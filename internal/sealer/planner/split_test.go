package planner

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestShardsThatFillTogetherTakeTurnsToSplit(t *testing.T) {
	const shards, nominal = 24, testSlots * testPage
	for name, test := range map[string]struct {
		load        wire.Load
		least, most int // in one epoch
	}{
		"just out of slots": {wire.Load{Records: nominal * 6 / 10, SlotsUsed: testSlots}, 1, 3},
		"with full pages":   {wire.Load{Records: nominal, SlotsUsed: testSlots}, nominalSplits, nominalSplits + 1},
		"overfull":          {wire.Load{Records: 3 * nominal, SlotsUsed: testSlots}, shards, shards},
		"full and hot":      {wire.Load{Records: nominal, SlotsUsed: testSlots, Writes: uint64(3 * Defaults().SplitWrites)}, nominalSplits + 2, shards},
	} {
		w, most := newWorld(t, 3, shards), 0
		for i := range shards {
			w.loads[i] = test.load
		}
		for range shards {
			before := w.counts[ledger.ReserveSplit]
			w.run(1, func() {
				for i := range shards {
					w.loads[i].Records++
				}
			})
			if most = max(most, w.counts[ledger.ReserveSplit]-before); w.counts[ledger.ReserveSplit] >= shards {
				break
			}
		}
		if all := w.counts[ledger.ReserveSplit]; all < shards || most < test.least || most > test.most {
			t.Errorf("%s: got %d splits, up to %d in an epoch; want %d, and %d to %d", name, all, most, shards, test.least, test.most)
		}
	}
}

func TestBusyNodesSpreadTheirSplitsOverTheGrowth(t *testing.T) {
	const shards, nominal = 24, testSlots * testPage
	// beatsFor returns how long all shards take to split, if each grows by a hundredth of its slots' records in a beat.
	beatsFor := func(delay float64) (beats int) {
		w := newWorld(t, 3, shards)
		w.delay = func(wire.Peer) float64 { return delay }
		for i := range shards {
			w.loads[i] = wire.Load{Records: nominal * 6 / 10, SlotsUsed: testSlots, Writes: nominal / 100}
		}
		for ; w.counts[ledger.ReserveSplit] < shards && beats < 1000; beats++ {
			w.run(1, func() {
				for i := range shards {
					if w.loads[i].Records += w.loads[i].Writes; w.Shard(uint32(i)).SplitEpoch != 0 {
						w.loads[i].SlotsUsed = testSlots / 2
					}
				}
			})
		}
		return beats
	}
	// After 60 beats they would have doubled.
	if idle, busy := beatsFor(0.05), beatsFor(0.5); idle > 20 || busy < 30 || busy > 60 {
		t.Errorf("idle nodes took %d beats and busy ones %d; want up to 20, and 30 to 60", idle, busy)
	}
}
