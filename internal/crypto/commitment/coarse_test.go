package commitment_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
)

// checkWithoutDeriving opens all of a state's slots together, and then with wrong values.
func checkWithoutDeriving(t *testing.T, setup *committest.Setup, p *commitment.Prover, s state) {
	t.Helper()
	r := commitment.Request{State: commitment.State{Prover: p, Seq: s.seq, Data: s.Data}, Values: s.values}
	for slot := range s.values.All() {
		r.Slots = append(r.Slots, slot)
	}
	wrong := r
	wrong.Values, wrong.Slots = s.values.With([]commitment.Change{{Slot: 20, Value: number(1)}}), []uint32{20}
	requests := []commitment.Request{r, wrong}
	if commitment.OpenAll(requests); requests[0].Err != nil || !errors.Is(requests[1].Err, commitment.ErrMismatch) {
		t.Fatalf("seq %d: got %v, and %v for wrong values; want nil and ErrMismatch", s.seq, requests[0].Err, requests[1].Err)
	}
	r.Prover = setup.Prover(t, testShard)
	if commitment.OpenSlowly(&r); !reflect.DeepEqual(requests[0].Openings, r.Openings) {
		t.Errorf("seq %d: the openings are not those of a new Prover", s.seq)
	}
}

func TestATightBudgetKeepsEveryStateOfTheWindow(t *testing.T) {
	const states, used = 100, 58
	setup, budget := committest.New(t, testShape), commitment.NewBudget(160<<10)
	p := commitment.NewProver(setup.Slice(t, testShard), budget)
	all := historyOf(t, p, states, used, used)
	coarse := p.Coarse()
	if _, thin := p.Held(); len(thin) != states-2 || len(coarse) < states/2 || budget.UsedBytes() > 170<<10 {
		t.Fatalf("%d versions are thin, %d of them coarse, in %d bytes; want all, and most coarse", len(thin), len(coarse), budget.UsedBytes())
	}
	checkWithoutDeriving(t, setup, p, all[coarse[0]])
	checkWithoutDeriving(t, setup, p, all[coarse[len(coarse)-1]])
}

func TestABackupKeepsCoarseCopiesOfOldStates(t *testing.T) {
	p := newPair(t, 50)
	var all []state
	for slot := range uint32(12) {
		if err := p.adopt(p.write(slot)); err != nil {
			t.Fatal(err)
		}
		p.backup.KeepCopy(p.seq, p.Data, slot == 1)
		p.backup.Sealed(p.seq)
		all = append(all, p.state)
	}
	if got := p.backup.Coarse(); len(got) != len(all)-1 {
		t.Errorf("the coarse versions are %v, want all but the one that was kept whole", got)
	}
	for _, s := range all {
		checkWithoutDeriving(t, p.setup, p.backup, s)
	}
}

func TestOldStatesArePackedBeforeAnyLosesTerms(t *testing.T) {
	const states, used = 100, 58
	setup, ample := committest.New(t, testShape), commitment.NewBudget(0)
	ample.Stretch(1 << 30)
	p := commitment.NewProver(setup.Slice(t, testShard), ample)
	all := historyOf(t, p, states, used, used)
	if got := p.Packed(); len(got) != states-2 {
		t.Fatalf("the packed versions are %v, want all but the live ones", got)
	}
	checkWithoutDeriving(t, setup, p, all[0])
	checkWithoutDeriving(t, setup, p, all[states-3])

	tight := commitment.NewBudget(ample.UsedBytes() + 8<<10)
	p = commitment.NewProver(setup.Slice(t, testShard), tight)
	if historyOf(t, p, states, used, used); len(p.Packed()) == 0 || !slices.Equal(p.Packed(), p.Coarse()) {
		t.Errorf("%v are coarse and %v packed, want some versions packed and none without its terms", p.Coarse(), p.Packed())
	}
}

func TestAFlippedBitInAPackedTermIsNeverServed(t *testing.T) {
	setup, budget := committest.New(t, testShape), commitment.NewBudget(0)
	budget.Stretch(1 << 30)
	p := commitment.NewProver(setup.Slice(t, testShard), budget)
	all := historyOf(t, p, 8, 58, 58)
	points := p.PackedPoints(3)
	for i := range points {
		// The sign always gives another point, and the lowest bit half of the time.
		for _, at := range []struct{ index, bit byte }{{0, 1 << 6}, {31, 1}} {
			points[i][at.index] ^= at.bit
			checkLikeFresh(t, p, setup.Slice(t, testShard), all[3], uint32(4*(i+1)%16))
			points[i][at.index] ^= at.bit
		}
	}
}

func TestAFollowerLetsGoOfKeysThatLieIdle(t *testing.T) {
	setup := committest.New(t, testShape)
	keys, err := setup.Folder.ShardKeys(testShard)
	if err != nil {
		t.Fatal(err)
	}
	var loads [commitment.Parts]int
	slice := commitment.NewSlice(setup.Checker, testShard, func(_ int, part commitment.Part) ([]Point, error) {
		loads[part]++
		return [][]Point{keys.Bases, keys.Keys}[part], nil
	})
	values := filled(newRandom(1), 50)
	use := func(batches int, budgetBytes int64, want [commitment.Parts]int) {
		t.Helper()
		p := commitment.NewProver(slice, commitment.NewBudget(budgetBytes))
		for range batches {
			p.Follow()
		}
		if prepare(t, p, 1, values); loads != want {
			t.Fatalf("after %d batches: got %v loads of the bases and the keys, want %v", batches, loads, want)
		}
	}
	for range 10 {
		use(20, 0, [...]int{1, 1})
	}
	use(100, 1<<30, [...]int{1, 1})
	use(100, 0, [...]int{1, 2})
}
