package commitment_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A registry has every shard number but the last in use.
type registry struct {
	*committest.Setup
	shards  []uint32
	jobs    []commitment.Job
	reports []commitment.Report
	top     *commitment.Top
}

func newRegistry(t *testing.T, shape scheme.Shape) *registry {
	t.Helper()
	r, random := &registry{Setup: committest.New(t, shape)}, newRandom(1)
	for shard := range uint32(shape.Shards() - 1) {
		r.shards = append(r.shards, shard)
		r.jobs = append(r.jobs, commitment.Job{Prover: r.Prover(t, shard), Seq: 1, Values: filled(random, shape.Slots()-int(shard)%shape.Slots())})
	}
	var err error
	if r.reports, err = commitment.Prepare(r.jobs); err != nil {
		t.Fatal(err)
	}
	var changes []commitment.TopChange
	for shard, report := range r.reports {
		changes = append(changes, change(uint32(shard), report))
	}
	r.top = r.Top().Update(changes)
	return r
}

func (r *registry) sealedTops() (tops []commitment.SealedTop) {
	for shard, opening := range r.top.Open(r.shards) {
		lo, hi := rangeOf(uint32(shard))
		tops = append(tops, commitment.SealedTop{Shard: uint32(shard), Lo: lo, Hi: hi, Data: r.reports[shard].Data, Opening: opening})
	}
	return tops
}

func TestOpeningsVerify(t *testing.T) {
	for _, shape := range []scheme.Shape{
		committest.Small(),
		{Top: []int{2}, Lower: []int{2}},
		{Top: []int{32}, Lower: []int{5}},
		{Top: []int{2}, Lower: []int{3, 32}},
		{Top: []int{2, 2, 3, 2}, Lower: []int{2, 3, 2, 2}},
	} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			r, random := newRegistry(t, shape), newRandom(2)
			if bad := r.Checker.CheckReports(r.shards, r.reports, random); bad != nil {
				t.Errorf("CheckReports refused %v", bad)
			}
			tops := r.sealedTops()
			if err := r.Checker.CheckTops(r.top.Root(), tops); err != nil {
				t.Error(err)
			}
			var sum Point
			for i, job := range r.jobs {
				shard := uint32(i)
				sum = plus(sum, plus(tops[i].Data, times(r.Params.DeedBase(shard), r.Params.Deed(rangeOf(shard)))))
				slot := uint32(random.Uint64() % uint64(shape.Slots()-i%shape.Slots()))
				lower, err := job.Prover.Open(1, job.Values, tops[i].Data, slot)
				if err != nil {
					t.Fatal(err)
				}
				opening := commitment.Join(tops[i].Opening, lower)
				if !opens(r.Setup, r.top.Root(), shard, slot, job.Values.Get(slot), opening) {
					t.Errorf("shard %d, slot %d does not verify", shard, slot)
				}
				if i == 0 && opens(r.Setup, r.top.Root(), shard, slot, digest(random), opening) {
					t.Error("a false value verifies")
				}
			}
			if got := r.top.Root(); got != sum {
				t.Errorf("root = %v, want the sum of the commitments, %v", got, sum)
			}
		})
	}
}

func TestTopUpdateLeavesOldSnapshots(t *testing.T) {
	r := newRegistry(t, committest.Small())
	before := r.top.Root()
	moved := commitment.TopChange{Shard: 3, Lo: []byte("a"), Hi: []byte("b")}
	next := r.top.Update([]commitment.TopChange{change(3, r.reports[3]), moved, change(11, commitment.Report{})})
	if err := r.Checker.CheckTops(before, r.sealedTops()); err != nil {
		t.Errorf("the old snapshot: %v", err)
	}
	top := commitment.SealedTop{Shard: 3, Lo: moved.Lo, Hi: moved.Hi, Opening: next.Open([]uint32{3})[0]}
	if err := r.Checker.CheckTops(next.Root(), []commitment.SealedTop{top}); err != nil {
		t.Errorf("the new snapshot: %v", err)
	}
	back := next.Update([]commitment.TopChange{change(3, r.reports[3])})
	if got, want := back.Root(), plus(before, next.Commitment(11)); got != want {
		t.Errorf("root = %v, want %v", got, want)
	}
}

func TestCheckTopsRefusesEachChange(t *testing.T) {
	r := newRegistry(t, committest.Small())
	other := r.Params.SlotBase(0, 0)
	for name, damage := range map[string]func(*commitment.SealedTop){
		"shard":         func(s *commitment.SealedTop) { s.Shard++ },
		"no such shard": func(s *commitment.SealedTop) { s.Shard = 1 << 31 },
		"range":         func(s *commitment.SealedTop) { s.Hi = nil },
		"data":          func(s *commitment.SealedTop) { s.Data = other },
		"first A":       func(s *commitment.SealedTop) { s.Opening.A[0] = other },
		"last A":        func(s *commitment.SealedTop) { s.Opening.A[1] = Point{} },
		"missing A":     func(s *commitment.SealedTop) { s.Opening.A = s.Opening.A[:1] },
		"B":             func(s *commitment.SealedTop) { s.Opening.B = other },
		"flipped bit":   func(s *commitment.SealedTop) { s.Opening.B.X[1] ^= 4 },
	} {
		tops := r.sealedTops()
		damage(&tops[5])
		if err := r.Checker.CheckTops(r.top.Root(), tops); !errors.Is(err, commitment.ErrBadTop) {
			t.Errorf("%s: got %v, want ErrBadTop", name, err)
		}
	}
	if err := r.Checker.CheckTops(other, r.sealedTops()); !errors.Is(err, commitment.ErrBadTop) {
		t.Errorf("another root: got %v, want ErrBadTop", err)
	}
}

