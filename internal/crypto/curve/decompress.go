package curve

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// A Compressed is what Point.Bytes returns: two flags, then x.
type Compressed = [bn254.SizeOfG1AffineCompressed]byte

// flagBits are the bits of a Compressed's first byte that are not of x.
const flagBits = 0b11 << 6

// Decompress sets out[i] to the point whose Bytes are encoded[i], and reports
// whether each has one. It so accepts one encoding of each point.
func Decompress(out []Point, encoded []Compressed) bool {
	roots := make([]fp.Element, len(encoded))
	for i, b := range encoded {
		b[0] &^= flagBits
		x := out[i].X.SetBytes(b[:])
		roots[i].Square(x).Mul(&roots[i], x).Add(&roots[i], &curveB)
	}
	w := workspaces.Get()
	w.mapper.kernel.squareRoots(roots)
	workspaces.Put(w)
	for i, b := range encoded {
		// Without a root, only the identity's encoding will match.
		p := &out[i]
		if p.Y = roots[i]; p.Y.IsZero() {
			p.X.SetZero()
		}
		if p.Bytes() != b && p.Neg(p).Bytes() != b {
			return false
		}
	}
	return true
}
