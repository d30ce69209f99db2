//go:build !purego

package curve

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// This file has the types of the assembly that works on rows, which relies on their layout.

const (
	octalOrbits = 11
	// toothHeight is how many digits of base 4 lie between two teeth of a comb.
	toothHeight = toothBits / 2
)

// A row is eight affine points. A lane whose x has no bit set holds the identity.
type row struct{ x, y vector }

// A rowChord is an addition of two rows that waits for its inversion.
type rowChord struct {
	_ [2]vector
	// both marks the lanes without an identity, and ordinary those of them whose x's are known to differ.
	ordinary, both uint8
	_              [62]byte
}

// A selection is the table of one row of terms, laid out for each lane to pick its own multiple.
type selection struct {
	_      packedLanes // The identity's coordinates.
	orbits [octalOrbits]multiples
}

// multiples has the three x's and the two y's of a row times the units.
type multiples [5]packedLanes

type packedLanes [packedLanesBytes]byte

const packedLanesBytes = lanes * fp.Bytes

// A code is a digit, as the offsets of its x and y in a selection. The zero code is the digit 0.
type code [2]uint16

// unitFactors has, by rotation and sign, the factor of x, and in place of y whether to negate it.
var unitFactors = func() (factors [3][2]row) {
	x := one
	for rotation := range factors {
		v := vectorOf(x.BigInt(new(big.Int)))
		factors[rotation] = [2]row{{x: v}, {x: v, y: vectorOne}}
		x.Mul(&x, &beta)
	}
	return factors
}()

// codeRows are the digits of eight weights, the lowest first.
type codeRows [max(maxHeight, combTeeth*toothHeight)][lanes]code

// digitTables say, for each residue modulo the base, what its digit carries into the next
// position, and which packedLanes of a selection have its multiple.
type digitTables struct{ carryA, carryB, x, y [64]uint8 }

func tablesOf(s *digitSet) (t digitTables) {
	base := 1 << s.bits
	for i := 1; i < base*base; i++ {
		r := &s.residues[i]
		first := 1 + uint8(len(multiples{}))*r.orbit
		t.carryA[i], t.carryB[i] = uint8(int8(i%base)-r.a)>>s.bits, uint8(int8(i/base)-r.b)>>s.bits
		t.x[i], t.y[i] = first+r.rotation, first+3+r.sign
	}
	return t
}

// A striping says how a row of terms becomes stripes: one for each of a term's teeth.
type striping struct {
	*digitSet
	teeth, height int
	recode        func(*codeRows, *weightRow, *digitTables)
	tables        digitTables
}

// A tooth has too few digits to repay the table of base 8.
var (
	quaternary    = newDigitSet(2)
	pointStriping = striping{octal, 1, maxHeight, recodeRow, tablesOf(octal)}
	combStriping  = striping{quaternary, combTeeth, toothHeight, recodeCombRow, tablesOf(quaternary)}
)

// fitsComb reports whether a weight's digits end within a comb's teeth, as those of any two digests' difference do.
func fitsComb(pieces *[3]eisenstein) bool {
	const limit = 1 << (combTeeth*toothBits - 3 - pieceBits)
	top := pieces[1]
	return pieces[2] == eisenstein{} && max(top.a, -top.a, top.b, -top.b) <= limit
}
