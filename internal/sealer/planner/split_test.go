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
