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

// less returns what is to be added to each unit's slot, for the offers that are dropped.
func (f *offering) less() (moves []wire.Move) {
	var at map[uint32]int
	for i := range f.offers {
		for k := 0; f.txns[i].dropped && k < len(f.offers[i].Moves); k++ {
			m := &f.offers[i].Moves[k]
			if at == nil {
				at = map[uint32]int{}
			}
			if _, known := at[m.Unit]; !known {
				at[m.Unit], moves = len(moves), append(moves, wire.Move{Unit: m.Unit})
			}
			moves[at[m.Unit]].By.Sub(&moves[at[m.Unit]].By, &m.By)
		}
	}
	return moves
}

func subtractions(offerings []offering) (moves int) {
	for i := range offerings {
		if offerings[i].takesWrites() {
			moves += len(offerings[i].less())
		}
	}
	return moves
}

// outcomeOf returns that of a cut if some of its offers are taken, or nil if none is. The others are yet to be subtracted.
func outcomeOf(cut *ledger.Cut, offers []wire.Offer, all *wire.Commitment, isTaken func(offer int) bool) *ledger.Outcome {
	outcome, taken := &ledger.Outcome{Sums: cut.Sums}, make([]wire.Fingerprint, 0, len(offers))
	for i := range offers {
		if !isTaken(i) {
			continue
		}
		outcome.Taken.Add(int(offers[i].Part))
		if taken = append(taken, offers[i].Fingerprint); offers[i].Writes() {
			outcome.Data, outcome.Top = all.Data, all.Terms[1:] // The first term is the tag, which has done its job.
		}
	}
	if len(taken) == 0 {
		return nil
	}
	outcome.IDs = wire.CommittedIDs(cut.IDs, taken)
	return outcome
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
	cut.Second = outcomeOf(cut, l.Offers.List, &l.Offers.All, func(int) bool { return true })
	return true
}

// take gives each cut that has offers left the outcome with all of those.
func take(offerings []offering) {
	var sums []curve.Sum
	var results []*curve.Point // of each sum
	for k := range offerings {
		f := &offerings[k]
		outcome := outcomeOf(f.cut, f.offers, f.all, func(i int) bool { return !f.txns[i].dropped })
		if f.cut.Second = outcome; !f.takesWrites() {
			continue
		}
		less := f.less()
		if len(less) > 0 {
			outcome.Top = slices.Clone(outcome.Top)
		}
		scalars := make([]curve.Scalar, len(less))
		for level := 0; len(less) > 0 && level <= len(outcome.Top); level++ {
			result, points := &outcome.Data, make([]curve.Point, len(less))
			for i, m := range less {
				if scalars[i], points[i] = m.By, f.units[m.Unit].Data; level > 0 {
					result, points[i] = &outcome.Top[level-1], f.units[m.Unit].Terms[level]
				}
			}
			sums, results = append(sums, curve.Sum{Start: *result, Points: points, Scalars: scalars}), append(results, result)
		}
	}
	out := make([]curve.Point, len(sums))
	curve.Sums(out, sums)
	for i := range out {
		*results[i] = out[i]
	}
}
