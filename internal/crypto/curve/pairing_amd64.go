//go:build !purego

package curve

import (
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

// fastestLoop runs one pairing in each lane, and multiplies the lanes at the end.
func fastestLoop(fixed []bn254.G2Affine) millerLoop {
	if !haveVectors {
		return blockLoop(fixed, fastestDot())
	}
	var groups []laneLines
	for group := range slices.Chunk(fixed, lanes) {
		groups = append(groups, newLaneLines(group))
	}
	return func(points []Point) (f bn254.GT) {
		m := millerPool.Get().(*miller)
		defer millerPool.Put(m)
		f.SetOne()
		for i, g := range groups {
			group := points[i*lanes : min(len(points), (i+1)*lanes)]
			if slices.ContainsFunc(group, func(p Point) bool { return !p.IsInfinity() }) {
				m.run(&f, g, group)
			}
		}
		return f
	}
}

// A quadratic is eight elements of Fp2: the real parts, then the imaginary ones.
type quadratic [2]vector

// laneLines are the lines of up to eight fixed points, in the order of their use.
type laneLines struct {
	lines       [][2]quadratic
	squareFirst []bool // whether a squaring comes before the line
}

func newLaneLines(fixed []bn254.G2Affine) (g laneLines) {
	group := make([][2][len(bn254.LoopCounter)]bn254.LineEvaluationAff, len(fixed))
	for i, q := range fixed {
		group[i] = bn254.PrecomputeLines(q)
	}
	add := func(kind, step int, square bool) {
		var parts [4][lanes]fp.Element
		for lane := range group {
			l := &group[lane][kind][step]
			parts[0][lane], parts[1][lane], parts[2][lane], parts[3][lane] = l.R0.A0, l.R0.A1, l.R1.A0, l.R1.A1
		}
		var line [2]quadratic
		for i := range parts {
			loadElements(&line[i/2][i%2], &parts[i])
		}
		g.lines, g.squareFirst = append(g.lines, line), append(g.squareFirst, square)
	}
	// Each step has a doubling line, and an addition line if its digit is not zero.
	// The two lines of the Frobenius correction come last.
	const last = len(bn254.LoopCounter) - 1
	for step := last - 1; step >= 0; step-- {
		add(0, step, step < last-1)
		if bn254.LoopCounter[step] != 0 {
			add(1, step, false)
		}
	}
	add(1, last, false)
	add(0, last, false)
	return g
}

// A dodecic is eight elements of Fp12. Entry 5+k is the coefficient of w^k. The
// entries before it are room for those of w^-5 to w^-1, which are ξ times the last
// five: with them, each coefficient of a product comes from adjacent entries.
type dodecic [11]quadratic

const constantTerm = 5

// wrap fills the n entries before the constant term.
func (x *dodecic) wrap(n int) {
	for i := constantTerm - n; i < constantTerm; i++ {
		twist(&x[i], &x[i+6])
	}
}

// A miller is the scratch memory of one loop.
type miller struct {
	values [2]dodecic
	line   [2]quadratic
	at     [2]vector
}

var millerPool = sync.Pool{New: func() any { return new(miller) }}

// run multiplies f by the Miller functions of g at points. At (x, y) a line is
// 1 - R0·(x/y)·w + R1·(1/y)·w^3, and at the identity, or in a spare lane, it is 1.
func (m *miller) run(f *bn254.GT, g laneLines, points []Point) {
	var slopes, ys [lanes]fp.Element
	for i := range points {
		ys[i] = points[i].Y
	}
	copy(ys[:], fp.BatchInvert(ys[:]))
	for i := range points {
		slopes[i].Mul(&points[i].X, &ys[i]).Neg(&slopes[i])
	}
	loadElements(&m.at[0], &slopes)
	loadElements(&m.at[1], &ys)

	x, next := &m.values[0], &m.values[1]
	*x = dodecic{constantTerm: {vectorOne}}
	for i := range g.lines {
		if g.squareFirst[i] {
			x.wrap(5)
			for k := range 6 {
				productCoefficient(&next[constantTerm+k], (*[6]quadratic)(x[k:]), (*[6]quadratic)(x[constantTerm:]))
			}
			x, next = next, x
		}
		evaluateLines(&m.line, &g.lines[i], &m.at)
		x.wrap(3)
		for k := range 6 {
			lineCoefficient(&next[constantTerm+k], (*[4]quadratic)(x[constantTerm+k-3:]), &m.line)
		}
		x, next = next, x
	}

	var parts [6][2][lanes]fp.Element
	for k := range parts {
		storeElements(&parts[k][0], &x[constantTerm+k][0])
		storeElements(&parts[k][1], &x[constantTerm+k][1])
	}
	for lane := range points {
		var one bn254.GT
		for k, c := range powersOfW(&one) {
			c.A0, c.A1 = parts[k][0][lane], parts[k][1][lane]
		}
		f.Mul(f, &one)
	}
}
