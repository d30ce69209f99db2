//go:build !purego

package curve

import (
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// This file is the pairing in lanes (journal/pairing.md). The blocks of a Miller function do not depend on each other, so
// each lane evaluates one, and multiplies together those of all the pairs. What is left is a chain of squares and
// products of one element, which is spread over the lanes.

// A quadratic is eight elements of Fp2: the real parts, then the imaginary ones.
type quadratic [2]vector

// A spread is one element of Fp12. Lane k has the coefficient of w^k, and the last two are zero.
type spread quadratic

// A dodecic is eight elements of Fp12. Entry 5+k is the coefficient of w^k. The
// entries before it are room for those of w^-5 to w^-1, which are ξ times the last
// five: with them, each coefficient of a product comes from adjacent entries.
type dodecic [11]quadratic

const constantTerm = 5

// blockTerms is the most entries of a block that meet one power of w.
const blockTerms = 5

// laneBlocks are all the blocks of one fixed point. For each eight and each power of w, they have the entries that meet that.
type laneBlocks [blockCount / lanes][6][blockTerms]quadratic

// newLaneBlocks pads each block to one length. That multiplies it by a power of w, which the final exponentiation removes.
func newLaneBlocks(q bn254.G2Affine) *laneBlocks {
	all, blocks := new(laneBlocks), blocksOf(q, 6*blockTerms)
	for group := range all {
		for k := range 6 * blockTerms {
			var parts [2][lanes]fp.Element
			for lane, b := range blocks[group*lanes:][:lanes] {
				parts[0][lane], parts[1][lane] = b.entries[k].A0, b.entries[k].A1
			}
			all[group][5-k%6][k/6].load(&parts)
		}
	}
	return all
}

func (z *quadratic) load(parts *[2][lanes]fp.Element) {
	loadElements(&z[0], &parts[0])
	loadElements(&z[1], &parts[1])
}

// A miller is the scratch memory of one loop or one power.
type miller struct {
	products  [blockCount / lanes][2]dodecic // each the present one, and room for the next
	value     [6]quadratic
	monomials [6]vector
	result    spread
	factors   [1 << (seedWindow - 1)]spread
}

var millers = sync.Pool{New: func() any { return new(miller) }}

func fastestLoop() (preparer, millerLoop) {
	if !haveVectors {
		return blockLoop(fastestDot())
	}
	var all []*laneBlocks
	prepare := func(q bn254.G2Affine) { all = append(all, newLaneBlocks(q)) }
	return prepare, func(points []Point) (f bn254.GT) {
		m, taken := millers.Get().(*miller), 0
		defer millers.Put(m)
		for i := range points {
			if !points[i].IsInfinity() {
				m.take(all[i], &points[i], taken)
				taken++
			}
		}
		if taken == 0 {
			return *f.SetOne()
		}
		return m.fold(taken)
	}
}

// take multiplies the products of so many points' blocks by those of one more.
func (m *miller) take(blocks *laneBlocks, p *Point, taken int) {
	var monomials [6 * blockTerms]fp.Element
	setMonomials(monomials[:], p)
	for power := range m.monomials {
		var some [lanes]fp.Element
		for j := range blockTerms {
			some[j] = monomials[6*j+5-power]
		}
		loadElements(&m.monomials[power], &some)
	}
	for group := range blocks {
		x, next := &m.products[group][taken%2], (*[6]quadratic)(m.products[group][(taken+1)%2][constantTerm:])
		value := &m.value
		if taken == 0 {
			value = next
		}
		for power := range value {
			blockCoefficient(&value[power], &blocks[group][power], &m.monomials[power])
		}
		if taken == 0 {
			continue
		}
		for i := range constantTerm {
			twist(&x[i], &x[i+6])
		}
		for k := range next {
			productCoefficient(&next[k], (*[6]quadratic)(x[k:]), value)
		}
	}
}

// fold multiplies the blocks' products together, with blockSteps squarings before each but the first.
func (m *miller) fold(taken int) bn254.GT {
	m.result.set(new(bn254.GT).SetOne())
	factor := &m.factors[0]
	*factor = spread{}
	for n := range blockCount {
		for i := 0; i < blockSteps && n > 0; i++ {
			squareSpread(&m.result)
		}
		for k := range 6 {
			from := &m.products[n/lanes][taken%2][constantTerm+k]
			for limb := range factor[0] {
				factor[0][limb][k], factor[1][limb][k] = from[0][limb][n%lanes], from[1][limb][n%lanes]
			}
		}
		multiplySpread(&m.result, factor)
	}
	return m.result.element()
}

func (z *spread) set(x *bn254.GT) {
	var parts [2][lanes]fp.Element
	for k, c := range powersOfW(x) {
		parts[0][k], parts[1][k] = c.A0, c.A1
	}
	(*quadratic)(z).load(&parts)
}

func (z *spread) element() (x bn254.GT) {
	var parts [2][lanes]fp.Element
	storeElements(&parts[0], &z[0])
	storeElements(&parts[1], &z[1])
	for k, c := range powersOfW(&x) {
		c.A0, c.A1 = parts[0][k], parts[1][k]
	}
	return x
}

const seedWindow = 4

// seedDigits write the curve's seed, the highest first. Each is zero, or odd and below 2^(seedWindow-1) in size.
var seedDigits = func() (digits []int) {
	for rest := (short - 1) / 2; rest != 0; rest /= 2 {
		const half = 1 << (seedWindow - 1)
		digit := rest % 2 * ((rest+half)%(2*half) - half)
		digits, rest = append(digits, digit), rest-digit
	}
	slices.Reverse(digits)
	return digits
}()

// seedPower is the library's Expt: x, which is of the cyclotomic subgroup, to the power of the curve's seed.
func seedPower(x *bn254.GT) bn254.GT {
	if !haveVectors {
		return *new(bn254.GT).Expt(x)
	}
	m := millers.Get().(*miller)
	defer millers.Put(m)
	// The odd powers, from the lowest negative one up. A conjugate is an inverse here.
	const first = len(m.factors) / 2
	power := func(digit int) *spread { return &m.factors[first+digit>>1] }
	power(1).set(x)
	m.result = *power(1)
	squareCyclotomic(&m.result)
	for digit := 1; digit < len(m.factors); digit += 2 {
		if digit > 1 {
			*power(digit) = *power(digit - 2)
			multiplySpread(power(digit), &m.result)
		}
		*power(-digit) = *power(digit)
		conjugateSpread(power(-digit))
	}
	m.result = *power(seedDigits[0])
	for _, digit := range seedDigits[1:] {
		if squareCyclotomic(&m.result); digit != 0 {
			multiplySpread(&m.result, power(digit))
		}
	}
	return m.result.element()
}
