package edlanes

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// This file is Pippenger's method, for sums of hundreds of terms. Each byte of a scalar is a signed digit, and
// adds its point to one bucket of that byte's window. The lanes are eight windows, so no two meet in a bucket.

const windows, windowBuckets = 32, 128

// minBucketed returns the fewest terms that repay adding the buckets up.
func minBucketed() int {
	if haveLanes {
		return 224
	}
	return 640
}

type byteTerm struct {
	digits [windows]int8
	point  *edwards25519.Point
}

// byteTerms gathers the carries of 128-bit scalars in one more term, so that those keep to half of the windows.
func byteTerms(scalars []*edwards25519.Scalar, points []*edwards25519.Point) []byteTerm {
	carried := byteTerm{[windows]int8{windows / 2: 1}, edwards25519.NewIdentityPoint()}
	terms := make([]byteTerm, len(points), len(points)+1)
	for i, p := range points {
		t, carry := &terms[i], 0
		for window, b := range scalars[i].Bytes() { // A scalar is below 2^253, so its last digit takes the carry.
			t.digits[window], carry = int8(int(b)+carry), (int(b)+carry+windowBuckets)>>8
		}
		if t.point = p; slices.Equal(t.digits[windows/2:], carried.digits[windows/2:]) {
			t.digits[windows/2] = 0
			carried.point.Add(carried.point, p)
		}
	}
	return append(terms, carried)
}

func sumInBuckets(terms []byteTerm, totalsOf func(terms []byteTerm) [windows]*edwards25519.Point) *edwards25519.Point {
	sum, totals := edwards25519.NewIdentityPoint(), totalsOf(terms)
	for _, total := range slices.Backward(totals[:]) {
		for range 8 {
			sum.Add(sum, sum)
		}
		sum.Add(sum, total)
	}
	return sum
}

// plainTotals returns, for each window, the sum of the points times their digits there.
func plainTotals(terms []byteTerm) (totals [windows]*edwards25519.Point) {
	identity := edwards25519.NewIdentityPoint()
	var buckets [1 + windowBuckets]edwards25519.Point
	for window := range totals {
		for i := range buckets {
			buckets[i].Set(identity)
		}
		for i := range terms {
			if digit, p := int(terms[i].digits[window]), terms[i].point; digit > 0 {
				buckets[digit].Add(&buckets[digit], p)
			} else if digit < 0 {
				buckets[-digit].Subtract(&buckets[-digit], p)
			}
		}
		running, total := &buckets[0], edwards25519.NewIdentityPoint()
		for size := windowBuckets; size > 0; size-- {
			total.Add(total, running.Add(running, &buckets[size]))
		}
		totals[window] = total
	}
	return totals
}

// A bucket is one lane of points, in three cache lines.
type bucket [24]uint64

// laneBuckets has the buckets of eight windows, by the size of a digit. Those of 0 are never added up.
type laneBuckets [1 + windowBuckets][lanes]bucket

type bucketScratch struct {
	buckets *laneBuckets
	addends []addends
}

var bucketScratches = sync.Pool{New: func() any { return &bucketScratch{buckets: new(laneBuckets)} }}

// laneTotals is plainTotals in lanes.
func laneTotals(terms []byteTerm) (totals [windows]*edwards25519.Point) {
	s := bucketScratches.Get().(*bucketScratch)
	defer bucketScratches.Put(s)
	count := (len(terms) + lanes - 1) / lanes
	s.addends = slices.Grow(s.addends[:0], count)[:count]
	some := identities
	for i := range terms {
		if some.set(i%lanes, terms[i].point); i%lanes == lanes-1 || i == len(terms)-1 {
			s.addends[i/lanes].set(&some)
		}
	}
	for first := 0; first < windows; first += lanes {
		s.fill(terms, first)
		total := s.buckets.total()
		for lane := range lanes {
			totals[first+lane] = total.get(lane)
		}
	}
	return totals
}

// fill sorts the terms into the buckets of eight windows.
func (s *bucketScratch) fill(terms []byteTerm, first int) {
	for size := range s.buckets {
		for lane := range lanes {
			s.buckets[size][lane] = bucket{limbs: 1, 2 * limbs: 1}
		}
	}
	var (
		chosen [lanes]*bucket
		sums   points
		next   addends
		room   ratios
	)
	for i := range terms {
		digits := (*[lanes]int8)(terms[i].digits[first:])
		if *digits == [lanes]int8{} {
			continue
		}
		var negative uint8
		for lane, digit := range digits {
			sign := digit >> 7
			chosen[lane], negative = &s.buckets[uint8((digit^sign)-sign)][lane], negative|uint8(sign)&(1<<lane)
		}
		spread(&next, &s.addends[i/lanes].yPlusX[0][i%lanes], negative)
		gather(&sums, &chosen)
		sums.add(&next, &room)
		scatter(&sums, &chosen)
	}
}

func (b *laneBuckets) total() points {
	var (
		chosen [lanes]*bucket
		some   points
		next   addends
		room   ratios
	)
	running, total := identities, identities
	for size := windowBuckets; size > 0; size-- {
		for lane := range chosen {
			chosen[lane] = &b[size][lane]
		}
		gather(&some, &chosen)
		next.set(&some)
		running.add(&next, &room)
		next.set(&running)
		total.add(&next, &room)
	}
	return total
}
