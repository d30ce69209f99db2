package curve

import (
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"github.com/consensys/gnark-crypto/ecc/bn254/hash_to_curve"
)

// mapBatch is how many results are worked on at once.
const mapBatch = 256

// The constants of RFC 9380, section 6.6.1, for y² = x³ + 3 and Z = 1.
var (
	one    = fp.One()
	curveB = fp.NewElement(3)
	svdwC1 = fp.NewElement(4)
	svdwC2 = fraction(-1, 2)
	svdwC3 = evenRoot(fraction(-12, 1))
	svdwC4 = fraction(-16, 3)
)

func fraction(numerator, denominator int64) (z fp.Element) {
	return *z.Div(z.SetInt64(numerator), new(fp.Element).SetInt64(denominator))
}

func evenRoot(x fp.Element) fp.Element {
	if hash_to_curve.G1Sgn0(x.Sqrt(&x)) != 0 {
		x.Neg(&x)
	}
	return x
}

// A mapping is one field element on its way to the curve.
type mapping struct {
	u           fp.Element
	plus, minus fp.Element // 1 ± c1·u²
	offset      fp.Element // The first two candidates are c2 ∓ offset.
}

// A mapper is the Shallue-van de Woestijne map in batches. The map takes the
// first of three candidates for x that is on the curve.
type mapper struct {
	arena
	mappings []mapping
	inverses []fp.Element
	roots    []fp.Element
	pending  []int
	inverter inverter
}

func (m *mapper) mapToG1(out []Point, u [][2]fp.Element) {
	for at := 0; at < len(u); at += mapBatch {
		evaluation := u[at:min(at+mapBatch, len(u))]
		m.prepare(evaluation)
		for attempt := range 3 {
			m.try(attempt)
		}
		m.pairs = resized(m.pairs, len(evaluation))
		for i := range evaluation {
			m.pairs[i] = pairOf(refTo(1+2*i), refTo(2+2*i))
		}
		m.kernel.addPairs(out[at:at+len(evaluation)], m.pool, m.pairs)
	}
}

func (m *mapper) prepare(u [][2]fp.Element) {
	n := 2 * len(u)
	m.mappings, m.inverses = resized(m.mappings, n), resized(m.inverses, n)
	m.pending, m.pool = resized(m.pending, n), resized(m.pool, 1+n)
	for i := range m.mappings {
		g := &m.mappings[i]
		g.u, m.pending[i] = u[i/2][i%2], i
		g.plus.Square(&g.u).Mul(&g.plus, &svdwC1)
		g.minus.Sub(&one, &g.plus)
		g.plus.Add(&one, &g.plus)
		m.inverses[i].Mul(&g.plus, &g.minus)
	}
	m.inverter.invert(m.inverses)
}

func (m *mapper) candidate(x *fp.Element, i, attempt int) {
	g := &m.mappings[i]
	switch attempt {
	case 0:
		g.offset.Mul(&g.u, &g.minus).Mul(&g.offset, &m.inverses[i]).Mul(&g.offset, &svdwC3)
		x.Sub(&svdwC2, &g.offset)
	case 1:
		x.Add(&svdwC2, &g.offset)
	default:
		x.Square(&g.plus).Mul(x, &m.inverses[i]).Square(x).Mul(x, &svdwC4).Add(x, &one)
	}
}

// try gives each pending mapping its next candidate, and keeps pending those
// for which that is not on the curve.
func (m *mapper) try(attempt int) {
	images := m.pool[1:]
	m.roots = resized(m.roots, len(m.pending))
	for n, i := range m.pending {
		x, y := &images[i].X, &m.roots[n]
		m.candidate(x, i, attempt)
		y.Square(x).Mul(y, x).Add(y, &curveB)
	}
	m.kernel.squareRoots(m.roots)

	failed := m.pending[:0]
	for n, i := range m.pending {
		y := &m.roots[n]
		if y.IsZero() { // No point has y = 0, since the order is odd.
			failed = append(failed, i)
			continue
		}
		if hash_to_curve.G1Sgn0(y) != hash_to_curve.G1Sgn0(&m.mappings[i].u) {
			y.Neg(y)
		}
		images[i].Y = *y
	}
	m.pending = failed
}
