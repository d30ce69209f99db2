package commitment_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
)

func TestOldStatesWithFewWritesKeepOnlyWhatWasReplaced(t *testing.T) {
	const states, used = 40, 58
	setup, few, many := committest.New(t, testShape), commitment.NewBudget(1<<30), commitment.NewBudget(1<<30)
	p := commitment.NewProver(setup.Slice(t, testShard), few)
	all := history(t, p, states, used)
	for _, s := range all[:states-2] {
		if !p.Gathers(s.seq) {
			t.Fatalf("seq %d is not gathered from the later states", s.seq)
		}
		checkWithoutDeriving(t, setup, p, s)
	}

	busy := commitment.NewProver(setup.Slice(t, testShard), many)
	if historyOf(t, busy, states, used, used); busy.Gathers(3) {
		t.Error("a state is sparse, though the next changed nearly all of it")
	}
}

func TestASparseStateIsGatheredFromAPackedOne(t *testing.T) {
	setup, budget, random := committest.New(t, testShape), commitment.NewBudget(0), newRandom(3)
	budget.Stretch(1 << 30)
	p := commitment.NewProver(setup.Slice(t, testShard), budget)
	all := history(t, p, 5, 58)
	for values, seq := all[4].values, uint64(5); seq < 10; seq++ {
		values = dirtied(random, values, 58, 58)
		prepare(t, p, seq, values)
		p.Sealed(seq)
	}
	if packed := p.Packed(); len(packed) == 0 || packed[0] != 4 || !p.Gathers(1) {
		t.Fatalf("%v are packed, want seq 4 to be, and seq 1 to be gathered from it", packed)
	}
	checkWithoutDeriving(t, setup, p, all[1])
}

func TestASparseStateOpensRightlyWhicheverLaterOneHasGone(t *testing.T) {
	const states = 8
	setup := committest.New(t, testShape)
	for gone := range uint64(states - 1) {
		p := commitment.NewProver(setup.Slice(t, testShard), commitment.NewBudget(1<<30))
		all := history(t, p, states, 58)
		p.Drop(1 + gone)
		checkWithoutDeriving(t, setup, p, all[0])
	}
}
