package curve

import (
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

const (
	// lanes is how many points the vector kernel holds side by side.
	lanes = 8
	// maxChords is the most additions that share one inversion.
	maxChords = 1024
)

// A kernel runs the inner loops. It owns scratch memory, so it serves one
// workspace. Outputs do not overlap the inputs that are read.
type kernel interface {
	// width is how many sums or rows take the time of one.
	width() int
	// addPairs sets out[i] to the sum of pairs[i], for at most maxChords pairs.
	addPairs(out, pool []Point, pairs []pair)
	// rotate multiplies points by ω and by ω².
	rotate(once, twice, points []Point)
	// fold puts the value of each ladder at its index in out, by Horner's rule.
	fold(out []Point, a *arena, ladders []ladder, digitBits int)
	// laneSummer returns a new one, or nil if the kernel has no lanes.
	laneSummer() laneSummer
	// listAdder returns a new one.
	listAdder() listAdder
	// recode writes the digits of eight weights, as many as the longest halves have.
	recode(z *residueRows, weights *weightRow, how *sorting)
	// fillFixedBases completes up to eight fixed-base tables from their first teeth.
	fillFixedBases(fixedBases []FixedBase, pitch Pitch)
	// applyStencil is Stencil.Apply.
	applyStencil(out []Jacobian, s *Stencil, rows []Row)
	// squareRoots replaces each element by a square root, or by 0 if it has none.
	squareRoots(xs []fp.Element)
}

// A laneSummer computes sums in fewer instructions and less memory than an evaluation. It
// takes only those with long weights that fill its lanes and meet no equal or opposite points.
type laneSummer interface {
	// sums is Sums, but sets done[i] for each that it computed. It may overwrite the others' out.
	sums(out []Point, sums []Sum, done []bool)
	// combSums is the same for CombSums.
	combSums(out []Point, sums []CombSum, done []bool)
}

// plainKernel is the portable kernel, and the reference for the others.
type plainKernel struct {
	formulas
	blocks    []*Point
	runs      []fp.Element
	sums      []Jacobian
	registers [MaxReach + 1]Jacobian
	addend    Point
	divider
}

func newPlainKernel() *plainKernel { return &plainKernel{formulas: libraryFormulas{}} }

// formulas work on one point at a time, and cover every case.
type formulas interface {
	double(p *Jacobian)
	add(p, q *Jacobian)
	// addMixed adds q, or its negation if sign is negated.
	addMixed(p *Jacobian, q *Point, sign ref)
}

type libraryFormulas struct{}

func (libraryFormulas) double(p *Jacobian) { p.DoubleAssign() }
func (libraryFormulas) add(p, q *Jacobian) { p.AddAssign(q) }

func (libraryFormulas) addMixed(p *Jacobian, q *Point, sign ref) {
	if sign == negated {
		q = new(Point).Neg(q)
	}
	p.AddMixed(q)
}

func (*plainKernel) width() int { return 1 }

func (*plainKernel) laneSummer() laneSummer { return nil }

func (k *plainKernel) listAdder() listAdder { return &pairedLists{placeKernel: k} }

func (*plainKernel) rotatePlaces(out []Point, blocks []*Point, steps []pair) {
	for i, step := range steps {
		out[i] = *place(step.first()).in(blocks) // In a loop of their own, the cache misses overlap.
	}
	for i, step := range steps {
		out[i].X.Mul(&out[i].X, &rotations[step.second()])
	}
}

func (k *plainKernel) addPairs(out, pool []Point, pairs []pair) {
	k.addPlaces(out, k.blocksOf(pool), pairs)
}

// blocksOf returns the blocks in which refs into pool are places.
func (k *plainKernel) blocksOf(pool []Point) []*Point {
	k.blocks = k.blocks[:0]
	for at := 0; at < len(pool); at += blockPoints {
		k.blocks = append(k.blocks, &pool[at])
	}
	return k.blocks
}

func (k *plainKernel) addPlaces(out []Point, blocks []*Point, pairs []pair) {
	// Until the runs are inverted, out holds the second point's x and the rise.
	k.runs = resized(k.runs, len(pairs))
	for i, pr := range pairs {
		p, q, run := place(pr.first()).in(blocks), place(pr.second()).value(blocks), &k.runs[i]
		run.SetZero() // It stays zero if the sum is known already.
		switch {
		case p.X.IsZero():
			out[i] = q
		case q.X.IsZero():
			out[i] = *p
		case p.X != q.X:
			run.Sub(&q.X, &p.X)
			out[i].X = q.X
			out[i].Y.Sub(&q.Y, &p.Y)
		case p.Y == q.Y:
			run.Double(&p.Y)
			out[i].X = q.X
			fp.MulBy3(out[i].Y.Square(&p.X))
		default:
			out[i] = Point{}
		}
	}
	k.invert(k.runs)
	for i, pr := range pairs {
		if k.runs[i].IsZero() {
			continue
		}
		p, sum := place(pr.first()).in(blocks), &out[i]
		slope := k.runs[i].Mul(&k.runs[i], &sum.Y)
		sum.Y.Square(slope).Sub(&sum.Y, &p.X)
		sum.X.Sub(&sum.Y, &sum.X)
		sum.Y.Sub(&p.X, &sum.X).Mul(&sum.Y, slope).Sub(&sum.Y, &p.Y)
	}
}

// beta is the cube root of one with ω·(x, y) = (βx, y).
var beta = fp.Element{0x71930c11d782e155, 0xa6bb947cffbe3323, 0xaa303344d4741444, 0x2c3b3f0d26594943}

func (*plainKernel) rotate(once, twice, points []Point) {
	for i := range points {
		p := &points[i]
		once[i].X.Mul(&p.X, &beta)
		twice[i].X.Add(&p.X, &once[i].X).Neg(&twice[i].X) // 1 + β + β² = 0.
		once[i].Y, twice[i].Y = p.Y, p.Y
	}
}

func (k *plainKernel) fold(out []Point, a *arena, ladders []ladder, digitBits int) {
	k.sums = resized(k.sums, len(ladders))
	for i := range ladders {
		acc := &k.sums[i]
		*acc = Jacobian{}
		for _, r := range slices.Backward(a.held[ladders[i].first:][:ladders[i].height]) {
			for n := 0; n < digitBits && !acc.Z.IsZero(); n++ {
				k.double(acc)
			}
			if r != 0 {
				k.addMixed(acc, &a.at(r)[ladders[i].column], r&negated)
			}
		}
	}
	k.affine(k.sums, func(i int) *Point { return &out[ladders[i].index] })
}

func (*plainKernel) squareRoots(xs []fp.Element) {
	for i := range xs {
		// The Legendre symbol costs far less than a root that fails.
		if x := &xs[i]; x.Legendre() == 1 {
			x.Sqrt(x)
		} else {
			x.SetZero()
		}
	}
}

// A divider makes many points affine with one inversion.
type divider struct {
	zs []fp.Element
	inverter
}

func (d *divider) affine(points []Jacobian, out func(i int) *Point) {
	d.zs = resized(d.zs, len(points))
	for i := range points {
		d.zs[i] = points[i].Z
	}
	d.invert(d.zs)
	for i := range points {
		// The identity has z = 0, which stays 0 and so gives (0, 0).
		var zz, zzz fp.Element
		zzz.Mul(zz.Square(&d.zs[i]), &d.zs[i])
		p := out(i)
		p.X.Mul(&points[i].X, &zz)
		p.Y.Mul(&points[i].Y, &zzz)
	}
}

// An inverter inverts many elements for the price of one, without allocating.
type inverter struct{ before []fp.Element }

// invert inverts xs in place. Zeros stay zero.
func (v *inverter) invert(xs []fp.Element) {
	v.before = resized(v.before, len(xs))
	product := one
	for i := range xs {
		if !xs[i].IsZero() {
			v.before[i] = product
			product.Mul(&product, &xs[i])
		}
	}
	if product != one {
		product = inverse(&product)
	}
	for i := len(xs) - 1; i >= 0; i-- {
		if x := xs[i]; !x.IsZero() {
			xs[i].Mul(&product, &v.before[i])
			product.Mul(&product, &x)
		}
	}
}
