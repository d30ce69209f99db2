//go:build !purego

package curve

import (
	"slices"
	"unsafe"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"golang.org/x/sys/cpu"
)

var haveMulx = cpu.X86.HasADX && cpu.X86.HasBMI2

func fastestDot() dot {
	if haveMulx {
		return mulxDot
	}
	return plainDot
}

// mulxKernel is the plain kernel with each formula as one assembly function. That
// saves the library's calls, most reductions, and branches that cannot be predicted.
// The cases that a formula does not cover go to the library.
type mulxKernel struct {
	plainKernel
	chords []chord
	specials
}

// A chord is an addition that waits for its inversion.
type chord struct {
	run fp.Element
	_   fp.Element
	// The assembly writes these without the collector's knowledge, so it is the caller that keeps the points alive.
	points [2]uintptr
}

// idleChord leaves the product of the runs as it is.
var (
	idleChord = chord{run: one, points: [2]uintptr{uintptr(unsafe.Pointer(&idlePoint)), uintptr(unsafe.Pointer(&idlePoint))}}
	idlePoint Point
)

func newMulxKernel() *mulxKernel {
	return &mulxKernel{plainKernel: plainKernel{formulas: mulxFormulas{}}}
}

func (k *mulxKernel) listAdder() listAdder { return &pairedLists{placeKernel: k} }

// A sharedFactor is an element divided by 2^192, 2^128, 2^64 and 1. A product with it needs a quarter of the reduction.
type sharedFactor [4]fp.Element

var sharedRotations = func() (factors [len(rotations)]sharedFactor) {
	base := new(fp.Element).SetUint64(1 << 32)
	base.Square(base)
	for i, x := range rotations {
		for word := range slices.Backward(factors[i][:]) {
			factors[i][word] = x
			x.Div(&x, base)
		}
	}
	return factors
}()

func (*mulxKernel) rotatePlaces(out []Point, blocks []*Point, steps []pair) {
	for i, step := range steps {
		mulxRotate(&out[i], &blocks[0], &sharedRotations[step.second()], step, steps[min(i+2*fetchedAhead, len(steps)-1)])
	}
}

func (k *mulxKernel) addPairs(out, pool []Point, pairs []pair) {
	k.addPlaces(out, k.blocksOf(pool), pairs)
}

func (k *mulxKernel) addPlaces(out []Point, blocks []*Point, pairs []pair) {
	for parts := (len(pairs) + maxChords - 1) / maxChords; parts > 0; parts-- {
		n := len(pairs) / parts
		k.addTogether(out, blocks, pairs[:n])
		out, pairs = out[n:], pairs[n:]
	}
}

// fetchedAhead is how many chords are begun in the time that memory takes to answer.
const fetchedAhead = 12

// addTogether adds pairs with one inversion.
func (k *mulxKernel) addTogether(out []Point, blocks []*Point, pairs []pair) {
	k.chords = resized(k.chords, len(pairs)+1)
	k.chords[len(pairs)] = idleChord
	product := one
	for i, pr := range pairs {
		if !mulxBeginChord(&k.chords[i], &blocks[0], &product, pr, pairs[min(i+fetchedAhead, len(pairs)-1)]) {
			k.chords[i] = idleChord
			k.note(i, pr)
		}
	}
	product = inverse(&product) // It need not be reduced.
	whole := len(pairs) &^ 1
	if whole < len(pairs) {
		var last [2]Point
		mulxFinishChords((*[2]chord)(k.chords[whole:]), &last, &product)
		out[whole] = last[0]
	}
	for i := whole - 2; i >= 0; i -= 2 {
		mulxFinishChords((*[2]chord)(k.chords[i:]), (*[2]Point)(out[i:]), &product)
	}
	k.redo(&k.plainKernel, out, blocks)
}

// specials are the pairs that an assembly formula does not cover.
type specials struct {
	places []int
	pairs  []pair
	sums   []Point
}

func (s *specials) note(place int, p pair) {
	s.places, s.pairs = append(s.places, place), append(s.pairs, p)
}

// redo puts the sums of the noted pairs in their places, and forgets them.
func (s *specials) redo(plain *plainKernel, out []Point, blocks []*Point) {
	s.sums = resized(s.sums, len(s.pairs))
	plain.addPlaces(s.sums, blocks, s.pairs)
	for n, i := range s.places {
		out[i] = s.sums[n]
	}
	s.places, s.pairs = s.places[:0], s.pairs[:0]
}

type mulxFormulas struct{}

func (mulxFormulas) double(p *Jacobian) { mulxDouble(p) }

func (mulxFormulas) add(p, q *Jacobian) {
	if p.Z.IsZero() || q.Z.IsZero() || !mulxAdd(p, q) {
		libraryFormulas{}.add(p, q)
	}
}

func (mulxFormulas) addMixed(p *Jacobian, q *Point, sign ref) {
	if p.Z.IsZero() || q.X.IsZero() || !mulxAddMixed(p, q, uint64(sign)) {
		libraryFormulas{}.addMixed(p, q, sign)
	}
}
