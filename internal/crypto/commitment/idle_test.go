package commitment_test

import (
	"reflect"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
)

func TestAnIdleShardGetsItsLeavesAndKeepsThemThroughWrites(t *testing.T) {
	setup, random := committest.New(t, testShape), newRandom(12)
	p, values, seq := setup.Prover(t, testShard), filled(random, 50), uint64(1)
	for ; seq < 60; seq++ { // So many unread changes would end any leaves.
		prepare(t, p, seq, values)
		values = dirtied(random, values, 40, 50)
	}
	report := prepare(t, p, seq, values)
	p.Sealed(seq)
	state := commitment.State{Prover: p, Seq: seq, Data: report.Data}
	families := state.BareFamilies()
	for bare := families; bare > 0; {
		err := state.MakeLeaves(3, func(n int, f func(int)) {
			for i := range n {
				f(i)
			}
		})
		if bare = max(0, bare-3); err != nil || state.BareFamilies() != bare {
			t.Fatalf("got %d bare families and %v, want %d", state.BareFamilies(), err, bare)
		}
	}
	checkOpen(t, setup, p, testShard, seq, values, report, 49)
	values = dirtied(random, values, 9, 50)
	report = prepare(t, p, seq+1, values)
	if want := prepare(t, setup.Prover(t, testShard), seq+1, values); !reflect.DeepEqual(report, want) {
		t.Errorf("the next report is %v, want %v", report, want)
	}
	if got := p.Leaves(); got != families || got == 0 {
		t.Errorf("the next version has %d leaves, want %d", got, families)
	}
}
