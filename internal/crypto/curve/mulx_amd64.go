//go:build !purego

package curve

import (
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
	_   [4]fp.Element
}

// idleChord leaves the product of the runs as it is.
var idleChord = chord{run: one}

func newMulxKernel() *mulxKernel {
	return &mulxKernel{plainKernel: plainKernel{formulas: mulxFormulas{}}}
}

func (k *mulxKernel) addPairs(out, pool []Point, pairs []pair) {
	k.chords = resized(k.chords, len(pairs)+1)
	k.chords[len(pairs)] = idleChord
	product := one
	for i, pr := range pairs {
		p, q := &pool[pr.first()>>refShift], &pool[pr.second()>>refShift]
		// One word tells nearly all ordinary pairs, and the rest are only slower.
		if p.X[0] == q.X[0] || p.X[0] == 0 || q.X[0] == 0 {
			k.chords[i] = idleChord
			k.note(i, pr)
		} else {
			mulxBeginChord(&k.chords[i], p, q, &product, uint64(pr.second()&negated))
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
	k.redo(&k.plainKernel, out, pool)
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
func (s *specials) redo(plain *plainKernel, out, pool []Point) {
	s.sums = resized(s.sums, len(s.pairs))
	plain.addPairs(s.sums, pool, s.pairs)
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
