//go:build !purego

package curve

import (
	"math/big"
	"math/bits"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"golang.org/x/sys/cpu"
)

var haveVectors = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL

// kernels returns a new kernel of each kind that this processor runs, the fastest last.
func kernels() []kernel {
	all := []kernel{newPlainKernel()}
	if haveMulx {
		all = append(all, newMulxKernel())
	}
	if haveVectors {
		k := &vectorKernel{plain: newPlainKernel(), scratch: new(vectorScratch)}
		k.rowAdder.kernel, all = k, append(all, k)
	}
	return all
}

// The assembly relies on the layout of vector, chords and accumulator.

// A vector is eight field elements as five 52-bit limbs, times 2^260 and not
// fully reduced.
type vector [5][lanes]uint64

// chords is sixteen additions that wait for their inversion.
type chords struct {
	_        [2][4]vector
	ordinary uint16 // A clear bit marks a pair with the identity or with equal x's.
	_        [62]byte
}

// An accumulator is eight points in Jacobian coordinates.
type accumulator struct {
	_       [3]vector     // x, y and z.
	started [lanes]uint64 // Zero in the lanes that have only seen the identity.
	before  vector        // The product of the z's of earlier accumulators.
	finite  uint8         // A clear bit marks a lane with z = 0.
	_       [63]byte
}

// maxAccumulators is the most that share one inversion.
const maxAccumulators = fixedBaseBits / int(Fine)

// vectorScratch is large, has no pointers and has only fields of whole cache
// lines, so every vector in it is aligned.
type vectorScratch struct {
	chords       [maxChords / (2 * lanes)]chords
	product      vector
	runs         vector // the product of a rowAdder's round
	operand      row
	accumulators [maxAccumulators]accumulator
	points       [lanes]Point
	registers    [MaxReach + 1]projective
	power        [2]vector
	powers       [1 << rootWindow][2]vector
}

// vectorKernel works on eight points at a time. It hands the cases that its
// formulas do not cover, which it always detects, to the plain kernel.
type vectorKernel struct {
	plain   *plainKernel
	scratch *vectorScratch

	rowAdder rowAdder
	specials
	degenerate []ladder
	rowOrder   []uint64 // the places of rows, each under what it is sorted by
	rowPoints  []Point
}

var (
	// These are the scales with which invert gives an inverse, and a quarter of one.
	wholeScale, quarterScale = vectorOf(new(big.Int).Lsh(big.NewInt(1), 520)), vectorOf(new(big.Int).Lsh(big.NewInt(1), 518))
	vectorOne                = vectorOf(big.NewInt(1))
)

// vectorOf returns x in every lane.
func vectorOf(x *big.Int) (v vector) {
	r := new(big.Int).Lsh(x, 260)
	r.Mod(r, fp.Modulus())
	for limb := range v {
		for lane := range lanes {
			v[limb][lane] = new(big.Int).Rsh(r, uint(52*limb)).Uint64() & (1<<52 - 1)
		}
	}
	return v
}

func (*vectorKernel) width() int { return lanes }

func (k *vectorKernel) addPairs(out, pool []Point, pairs []pair) {
	const width = 2 * lanes
	s := k.scratch
	whole, rest := len(pairs)/width, len(pairs)%width

	s.product = vectorOne
	for i := range whole {
		beginChords(&s.chords[i], &s.product, &pool[0], (*[width]pair)(pairs[i*width:]))
	}
	if rest > 0 {
		var last [width]pair
		copy(last[:], pairs[whole*width:])
		beginChords(&s.chords[whole], &s.product, &pool[0], &last)
	}

	invert(&s.product, &quarterScale)
	if rest > 0 {
		var last [width]Point
		finishChords(&s.chords[whole], &s.product, &last)
		copy(out[whole*width:], last[:rest])
	}
	for i := whole - 1; i >= 0; i-- {
		finishChords(&s.chords[i], &s.product, (*[width]Point)(out[i*width:]))
	}
	k.addSpecialPairs(out, pool, pairs)
}

// addSpecialPairs redoes the pairs that beginChords did not find ordinary.
func (k *vectorKernel) addSpecialPairs(out, pool []Point, pairs []pair) {
	for at := 0; at < len(pairs); at += 2 * lanes {
		for marks := ^k.scratch.chords[at/(2*lanes)].ordinary; marks != 0; marks &= marks - 1 {
			if i := at + bits.TrailingZeros16(marks); i < len(pairs) {
				k.note(i, pairs[i])
			}
		}
	}
	k.redo(k.plain, out, k.plain.blocksOf(pool))
}

func (k *vectorKernel) rotate(once, twice, points []Point) {
	at := 0
	for ; at+lanes <= len(points); at += lanes {
		rotatePoints((*[lanes]Point)(once[at:]), (*[lanes]Point)(twice[at:]), (*[lanes]Point)(points[at:]))
	}
	k.plain.rotate(once[at:], twice[at:], points[at:])
}

