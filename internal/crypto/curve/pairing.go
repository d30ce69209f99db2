package curve

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/consensys/gnark-crypto/ecc/bn254"
)

// A Pairing checks products of pairings against fixed points of G2. It is safe
// for concurrent use.
type Pairing struct {
	fixed []bn254.G2Affine
	plain atomic.Int64 // how many more checks come before any point is prepared
	loop  millerLoop

	mu         sync.Mutex
	prepare    preparer
	unprepared atomic.Int64 // the last of the fixed points
}

// FewChecks by the library take about as long as preparing the fixed points does.
const FewChecks = 6

// A millerLoop returns the product of its fixed points' Miller functions at
// points, of which there are as many, up to a factor that the final exponentiation removes.
type millerLoop func(points []Point) bn254.GT

// A preparer gives its millerLoop the next fixed point.
type preparer func(bn254.G2Affine)

// NewPairing takes one or more points of G2, none of them the identity. It prepares them only
// after so many plain checks, which spares a program that may make no more. It then prepares one with each
// check, since all at once would keep that waiting for ten times as long as it takes.
func NewPairing(fixed []bn254.G2Affine, plainChecks int) *Pairing {
	p := &Pairing{fixed: slices.Clone(fixed)}
	p.prepare, p.loop = fastestLoop()
	p.unprepared.Store(int64(len(fixed)))
	p.plain.Store(int64(plainChecks))
	return p
}

// IsOne reports whether the product of e(points[i], fixed[i]) is 1. It takes one
// point for each fixed one; the identity leaves a pairing out.
func (p *Pairing) IsOne(points []Point) bool {
	if len(points) != len(p.fixed) {
		panic("curve: a pairing check needs one point for each fixed point")
	}
	var f bn254.GT
	if p.unprepared.Load() > 0 {
		p.prepareNext()
		f, _ = bn254.MillerLoop(points, p.fixed) // It refuses only lists of unequal lengths.
	} else {
		f = p.loop(points)
	}
	f = finalExponentiation(&f)
	return f.IsOne()
}

// prepareNext does nothing if it is too soon, or another check is at that work.
func (p *Pairing) prepareNext() {
	if p.plain.Add(-1) >= 0 || !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	if left := int(p.unprepared.Load()); left > 0 {
		p.prepare(p.fixed[len(p.fixed)-left])
		p.unprepared.Add(-1)
	}
}

// finalExponentiation gives what the library's does, with quicker powers. Its hard part is that of
// Fuentes-Castañeda, Knapp and Rodríguez-Henríquez. With the seed x, and a = 12x³ + 6x² + 6x and b = a - 2x, the exponent is
//
//	(a + 6x² + 1) + b·p + a·p² + (b - 1)·p³
func finalExponentiation(z *bn254.GT) (result bn254.GT) {
	var f, t, a, b bn254.GT
	t.Mul(f.Conjugate(z), t.Inverse(z))
	f.Mul(f.FrobeniusSquare(&t), &t)

	twoX := seedPower(&f)
	twoX.CyclotomicSquare(&twoX)
	sixX := *t.Mul(t.CyclotomicSquare(&twoX), &twoX)
	sixXX := seedPower(&sixX)
	a = seedPower(t.CyclotomicSquare(&sixXX))
	a.Mul(&a, &sixXX).Mul(&a, &sixX)
	b.Mul(&a, t.Conjugate(&twoX))

	result.Mul(&a, &sixXX).Mul(&result, &f)
	result.Mul(&result, t.Frobenius(&b))
	result.Mul(&result, t.FrobeniusSquare(&a))
	return *result.Mul(&result, t.FrobeniusCube(t.Mul(&b, t.Conjugate(&f))))
}
