package commitment

import (
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A Checker checks reports, opening terms and top openings against a verifying
// key, many with one multi-pairing. It is safe for concurrent use, and worth
// keeping, because it caches.
type Checker struct {
	params     scheme.Params
	top, lower []level
	l          int64
	stencil    *curve.Stencil
	pairing    func() *curve.Pairing // with [1]_2, [b]_2, then each [a_i]_2

	mu    sync.Mutex
	deeds map[uint32]deedPoint
}

// A deedPoint is a shard's g_s, with the last deed that it was multiplied by.
type deedPoint struct {
	base, point Point
	deed        Scalar
}

// NewChecker returns a Checker for a shape and a key that have been validated.
func NewChecker(params scheme.Params, vk scheme.VerifyingKey) *Checker {
	return &Checker{
		params:  params,
		top:     newLevels(params.Top),
		lower:   newLevels(params.Lower),
		l:       params.L(),
		stencil: newStencil(params.Shape),
		deeds:   map[uint32]deedPoint{},
		pairing: sync.OnceValue(func() *curve.Pairing {
			_, _, _, one := bn254.Generators()
			return curve.NewPairing(append([]scheme.G2{one, vk.B}, vk.A...), curve.FewChecks)
		}),
	}
}

func (c *Checker) slots() int { return c.lower[0].under * c.lower[0].radix }

// An equation claims that e(one, [1]_2) * e(b, [b]_2) = prod e(a[i], [a_i]_2).
type equation struct {
	one, b Point
	a      [1 + scheme.MaxLevels]Point
}

func (c *Checker) holds(e *equation) bool {
	points := []Point{e.one, e.b}
	for _, a := range e.a[:1+c.params.Levels()] {
		points = append(points, *a.Neg(&a))
	}
	return onCurve(points...) && c.pairing().IsOne(points)
}

// add makes e the sum of two claims.
func (e *equation) add(other *equation) {
	var b sumSet
	add := func(to *Point, p Point) {
		if to.IsInfinity() {
			*to = p
		} else if !p.IsInfinity() {
			b.add(to, p)
		}
	}
	add(&e.one, other.one)
	add(&e.b, other.b)
	for i := range e.a {
		add(&e.a[i], other.a[i])
	}
	b.run()
}

// A weighted is a list of points to be added with small weights.
type weighted struct {
	points  []Point
	weights []int64
}

func (w *weighted) put(p Point, weight int64) {
	w.points, w.weights = append(w.points, p), append(w.weights, weight)
}

func (w *weighted) reset() { w.points, w.weights = w.points[:0], w.weights[:0] }

// A byDigit holds weighted points that belong to nodes, sorted by the node's
// level and last digit. One pass over them then gives both sums that an
// equation needs: for each level, and with each point times its digit.
type byDigit [scheme.MaxLevels][scheme.MaxRadix]weighted

func (d *byDigit) reset() {
	for level := range d {
		for digit := range d[level] {
			d[level][digit].reset()
		}
	}
}

// sum sets e.a[i+1] to the sum of level i's points, and returns the sum of all
// points times their digits. It also runs what b holds.
func (d *byDigit) sum(b *sumSet, e *equation) (timesDigits Point) {
	sums := make([]Point, len(d)*scheme.MaxRadix)
	for i := range d {
		for digit, w := range &d[i] {
			if len(w.points) > 0 {
				b.weigh(&sums[i*scheme.MaxRadix+digit], w.points, w.weights)
			}
		}
	}
	b.run()
	var all weighted
	for i := range d {
		start := len(all.points)
		for digit, p := range sums[i*scheme.MaxRadix:][:scheme.MaxRadix] {
			if !p.IsInfinity() {
				all.put(p, int64(digit))
			}
		}
		if len(all.points) > start {
			b.total(&e.a[1+i], all.points[start:])
		}
	}
	b.weigh(&timesDigits, all.points, all.weights)
	b.run()
	return timesDigits
}

// checkWeight returns a weight for a node's check of terms and openings, which a dishonest peer
// may have chosen. Errors pass once in 2^62 checks: the generator is ChaCha8, seeded by the system.
// Whether good points pass does not depend on the weights, so a simulation stays repeatable.
func checkWeight() int64 { return 1 + rand.Int64N(1<<62) }

// A SealedTop is what the sealers say of one shard at one epoch.
type SealedTop struct {
	Shard   uint32
	Lo, Hi  []byte
	Data    Point
	Opening Opening
}

// ErrBadTop means that a shard's range, data or top opening does not fit the
// root. None of those checked with it may be served.
var ErrBadTop = errors.New("a top opening does not fit the root")

// CheckTops returns nil only if each shard's top levels open root to its deed
// and data (R15). That guards a node against faults of the sealers. It does not
// prove the data to someone who distrusts them (condition 9).
func (c *Checker) CheckTops(root Point, tops []SealedTop) error {
	if e, ok := c.topsEquation(root, tops); !ok || !c.holds(e) {
		return ErrBadTop
	}
	return nil
}

// topsEquation returns what CheckTops tests, unless the tops are malformed.
func (c *Checker) topsEquation(root Point, tops []SealedTop) (_ *equation, ok bool) {
	shards := c.params.Shards()
	for _, t := range tops {
		if int64(t.Shard) >= int64(shards) || len(t.Opening.A) != len(c.top) {
			return nil, false
		}
	}
	// The weights are the differences of random numbers. That is as sound as independent ones are, and neighbours
	// that share an A then give it one short weight. The first is 1, since a small node may have no other.
	marks := make([]int64, 1+len(tops))
	for i := range tops {
		if marks[1+i] = 1; i > 0 {
			marks[1+i] = checkWeight()
		}
	}
	work := batches.Get()
	defer batches.Put(work)
	var a byDigit
	for j, l := range c.top {
		for lo, hi := 0, 0; lo < len(tops); lo = hi {
			node, point := int(tops[lo].Shard)/l.under, &tops[lo].Opening.A[j]
			for hi < len(tops) && int(tops[hi].Shard)/l.under == node && tops[hi].Opening.A[j] == *point {
				hi++
			}
			a[j][node%l.radix].put(*point, marks[hi]-marks[lo])
		}
	}
	own, bs, weights := c.deedPoints(tops), make([]Point, len(tops)), make([]int64, len(tops), len(tops)+1)
	for i := range tops {
		work.add(&own[i], tops[i].Data)
		bs[i], weights[i] = tops[i].Opening.B, marks[i]-marks[i+1]
	}
	work.run()
	var e equation
	var others Point
	work.weigh(&others, append(own, root), append(weights, marks[len(tops)]))
	work.weigh(&e.one, bs, weights)
	timesDigits := a.sum(work, &e)
	work.weigh(&e.b, []Point{others, timesDigits}, []int64{c.l, 1})
	work.run()
	return &e, true
}

// deedPoints returns d_s*g_s for each shard.
func (c *Checker) deedPoints(tops []SealedTop) []Point {
	known := make([]deedPoint, len(tops))
	c.mu.Lock()
	for i, t := range tops {
		known[i] = c.deeds[t.Shard]
	}
	c.mu.Unlock()

	var unmapped []*deedPoint
	var fields [][2]fp.Element
	for i := range known {
		if k := &known[i]; k.base.IsInfinity() || !onCurve(k.base, k.point) {
			*k = deedPoint{}
			unmapped, fields = append(unmapped, k), append(fields, c.params.DeedField(tops[i].Shard))
		}
	}
	bases := make([]Point, len(fields))
	curve.MapToG1(bases, fields)
	for i, k := range unmapped {
		k.base = bases[i]
	}
	var b sumSet
	for i, t := range tops {
		if k, deed := &known[i], c.params.Deed(t.Lo, t.Hi); k.deed != deed {
			k.deed, k.point = deed, Point{}
			b.move(&k.point, []Point{k.base}, []Scalar{deed})
		}
	}
	b.run()

	points := make([]Point, len(tops), len(tops)+1)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, t := range tops {
		c.deeds[t.Shard], points[i] = known[i], known[i].point
	}
	return points
}