func (k *vectorKernel) fold(out []Point, a *arena, ladders []ladder, digitBits int) {
	s := k.scratch
	k.degenerate = k.degenerate[:0]
	for part := range slices.Chunk(ladders, len(s.accumulators)*lanes) {
		group := func(n int) []ladder { return part[n*lanes : min((n+1)*lanes, len(part))] }
		count := (len(part) + lanes - 1) / lanes
		for n := range count {
			s.accumulators[n].fold(a, group(n), digitBits)
		}
		k.affine(count, func(n int, points *[lanes]Point, degenerate uint8) {
			for i, j := range group(n) {
				if out[j.index] = points[i]; degenerate>>i&1 != 0 {
					k.degenerate = append(k.degenerate, j)
				}
			}
		})
	}
	k.plain.fold(out, a, k.degenerate, digitBits)
}

// affine gives each the points of the first count accumulators. The lanes that degenerate
// marks have met an equal or opposite point, and their sums must be redone.
func (k *vectorKernel) affine(count int, each func(n int, points *[lanes]Point, degenerate uint8)) {
	s := k.scratch
	s.product = vectorOne
	for n := range count {
		beginAffine(&s.accumulators[n], &s.product)
	}
	if count > 0 {
		invert(&s.product, &wholeScale)
	}
	for n := count - 1; n >= 0; n-- {
		acc := &s.accumulators[n]
		finishAffine(acc, &s.product, &s.points)
		var degenerate uint8
		for infinite := ^acc.finite; infinite != 0; infinite &= infinite - 1 {
			i := bits.TrailingZeros8(infinite)
			if s.points[i] = (Point{}); acc.started[i] != 0 {
				degenerate |= 1 << i
			}
		}
		each(n, &s.points, degenerate)
	}
}

func (k *vectorKernel) fillFixedBases(fixedBases []FixedBase, pitch Pitch) {
	s := k.scratch
	var refs [lanes]ref
	for lane, r := range fixedBases {
		s.points[lane], refs[lane] = r[0], refTo(lane)
	}
	teeth := s.accumulators[:pitch.Teeth()-1]
	teeth[0] = accumulator{}
	addLanes(&teeth[0], &s.points[0], &refs)
	for i := range teeth {
		teeth[i] = teeth[max(0, i-1)]
		for range pitch {
			doubleLanes(&teeth[i])
		}
	}
	k.affine(len(teeth), func(n int, points *[lanes]Point, _ uint8) {
		for lane, r := range fixedBases {
			r[1+n] = points[lane]
		}
	})
}

// invert inverts each lane of product. None may be zero.
func invert(product, scale *vector) {
	var total fp.Element
	beginInverses(product, &total, scale)
	total = inverseOfWords(&total)
	finishInverses(product, &total)
}

// fold runs Horner's rule for up to eight ladders, one in each lane.
func (acc *accumulator) fold(a *arena, ladders []ladder, digitBits int) {
	*acc = accumulator{}
	height := 0
	for i := range ladders {
		height = max(height, ladders[i].height)
	}
	started := false
	for position := height - 1; position >= 0; position-- {
		for n := 0; n < digitBits && started; n++ {
			doubleLanes(acc)
		}
		var refs [lanes]ref
		var some ref
		for i := range ladders {
			if c := &ladders[i]; position < c.height {
				refs[i] = a.inColumn(a.held[c.first+position], c.column)
				some |= refs[i]
			}
		}
		if some != 0 {
			addLanes(acc, &a.pool[0], &refs)
			started = true
		}
	}
}

// rootWindow is the width of the digits of rootExponent, in bits.
const rootWindow = 4

// rootExponent is (p+1)/4, which takes a square to a root because p is 3 modulo 4.
var rootExponent = func() (digits []uint8) {
	e := new(big.Int).Add(fp.Modulus(), big.NewInt(1))
	for _, b := range e.Rsh(e, 2).Bytes() {
		digits = append(digits, b>>rootWindow, b&(1<<rootWindow-1))
	}
	return digits
}()

func (k *vectorKernel) squareRoots(xs []fp.Element) {
	for at := 0; at < len(xs); at += 2 * lanes {
		group := xs[at:min(at+2*lanes, len(xs))]
		var roots [2 * lanes]fp.Element
		copy(roots[:], group)
		k.scratch.raiseToRootExponent(&roots)
		for i := range group {
			var square fp.Element
			if *square.Square(&roots[i]) != group[i] {
				roots[i].SetZero()
			}
			group[i] = roots[i]
		}
	}
}

func (s *vectorScratch) raiseToRootExponent(xs *[2 * lanes]fp.Element) {
	s.powers[0] = [2]vector{vectorOne, vectorOne}
	for half := range 2 {
		loadElements(&s.powers[1][half], (*[lanes]fp.Element)(xs[half*lanes:]))
	}
	for i := 2; i < len(s.powers); i++ {
		s.powers[i] = s.powers[i-1]
		mulVectors(&s.powers[i], &s.powers[1])
	}
	s.power = s.powers[rootExponent[0]]
	for _, digit := range rootExponent[1:] {
		for range rootWindow {
			squareVectors(&s.power)
		}
		if digit != 0 {
			mulVectors(&s.power, &s.powers[digit])
		}
	}
	for half := range 2 {
		storeElements((*[lanes]fp.Element)(xs[half*lanes:]), &s.power[half])
	}
}
