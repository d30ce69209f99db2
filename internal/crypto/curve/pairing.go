package curve

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"
)

// A Pairing checks products of pairings against fixed points of G2. It is safe
// for concurrent use.
type Pairing struct {
	size int
	loop millerLoop
}

// A millerLoop returns the product of its fixed points' Miller functions at
// points, of which there are as many, up to a factor that the final exponentiation removes.
type millerLoop func(points []Point) bn254.GT

// NewPairing prepares for one or more points of G2, none of them the identity.
func NewPairing(fixed []bn254.G2Affine) *Pairing {
	return &Pairing{size: len(fixed), loop: fastestLoop(fixed)}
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
