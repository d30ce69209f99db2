package verify

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/scheme"
)

// A sum is a linear combination of a few points. Its terms share their
// doublings, and a short scalar costs less than a long one; the library's
// multi-scalar call has neither advantage at this size.
type sum map[scheme.Point]scheme.Scalar

func (s *sum) add(p scheme.Point, k scheme.Scalar) {
	if *s == nil {
		*s = sum{}
	}
	old := (*s)[p]
	(*s)[p] = *old.Add(&old, &k)
}

// window is the width of the signed digits. A term needs the odd multiples of
// its point below 2^(window-1).
const window = 4

// A term is a point times a positive number.
type term struct {
	digits []int8 // least significant first
	odd    [1 << (window - 2)]bn254.G1Jac
}

func (s sum) total() scheme.Point {
	terms := make([]term, 0, 2*len(s))
	longest := 0
	for p, k := range s {
		if len(s) == 1 && k.IsOne() {
			return p
		}
		x, y := scheme.Halves(&k)
		odd := oddMultiples(&p)
		for i, half := range [...]*big.Int{x, y} {
			if half.Sign() != 0 {
				terms = append(terms, newTerm(odd, half, i == 1))
				longest = max(longest, len(terms[len(terms)-1].digits))
			}
		}
	}
	var acc bn254.G1Jac
	acc.FromAffine(&scheme.Point{})
	for bit := longest - 1; bit >= 0; bit-- {
		acc.DoubleAssign()
		for i := range terms {
			switch t := &terms[i]; {
			case bit >= len(t.digits):
			case t.digits[bit] > 0:
				acc.AddAssign(&t.odd[t.digits[bit]/2])
			case t.digits[bit] < 0:
				acc.SubAssign(&t.odd[-t.digits[bit]/2])
			}
		}
	}
	return *new(scheme.Point).FromJacobian(&acc)
}

func oddMultiples(p *scheme.Point) (odd [1 << (window - 2)]bn254.G1Jac) {
	var twice bn254.G1Jac
	twice.Double(odd[0].FromAffine(p))
	for i := 1; i < len(odd); i++ {
		odd[i].Set(&odd[i-1]).AddAssign(&twice)
	}
	return odd
}

// newTerm returns k times the point with the given multiples, times lambda if turned.
func newTerm(odd [1 << (window - 2)]bn254.G1Jac, k *big.Int, turned bool) term {
	for i := range odd {
		if turned {
			odd[i].X.Mul(&odd[i].X, &scheme.Beta)
		}
		if k.Sign() < 0 {
			odd[i].Neg(&odd[i])
		}
	}
	digits := make([]int8, k.BitLen()+1)
	return term{digits: digits[:ecc.WnafDecomposition(k.Abs(k), window, digits)], odd: odd}
}
