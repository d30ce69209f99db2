package offers

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file makes the second outcome of each cut: its commitment with all its offers, less the dropped ones (T6).

// maxSubtractions bounds the moves that a seal waits to have subtracted, which is for under a second (R3).
// An epoch that needs more takes no transaction. The next has only called ones, which are whole.
func maxSubtractions() int { return 4096 * curve.Lanes() }

// takesWrites reports whether some offer that is left changes a record. If not, the cut keeps its own commitment.
func (f *offering) takesWrites() bool {
	for i := range f.offers {
		if !f.txns[i].dropped && f.offers[i].Writes() {
			return true
		}
	}
	return false
}

// planSubtractions sets what each cut is to lose, and returns how many moves that takes.
func planSubtractions(offerings []offering) (moves int) {
	var at []int // for each unit of one list, one more than its place in less
	for k := range offerings {
		f := &offerings[k]
		f.drops, f.less, f.units = slices.ContainsFunc(f.txns, func(t *txn) bool { return t.dropped }), nil, nil
		if !f.drops || !f.takesWrites() {
			continue
		}
		at = append(at[:0], make([]int, len(f.list.Offers.Units))...)
		for i := range f.offers {
			for j := 0; f.txns[i].dropped && j < len(f.offers[i].Moves); j++ {
				m := &f.offers[i].Moves[j]
				if at[m.Unit] == 0 {
					f.less = append(f.less, wire.Move{Unit: m.Unit})
					at[m.Unit] = len(f.less)
				}
				by := &f.less[at[m.Unit]-1].By
				by.Sub(by, &m.By)
			}
		}
		moves += len(f.less)
	}
	return moves
}

// outcomeOf returns that of a cut if some of its offers are taken, or nil if none is. The others are yet to be subtracted.
func outcomeOf(cut *ledger.Cut, all *wire.Offers, isTaken func(offer int) bool) *ledger.Outcome {
	outcome, taken := &ledger.Outcome{Sums: cut.Sums}, make([]wire.Fingerprint, 0, len(all.List))
	for i := range all.List {
		if !isTaken(i) {
			continue
		}
		o := &all.List[i]
		outcome.Taken.Add(int(o.Part))
		if taken = append(taken, o.Fingerprint); o.Writes() {
			outcome.Data, outcome.Top = all.All.Data, all.All.Terms[1:] // The first term is the tag, which has done its job.
		}
	}
	if len(taken) == 0 {
		return nil
	}
	outcome.IDs = wire.CommittedIDs(cut.IDs, taken)
	return outcome
}

// withAll returns the outcome of a cut that takes all the offers of a good list.
func (l *List) withAll(cut *ledger.Cut) *ledger.Outcome {
	if l.whole != nil && l.IDs == cut.IDs {
		return l.whole
	}
	return outcomeOf(cut, l.Offers, func(int) bool { return true })
}

// Foresee gives a cut the second outcome that it most likely gets, in which all its offers are taken.
// It reports false if that is not known yet, since the shard's offers have still to come or to be checked.
func (b *Book) Foresee(s *ledger.State, cut *ledger.Cut) bool {
	l := b.primary(s, cut.Shard)
	if l == nil {
		return !b.expected.Has(int(cut.Shard))
	} else if l.Head != cut.Head || l.verdict != good {
		return l.Head == cut.Head && len(l.Offers.List) == 0
	}
	cut.Second = l.withAll(cut)
	return true
}

// take gives each cut that has offers left the outcome with all of those.
func take(offerings []offering, compute func([]curve.Point, []curve.Sum)) {
	var sums []curve.Sum
	var results []*curve.Point // of each sum
	for k := range offerings {
		f := &offerings[k]
		if !f.drops {
			f.cut.Second = f.list.withAll(f.cut)
			continue
		}
		outcome := outcomeOf(f.cut, f.list.Offers, func(i int) bool { return !f.txns[i].dropped })
		if f.cut.Second = outcome; len(f.less) == 0 {
			continue
		}
		outcome.Top = slices.Clone(outcome.Top)
		scalars := make([]curve.Scalar, len(f.less))
		for level := range 1 + len(outcome.Top) {
			result, points := &outcome.Data, make([]curve.Point, len(f.less))
			for i, m := range f.less {
				if scalars[i], points[i] = m.By, f.units[i].Data; level > 0 {
					result, points[i] = &outcome.Top[level-1], f.units[i].Terms[level]
				}
			}
			sums, results = append(sums, curve.Sum{Start: *result, Points: points, Scalars: scalars}), append(results, result)
		}
	}
	out := make([]curve.Point, len(sums))
	compute(out, sums)
	for i := range out {
		*results[i] = out[i]
	}
}
