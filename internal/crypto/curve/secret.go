package curve

import (
	"slices"
	"unsafe"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// This file multiplies by secrets. No branch and no address depends on one: the formulas are
// complete, every digit takes the same steps, and each step reads the whole table.

const (
	secretDigitBits = 4
	digitsPerWord   = 64 / secretDigitBits
	// A point that meets several secrets is first doubled into secretTeeth, evenly spaced, so each takes fewer doublings.
	secretTeeth = 4
)

// A secretGroup has the formulas for P, which is made of words alone. They cover every case alike.
type secretGroup[P any] interface {
	Double(p *P)
	Add(p, q *P) // q is not p
	Negate(p *P)
	Take(p, q *P, mask *uint64) // sets p to q if mask is all ones, and leaves it if that is 0
}

// A secretLadder is the memory of the multiplications of one point.
type secretLadder[P any] struct {
	// Each table has a point times 0 to 8. The caller sets the first two entries.
	tables               [][1<<(secretDigitBits-1) + 1]P
	sum, picked, negated P
	mask                 uint64
}

// secretDigits writes a signed integer in base 16, with digits from -8 to 8, the lowest first.
func secretDigits(words ...uint64) []int8 {
	digits, carry := make([]int8, len(words)*digitsPerWord), int8(0)
	for i := range digits {
		nibble := int8(words[i/digitsPerWord] >> (i % digitsPerWord * secretDigitBits) & 15)
		digits[i], carry = nibble+carry-nibble>>3<<4, nibble>>3
	}
	return digits
}

func newSecretLadder[P any](tables int) *secretLadder[P] {
	return &secretLadder[P]{tables: make([][1<<(secretDigitBits-1) + 1]P, tables)}
}

// fill completes the tables from their first two entries.
func (l *secretLadder[P]) fill(g secretGroup[P]) {
	for t := range l.tables {
		table := &l.tables[t]
		for i := 2; i < len(table); i++ {
			table[i] = table[i-1]
			g.Add(&table[i], &table[1])
		}
	}
}

// run sets sum to that of each table's point times its digits.
func (l *secretLadder[P]) run(g secretGroup[P], digits ...[]int8) {
	l.sum = l.tables[0][0]
	for i := len(digits[0]) - 1; i >= 0; i-- {
		for t := range digits {
			l.pick(g, t, digits[t][i])
			g.Add(&l.sum, &l.picked)
		}
		for n := 0; n < secretDigitBits && i > 0; n++ {
			g.Double(&l.sum)
		}
	}
}

// takeWords is a secretGroup's Take.
func takeWords[P any](p, q *P, mask *uint64) {
	words := func(p *P) []uint64 { return unsafe.Slice((*uint64)(unsafe.Pointer(p)), unsafe.Sizeof(*p)/8) }
	for w, other := range words(q) {
		words(p)[w] ^= (words(p)[w] ^ other) & *mask
	}
}

// pick sets picked to the point of table t times digit.
func (l *secretLadder[P]) pick(g secretGroup[P], t int, digit int8) {
	negative := uint64(int64(digit) >> 63)
	size := (uint64(int64(digit)) ^ negative) - negative
	l.picked = l.tables[t][0]
	for i := uint64(1); i < uint64(len(l.tables[t])); i++ {
		l.mask = -(((size ^ i) - 1) >> 63)
		g.Take(&l.picked, &l.tables[t][i], &l.mask)
	}
	l.negated, l.mask = l.picked, negative
	g.Negate(&l.negated)
	g.Take(&l.picked, &l.negated, &l.mask)
}

// A homogeneous is the point (x/z, y/z).
type homogeneous[E any] struct{ x, y, z E }

// A secretField is arithmetic whose time does not depend on the values.
type secretField[E any] interface {
	plus(a, b E) E
	minus(a, b E) E
	times(a, b E) E
	// timesB3 multiplies by three times the curve's constant.
	timesB3(a E) E
}

// completeFormulas are those of Renes, Costello and Batina for y² = x³ + b.
type completeFormulas[E any] struct{ secretField[E] }

func (f completeFormulas[E]) Negate(p *homogeneous[E]) { p.y = f.minus(*new(E), p.y) }

func (completeFormulas[E]) Take(p, q *homogeneous[E], mask *uint64) { takeWords(p, q, mask) }

func (f completeFormulas[E]) twice(a E) E { return f.plus(a, a) }

func (f completeFormulas[E]) Double(p *homogeneous[E]) {
	yy, bzz := f.times(p.y, p.y), f.timesB3(f.times(p.z, p.z))
	eightYY, less := f.twice(f.twice(f.twice(yy))), f.minus(yy, f.plus(f.twice(bzz), bzz))
	p.x, p.z = f.times(less, f.twice(f.times(p.x, p.y))), f.times(f.times(p.y, p.z), eightYY)
	p.y = f.plus(f.times(less, f.plus(yy, bzz)), f.times(bzz, eightYY))
}

func (f completeFormulas[E]) Add(p, q *homogeneous[E]) {
	// cross returns a1·b2 + a2·b1, given a1·a2 and b1·b2.
	cross := func(a1, b1, a2, b2, aa, bb E) E {
		return f.minus(f.times(f.plus(a1, b1), f.plus(a2, b2)), f.plus(aa, bb))
	}
	xx, yy, zz := f.times(p.x, q.x), f.times(p.y, q.y), f.times(p.z, q.z)
	xy, yz := cross(p.x, p.y, q.x, q.y, xx, yy), cross(p.y, p.z, q.y, q.z, yy, zz)
	bxz, bzz, xx3 := f.timesB3(cross(p.x, p.z, q.x, q.z, xx, zz)), f.timesB3(zz), f.plus(f.twice(xx), xx)
	more, less := f.plus(yy, bzz), f.minus(yy, bzz)
	p.x = f.minus(f.times(xy, less), f.times(yz, bxz))
	p.y = f.plus(f.times(more, less), f.times(bxz, xx3))
	p.z = f.plus(f.times(more, yz), f.times(xx3, xy))
}

// blinded returns p in Jacobian coordinates with a z that is random, if by is. The z
// that a ladder leaves tells of its digits, and this one may be inverted in variable time.
func (f completeFormulas[E]) blinded(p *homogeneous[E], by E) (x, y, z E) {
	z = f.times(p.z, by)
	return f.times(f.times(p.x, by), z), f.times(f.times(p.y, by), f.times(z, z)), z
}

func randomElement() limbs {
	var r fp.Element
	for r.IsZero() {
		r.MustSetRandom()
	}
	return limbsOf(r)
}

var g1Formulas = completeFormulas[limbs]{baseField}

// ScaleAll sets out[k*len(points)+i] to secrets[k]·points[i], in a time that does not depend on the secrets.
// out may start where points does. Several secrets share most of their doublings.
func ScaleAll(out, points []Point, secrets ...*Scalar) {
	scaleAll(fastestScaler(), out, points, secrets)
}

// A scaler sets out[k*n+i] to the sum over t of bases[t][i] times digits[k][t], where each of bases has n points.
type scaler func(out []homogeneous[limbs], bases [][]Point, digits [][][]int8)

func scaleAll(scale scaler, out, points []Point, secrets []*Scalar) {
	teeth := 1
	if len(secrets) > 1 {
		teeth = secretTeeth
	}
	digits := make([][][]int8, len(secrets))
	for k, s := range secrets {
		a, b := split(new(scalarField.plain(limbsOf(*s))))
		both := append(secretDigits(a.lo, a.hi), secretDigits(b.lo, b.hi)...)
		digits[k] = slices.Collect(slices.Chunk(both, len(both)/(2*teeth)))
	}
	scaled := make([]homogeneous[limbs], len(secrets)*len(points))
	scale(scaled, secretBases(points, teeth), digits)
	sums := make([]Jacobian, len(scaled))
	for i := range sums {
		x, y, z := g1Formulas.blinded(&scaled[i], randomElement())
		sums[i] = Jacobian{X: x.words(), Y: y.words(), Z: z.words()}
	}
	new(divider).affine(sums, func(i int) *Point { return &out[i] })
}

// secretBases returns each tooth of the points, and then each of those rotated. No secret has a part in them.
func secretBases(points []Point, teeth int) [][]Point {
	bases := append(make([][]Point, 0, 2*teeth), points)
	for len(bases) < teeth {
		last, next := bases[len(bases)-1], make([]Point, len(points))
		withWorkspace(len(points), func(w *workspace) {
			w.weights = append(w.weights[:0], smallWeight(1<<(128/secretTeeth)))
			for i := range last {
				w.add(next, i, Sum{Points: last[i : i+1]})
			}
			w.flush(next)
		})
		bases = append(bases, next)
	}
	for _, tooth := range bases {
		rotated := slices.Clone(tooth)
		for i := range rotated {
			rotated[i].X.Mul(&rotated[i].X, &beta)
		}
		bases = append(bases, rotated)
	}
	return bases
}

func plainScaler(out []homogeneous[limbs], bases [][]Point, digits [][][]int8) {
	scaleEach(g1Formulas, out, bases, digits)
}

// scaleEach is a scaler that takes one point at a time.
func scaleEach(g secretGroup[homogeneous[limbs]], out []homogeneous[limbs], bases [][]Point, digits [][][]int8) {
	l, identity, n := newSecretLadder[homogeneous[limbs]](len(bases)), homogeneous[limbs]{y: limbsOf(one)}, len(bases[0])
	for i := range n {
		for t := range bases {
			p := &bases[t][i]
			if l.tables[t][0], l.tables[t][1] = identity, identity; !p.IsInfinity() {
				l.tables[t][1] = homogeneous[limbs]{limbsOf(p.X), limbsOf(p.Y), limbsOf(one)}
			}
		}
		l.fill(g)
		for k := range digits {
			l.run(g, digits[k]...)
			out[k*n+i] = l.sum
		}
	}
}

// ScaleG2Generator returns s times the generator of G2, in a time that does not depend on s.
func ScaleG2Generator(s *Scalar) (q bn254.G2Affine) {
	_, _, _, g := bn254.Generators()
	var b3 bn254.E2 // The generator lies on y² = x³ + b.
	b3.Sub(new(bn254.E2).Square(&g.Y), b3.Square(&g.X).Mul(&b3, &g.X)).MulByElement(&b3, new(fp.NewElement(3)))
	f, unit := completeFormulas[limbsPair]{quadraticField{limbsPairOf(b3)}}, limbsPair{limbsOf(one)}
	l := newSecretLadder[homogeneous[limbsPair]](1)
	l.tables[0][0].y, l.tables[0][1] = unit, homogeneous[limbsPair]{limbsPairOf(g.X), limbsPairOf(g.Y), unit}
	l.fill(f)
	l.run(f, secretDigits(new(scalarField.plain(limbsOf(*s)))[:]...))
	x, y, z := f.blinded(&l.sum, limbsPair{randomElement(), randomElement()})
	return *q.FromJacobian(&bn254.G2Jac{X: x.element(), Y: y.element(), Z: z.element()})
}

// MulAdd returns a·b + c, in a time that depends on none of them.
func MulAdd(a, b, c *Scalar) Scalar {
	return scalarField.plus(scalarField.times(limbsOf(*a), limbsOf(*b)), limbsOf(*c)).words()
}
