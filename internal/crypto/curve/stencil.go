package curve

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/consensys/gnark-crypto/ecc/bn254"
)

// A Jacobian is a point whose division is still to be done. Z is 0 in the identity.
type Jacobian = bn254.G1Jac

// MaxReach is the farthest that a Stencil looks from a row's centre.
const MaxReach = 31

// A Row is some neighbouring points, seen from one of their places. The centre
// may lie past the last point.
type Row struct {
	Points []Point
	Centre int
}

func (r Row) reach() int { return max(1, r.Centre, len(r.Points)-1-r.Centre) }

// A Stencil weighs the points of a row by their distance from its centre:
//
//	Σ weights[d-1]·(Points[Centre+d] - Points[Centre-d])
//
// The weights do not depend on the centre, so any rows can run side by side
// through one chain of additions that is planned once. It needs no inversion.
// A Stencil is safe for concurrent use.
type Stencil struct {
	weights []int64
	chains  [MaxReach]atomic.Pointer[chain] // by reach, from 1
}

// NewStencil returns the stencil of up to MaxReach positive weights. Its chains
// are short when the weights have large common factors.
func NewStencil(weights []int64) *Stencil {
	return &Stencil{weights: slices.Clone(weights)}
}

func (s *Stencil) chain(reach int) *chain {
	c := s.chains[reach-1].Load()
	if c == nil {
		c = newChain(s.weights[:reach])
		s.chains[reach-1].Store(c)
	}
	return c
}

// Apply sets out[i] to the weighted sum of rows[i], none of whose points may lie
// farther from its centre than s has weights.
func (s *Stencil) Apply(out []Jacobian, rows []Row) {
	w := workspaces.Get()
	w.binary.kernel.applyStencil(out, s, rows)
	workspaces.Put(w)
}

// Lanes returns how many rows Apply does in the time of one.
func Lanes() int { return fastestWidth() }

var fastestWidth = sync.OnceValue(func() int { return fastestKernel().width() })

// Affine sets out[i] to points[i], with one inversion for all.
func Affine(out []Point, points []Jacobian) {
	w := workspaces.Get()
	w.divider.affine(points, func(i int) *Point { return &out[i] })
	workspaces.Put(w)
}

// A chain is a program over registers that each hold a point. Register d-1 starts
// with the difference at distance d, and there is one to spare.
type chain struct {
	steps  []chainStep
	result uint8
}

type chainStep struct {
	op       chainOp
	to, from uint8
}

type chainOp uint8

const (
	opCopy   chainOp = iota // to = from
	opNegate                // to = -to
	opDouble                // to = 2·to
	opAdd                   // to += from, which is another register
)

// A chainTerm is a register that is still to be multiplied by its weight.
type chainTerm struct {
	register uint8
	weight   uint64
}

// newChain merges a·X + b·Y into gcd(a, b)·Z again and again, always where that
// takes the smallest factors. For L/1 to L/15 that is a third of the additions
// of writing each weight in binary.
func newChain(weights []int64) *chain {
	c := &chain{result: uint8(len(weights))}
	var terms []chainTerm
	for i, w := range weights {
		terms = append(terms, chainTerm{uint8(i), uint64(w)})
	}
	for len(terms) > 1 {
		i, j, common := closestPair(terms)
		x, y := terms[i], terms[j]
		c.combine(chainTerm{x.register, x.weight / common}, chainTerm{y.register, y.weight / common})
		terms[i], c.result = chainTerm{c.result, common}, x.register
		terms = slices.Delete(terms, j, j+1)
	}
	c.combine(terms[0])
	return c
}

// closestPair returns the two terms whose weights are the smallest multiples of
// their greatest common divisor, and that divisor.
func closestPair(terms []chainTerm) (first, second int, common uint64) {
	var least uint64
	for j := range terms {
		for i := range j {
			g := terms[i].weight
			for rest := terms[j].weight; rest != 0; {
				g, rest = rest, g%rest
			}
			if factor := max(terms[i].weight, terms[j].weight) / g; common == 0 || factor < least || factor == least && g > common {
				first, second, common, least = i, j, g, factor
			}
		}
	}
	return first, second, common
}

// combine appends Horner's rule for the sum of terms, into the register c.result.
func (c *chain) combine(terms ...chainTerm) {
	negative, started := make([]bool, len(terms)), false
	for bit := 63; bit >= 0; bit-- {
		if started {
			c.steps = append(c.steps, chainStep{opDouble, c.result, 0})
		}
		for i, t := range terms {
			plus, minus := signedDigits(t.weight)
			if (plus|minus)>>bit&1 == 0 {
				continue
			}
			if negative[i] != (minus>>bit&1 == 1) {
				negative[i] = !negative[i]
				c.steps = append(c.steps, chainStep{opNegate, t.register, 0})
			}
			op := opAdd
			if !started {
				op, started = opCopy, true
			}
			c.steps = append(c.steps, chainStep{op, c.result, t.register})
		}
	}
}

// signedDigits returns k as plus - minus: its non-adjacent form, or its plain
// bits if there are no more of those.
func signedDigits(k uint64) (plus, minus uint64) {
	half := k >> 1
	digits := (k + half) ^ half
	if bits.OnesCount64(k) <= bits.OnesCount64(digits) {
		return k, 0
	}
	return digits &^ half, digits & half
}

func (k *plainKernel) applyStencil(out []Jacobian, s *Stencil, rows []Row) {
	registers := &k.registers
	for i, row := range rows {
		for d := 1; d <= row.reach(); d++ {
			r := &registers[d-1]
			*r = Jacobian{}
			if at := row.Centre - d; at >= 0 && at < len(row.Points) {
				k.addMixed(r, &row.Points[at], negated)
			}
			if at := row.Centre + d; at < len(row.Points) {
				k.addMixed(r, &row.Points[at], 0)
			}
		}
		c := s.chain(row.reach())
		for _, step := range c.steps {
			switch to, from := &registers[step.to], &registers[step.from]; step.op {
			case opCopy:
				*to = *from
			case opNegate:
				to.Neg(to)
			case opDouble:
				k.double(to)
			case opAdd:
				k.addRegister(to, from)
			}
		}
		out[i] = registers[c.result]
	}
}

// addRegister adds q to p. Most points of a row have none opposite, so their registers need no division.
func (k *plainKernel) addRegister(p, q *Jacobian) {
	if q.Z != one {
		k.add(p, q)
		return
	}
	k.addend = Point{X: q.X, Y: q.Y}
	k.addMixed(p, &k.addend, 0)
}
