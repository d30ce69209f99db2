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

// take gives each cut that has offers left the outcome with all of those.
func take(offerings []offering) {
	var sums []curve.Sum
	var results []*curve.Point // of each sum
	for k := range offerings {
		f := &offerings[k]
		outcome := &ledger.Outcome{Sums: f.cut.Sums}
		var taken []wire.Fingerprint
		for i := range f.offers {
			if !f.txns[i].dropped {
				outcome.Taken.Add(int(f.offers[i].Part))
				taken = append(taken, f.offers[i].Fingerprint)
			}
		}
		if len(taken) == 0 {
			continue
		}
		if outcome.IDs, f.cut.Second = wire.CommittedIDs(f.cut.IDs, taken), outcome; !f.takesWrites() {
			continue
		}
		outcome.Data, outcome.Top = f.all.Data, slices.Clone(f.all.Terms[1:]) // The first term is the tag, which has done its job.
		less := f.less()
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
