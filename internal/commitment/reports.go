package commitment

import (
	"math/rand/v2"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

// CheckReports returns, in ascending order, the indexes of the reports whose tag
// or P's do not fit their data and shard number (condition 8). The senders must
// be unable to predict random. It says nothing of who sent a report, or when.
func (c *Checker) CheckReports(shards []uint32, reports []Report, random *rand.ChaCha8) (bad []int) {
	limit := int64(c.params.Shards())
	suspects := make([]int, 0, len(reports))
	for i, r := range reports {
		if int64(shards[i]) < limit && len(r.Terms) == 1+len(c.top) && onCurve(r.Data) && onCurve(r.Terms...) {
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
	bisect(suspects)
	slices.Sort(bad)
	return bad
}

// reportsFit tests condition 8's equation on some of the reports, with fresh
// weights r for the shards and w for the tag and the levels.
func (c *Checker) reportsFit(some []int, shards []uint32, reports []Report, random *rand.ChaCha8) bool {
	n, width := len(some), 1+len(c.top)
	w, r := randomWeights(random, width), randomWeights(random, n)
	columns := make([]Point, (1+width)*n) // every D, every tag, then each level's P's
	timesDigits := make([]Scalar, n)
	for i, at := range some {
		columns[i] = reports[at].Data
		for j, p := range reports[at].Terms {
			columns[(1+j)*n+i] = p
		}
		var digit Scalar
		for j, l := range c.top {
			digit.SetInt64(int64(int(shards[at]) / l.under % l.radix))
			timesDigits[i].Add(&timesDigits[i], digit.Mul(&digit, &w[1+j]))
		}
		timesDigits[i].Mul(&timesDigits[i], &r[i])
	}
	var e equation
	var b batch
	sums := make([]Point, 1+width)
	for j := range sums {
		b.move(&sums[j], columns[j*n:][:n], r)
	}
	b.move(&e.b, columns[:n], timesDigits)
	b.run()
	b.move(&e.one, sums[1:], w)
	for j := range w {
		b.move(&e.a[j], sums[:1], w[j:j+1])
	}
	b.run()
	return c.holds(&e)
}

// randomWeights returns n independent 128-bit numbers.
func randomWeights(random *rand.ChaCha8, n int) []Scalar {
	const weightBytes = 16
	weights := make([]Scalar, n)
	var wide [fr.Bytes]byte
	for i := range weights {
		_, _ = random.Read(wide[fr.Bytes-weightBytes:]) // It never fails.
		weights[i].SetBytes(wide[:])
	}
	return weights
}
