package commitment

import (
	"math/rand/v2"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// reportsAtOnce bounds the scratch memory of a check, which takes a few kilobytes for each.
const reportsAtOnce = 2048

// CheckReports returns, in ascending order, the indexes of the reports whose tag
// or P's do not fit their data and shard number (condition 8). The senders must
// be unable to predict random. It says nothing of who sent a report, or when.
func (c *Checker) CheckReports(shards []uint32, reports []Report, random *rand.ChaCha8) (bad []int) {
	suspects := make([]int, 0, len(reports))
	for i, r := range reports {
		if c.wellFormed(shards[i], r) {
			suspects = append(suspects, i)
		} else {
			bad = append(bad, i)
		}
	}
	var bisect func(some []int)
	bisect = func(some []int) {
		switch {
		case len(some) == 0 || c.reportsFit(some, shards, reports, random):
		case len(some) == 1:
			bad = append(bad, some[0])
		default:
			bisect(some[:len(some)/2])
			bisect(some[len(some)/2:])
		}
	}
	for some := range slices.Chunk(suspects, reportsAtOnce) {
		bisect(some)
	}
	slices.Sort(bad)
	return bad
}

func (c *Checker) reportsFit(some []int, shards []uint32, reports []Report, random *rand.ChaCha8) bool {
	var e equation
	e.include(random, len(some), 0, 1+len(c.top), func(i int, digits []int) (Point, []Point) {
		putDigits(digits[1:], c.top, int(shards[some[i]]))
		return reports[some[i]].Data, reports[some[i]].Terms
	})
	return c.holds(&e)
}

// CheckKeys reports whether a shard number's part of an opening key fits the
// verifying key. deed is g_s and its W's, and keys has the tag and W's of each of
// bases in turn. The caller checks that g_s and bases are the registry's.
func (c *Checker) CheckKeys(shard uint32, deed, bases, keys []Point, random *rand.ChaCha8) bool {
	m, width := len(c.top), 1+c.params.Levels()
	var e equation
	e.include(random, 1, 1, 1+m, func(_ int, digits []int) (Point, []Point) {
		putDigits(digits[1:], c.top, int(shard))
		return deed[0], deed[1:]
	})
	e.include(random, len(bases), 0, width, func(slot int, digits []int) (Point, []Point) {
		putDigits(digits[1:], c.top, int(shard))
		putDigits(digits[1+m:], c.lower, slot)
		return bases[slot], keys[slot*width:][:width]
	})
	return c.holds(&e)
}

func putDigits(digits []int, levels []level, position int) {
	for i := range levels {
		digits[i] = position / levels[i].under % levels[i].radix
	}
}

// include adds n rows to e, as condition 8 does: with fresh weights r for the
// rows and w for the levels. A row claims that a point's products with
// a_j - digits[j]*b, for j from first up to end, are as given. The tag has j = 0,
// and a digit of zero.
func (e *equation) include(random *rand.ChaCha8, n, first, end int, row func(i int, digits []int) (Point, []Point)) {
	width := end - first
	w, r := randomWeights(random, width), randomWeights(random, n)
	columns := make([]Point, (1+width)*n) // every point, then every product of each j
	timesDigits, digits := make([]Scalar, n), make([]int, end)
	for i := range n {
		point, products := row(i, digits)
		columns[i] = point
		var digit Scalar
		for j := range width {
			columns[(1+j)*n+i] = products[j]
			digit.SetInt64(int64(digits[first+j]))
			timesDigits[i].Add(&timesDigits[i], digit.Mul(&digit, &w[j]))
		}
		timesDigits[i].Mul(&timesDigits[i], &r[i])
	}
	var b sumSet
	sums := make([]Point, 1+width)
	for j := range sums {
		b.move(&sums[j], columns[j*n:][:n], r)
	}
	b.move(&e.b, columns[:n], timesDigits)
	b.run()
	b.move(&e.one, sums[1:], w)
	for j := range w {
		b.move(&e.a[first+j], sums[:1], w[j:j+1])
	}
	b.run()
}

// randomWeights returns n independent weights, each one of 2^128. Two short halves take fewer additions than one long number.
func randomWeights(random *rand.ChaCha8, n int) []Scalar {
	weights := make([]Scalar, n)
	for i := range weights {
		weights[i] = scheme.FromWords(random.Uint64(), random.Uint64())
	}
	return weights
}
