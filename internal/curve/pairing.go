package curve

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"
)

// lines are the Miller loop's coefficients for one point of G2.
type lines = [2][len(bn254.LoopCounter)]bn254.LineEvaluationAff

// A Pairing checks products of pairings against fixed points of G2. It is safe
// for concurrent use.
type Pairing struct {
	size int
	loop millerLoop
}

// A millerLoop returns the product of its fixed points' Miller functions at
// points, of which there are as many.
type millerLoop func(points []Point) bn254.GT

// NewPairing prepares for one or more points of G2, none of them the identity.
func NewPairing(fixed []bn254.G2Affine) *Pairing {
	return &Pairing{size: len(fixed), loop: fastestLoop(precomputeLines(fixed))}
}

func precomputeLines(fixed []bn254.G2Affine) []lines {
	all := make([]lines, len(fixed))
	for i, q := range fixed {
		all[i] = bn254.PrecomputeLines(q)
	}
	return all
}

// IsOne reports whether the product of e(points[i], fixed[i]) is 1. It takes one
// point for each fixed one; the identity leaves a pairing out.
func (p *Pairing) IsOne(points []Point) bool {
	if len(points) != p.size {
		panic("curve: a pairing check needs one point for each fixed point")
	}
	f := p.loop(points)
	f = bn254.FinalExponentiation(&f)
	return f.IsOne()
}

// plainLoop is the portable loop, and the reference for the vector one.
func plainLoop(all []lines) millerLoop {
	return func(points []Point) bn254.GT {
		var used []Point
		copies := make([]lines, 0, len(all)) // The library overwrites the lines that it is given (condition 7).
		for i, p := range points {
			if i == 0 || !p.IsInfinity() {
				used, copies = append(used, p), append(copies, all[i])
			}
		}
		f, err := bn254.MillerLoopFixedQ(used, copies)
		if err != nil {
			panic(err) // It refuses only unequal or empty lists.
		}
		return f
	}
}