// Neighbours share A's and random numbers, so their errors are the likeliest to cancel.
func TestNeighboursTopsCannotCoverForEachOther(t *testing.T) {
	r := newRegistry(t, committest.Small())
	wrong := r.Params.SlotBase(0, 0)
	opposite := *new(Point).Neg(&wrong)
	for name, field := range map[string]func(*commitment.SealedTop) *Point{
		"data":    func(s *commitment.SealedTop) *Point { return &s.Data },
		"first A": func(s *commitment.SealedTop) *Point { return &s.Opening.A[0] },
		"last A":  func(s *commitment.SealedTop) *Point { return &s.Opening.A[1] },
		"B":       func(s *commitment.SealedTop) *Point { return &s.Opening.B },
	} {
		for _, added := range [][]Point{{wrong}, {wrong, wrong}, {wrong, opposite}, {wrong, wrong, wrong, wrong}} {
			for first := range len(r.sealedTops()) - len(added) + 1 {
				tops := r.sealedTops()
				for i, p := range added {
					*field(&tops[first+i]) = plus(*field(&tops[first+i]), p)
				}
				if err := r.Checker.CheckTops(r.top.Root(), tops); !errors.Is(err, commitment.ErrBadTop) {
					t.Errorf("%d errors in %s from shard %d on: got %v, want ErrBadTop", len(added), name, first, err)
				}
			}
		}
	}
}

// added returns a report with a point added to its data and to each term.
func added(r commitment.Report, data Point, terms ...Point) commitment.Report {
	r = commitment.Report{Data: plus(r.Data, data), Terms: slices.Clone(r.Terms)}
	for i, p := range terms {
		r.Terms[i] = plus(r.Terms[i], p)
	}
	return r
}

func TestCondition8ReportsStayInTheirOwnSlots(t *testing.T) {
	r := newRegistry(t, committest.Small())
	const culprit, neighbour, cousin = 5, 6, 9 // The digits are 1,1 and 1,2 and 2,1.
	good, x := r.reports[culprit], r.Params.SlotBase(0, 0)
	deed := r.Manifest.DeedKeys[culprit*3:][:3]
	for name, forged := range map[string]commitment.Report{
		"a neighbour's slots": added(good, r.reports[neighbour].Data, r.reports[neighbour].Terms...),
		"a cousin's slots":    added(good, r.reports[cousin].Data, r.reports[cousin].Terms...),
		// The deed's keys are public and fit both P's. Only the tag stops this.
		"its own deed":       added(good, deed[0], Point{}, deed[1], deed[2]),
		"data alone":         added(good, x),
		"tag alone":          added(good, Point{}, x),
		"one P":              added(good, Point{}, Point{}, Point{}, x),
		"errors that cancel": added(good, Point{}, Point{}, x, minus(Point{}, x)),
		"no terms":           {Data: good.Data},
		"off the curve":      {Data: Point{X: x.X}, Terms: good.Terms},
	} {
		reports := slices.Clone(r.reports)
		reports[culprit] = forged
		if got := r.Checker.CheckReports(r.shards, reports, newRandom(3)); !slices.Equal(got, []int{culprit}) {
			t.Errorf("%s: refused %v, want only %d", name, got, culprit)
		}
	}
}

func TestCondition8HoldsForEachOfThousandsOfReports(t *testing.T) {
	r := newRegistry(t, committest.Small())
	shards, reports := slices.Repeat(r.shards, 200), slices.Repeat(r.reports, 200)
	want := []int{2047, 2048, len(reports) - 1}
	for _, i := range want {
		reports[i] = added(reports[i], r.Params.SlotBase(0, 0))
	}
	if got := r.Checker.CheckReports(shards, reports, newRandom(5)); !slices.Equal(got, want) {
		t.Errorf("refused %v, want %v", got, want)
	}
}

func TestCondition8ShardsCannotCoverForEachOther(t *testing.T) {
	r := newRegistry(t, committest.Small())
	x := r.Params.SlotBase(0, 0)
	r.reports[2], r.reports[9] = added(r.reports[2], Point{}, x), added(r.reports[9], Point{}, minus(Point{}, x))
	r.reports[4] = commitment.Report{Terms: make([]Point, 3)} // An empty shard's report is good.
	r.shards[7] = 12
	if got, want := r.Checker.CheckReports(r.shards, r.reports, newRandom(4)), []int{2, 7, 9}; !slices.Equal(got, want) {
		t.Errorf("refused %v, want %v", got, want)
	}
}
