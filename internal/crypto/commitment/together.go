package commitment

import "github.com/shardroot/shardroot/internal/crypto/curve"

// Arrive reports whether each move gives the data that is wanted of it. Their differences are added up under random
// weights, and one long sum costs about half as much for each term as many short ones do. After false, MoveData tells which is wrong.
func Arrive(moves []Move, wanted []Point) (bool, error) {
	b := batches.Get()
	var all curve.Sum
	for i, m := range moves {
		var weight, negated Scalar
		negated.Neg(weight.SetInt64(checkWeight()))
		d := b.diff(m.From, m.To)
		bases, err := b.columns(m.Slice, Bases, d.slots)
		if err != nil {
			return false, err
		}
		all.Points = append(append(all.Points, bases...), m.Data, wanted[i])
		for k := range d.deltas {
			all.Scalars = append(all.Scalars, *d.deltas[k].Mul(&d.deltas[k], &weight))
		}
		all.Scalars = append(all.Scalars, weight, negated)
	}
	var total Point
	b.move(&total, all.Points, all.Scalars)
	b.run()
	batches.Put(b)
	return total.IsInfinity(), nil
}
