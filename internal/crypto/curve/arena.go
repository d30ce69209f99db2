package curve

import "slices"

// A ref names a point in a pool, or its negation: the index times eight, plus
// a sign bit. The assembly relies on this layout. Ref 0 is the identity.
type ref uint32

const negated ref = 1

const refShift = 3

func refTo(index int) ref { return ref(index) << refShift }

func (r ref) in(pool []Point) Point {
	p := pool[r>>refShift]
	if r&negated != 0 {
		p.Y.Neg(&p.Y)
	}
	return p
}

// A pair is two points to add. The first is never negated.
type pair uint64

func pairOf(first, second ref) pair { return pair(first) | pair(second)<<32 }

func (p pair) first() ref  { return ref(p) }
func (p pair) second() ref { return ref(p >> 32) }

// A digit puts a point in a bucket. Both are counted from some first one.
// It is one word, so that one addition moves both.
type digit uint64

func digitOf(bucket int, point ref) digit { return digit(bucket) | digit(point)<<32 }

func (d digit) bucket() uint32 { return uint32(d) }
func (d digit) point() ref     { return ref(d >> 32) }

// An arena holds points, and adds them up in buckets.
//
// A bucket holds one point at most. A second takes the first out, and the two wait as a
// pair until the next round, in which all pairs share an inversion. Their sum is then
// dropped into the bucket like any other point. So nothing is counted or sorted, and no
// branch depends on the digits.
//
// Sums with the same weights take the same steps, so an arena may have a column for each.
// A ref then names a point in every column, and those lie side by side in the pool.
type arena struct {
	kernel  kernel
	columns int
	pool    []Point
	held    []ref // by bucket, or 0
	pairs   []pair
	sums    []digit // where the sum of each pair goes
	spelled []pair  // some pairs, once for each column
}

// minPoolPoints is enough for the allocator to start a pool on a page, so that
// each point fills exactly one cache line.
const minPoolPoints = 1024

func newArena(k kernel) arena {
	return arena{kernel: k, columns: 1, pool: make([]Point, 1, minPoolPoints)}
}

// resized returns s with length n and unspecified new elements. It grows by doubling, since
// workspaces start afresh now and then, and by quarters that was a fifth of a node's garbage.
func resized[T any](s []T, n int) []T {
	if n > cap(s) {
		s = slices.Grow(s, max(n, 2*cap(s))-len(s))
	}
	return s[:n]
}

// setColumns is for an empty arena.
func (a *arena) setColumns(n int) {
	a.columns, a.pool = n, resized(a.pool, n)
	clear(a.pool)
}

// size returns how many points each column has.
func (a *arena) size() int { return len(a.pool) / a.columns }

// reset drops all buckets, and all points from index keep on.
func (a *arena) reset(keep int) { a.pool, a.held = a.pool[:keep*a.columns], a.held[:0] }

// put adds a point to each column.
func (a *arena) put(points ...Point) ref {
	a.pool = append(a.pool, points...)
	return refTo(a.size() - 1)
}

// at returns the points that r names, without its sign.
func (a *arena) at(r ref) []Point { return a.pool[int(r>>refShift)*a.columns:][:a.columns] }

// inColumn returns the ref into the whole pool of one of the points that r names.
func (a *arena) inColumn(r ref, column int) ref {
	if r == 0 {
		return 0
	}
	return (r&^negated)*ref(a.columns) + refTo(column) | r&negated
}

// open adds count empty buckets, and returns the number of the first.
func (a *arena) open(count int) (first int) {
	first = len(a.held)
	a.held = resized(a.held, first+count)
	clear(a.held[first:])
	return first
}

// drop adds points to buckets. None may be ref 0, which marks an empty bucket.
func (a *arena) drop(digits []digit, firstBucket int, firstPoint ref) {
	n := len(a.pairs)
	a.pairs, a.sums = resized(a.pairs, n+len(digits)), resized(a.sums, n+len(digits))
	n = pairUp(a.held, digits, digitOf(firstBucket, firstPoint), a, n)
	a.pairs, a.sums = a.pairs[:n], a.sums[:n]
}

// pairUp is the loop of drop. It writes pairs and their sums from index n on, and returns where they end.
func pairUp(held []ref, digits []digit, offset digit, a *arena, n int) int {
	pairs, sums := a.pairs, a.sums[:len(a.pairs)]
	for _, d := range digits {
		d += offset
		first, second := held[d.bucket()], d.point()
		// -P + Q is -(P - Q), so the first sign moves to the sum.
		sign := first & negated
		pairs[n], sums[n] = pairOf(first^sign, second^sign), digitOf(int(d.bucket()), refTo(n)|sign)
		paired := -int64(first) >> 63
		held[d.bucket()], n = second&^ref(paired), n-int(paired)
	}
	return n
}

// settle adds pairs, round after round, until each bucket holds its total.
func (a *arena) settle() {
	for len(a.pairs) > 0 {
		sums, first := a.sums, refTo(a.size())
		a.addPairs()
		// drop overwrites only the sums that it has read.
		a.sums = a.sums[:0]
		a.drop(sums, 0, first)
	}
}

// addPairs moves the sum of each of a.pairs to the end of the pool.
func (a *arena) addPairs() {
	for pairs := range slices.Chunk(a.pairs, maxChords/a.columns) {
		if a.columns > 1 {
			pairs = a.spell(pairs)
		}
		known := len(a.pool)
		a.pool = resized(a.pool, known+len(pairs))
		a.kernel.addPairs(a.pool[known:], a.pool, pairs)
	}
	a.pairs = a.pairs[:0]
}

// spell returns each pair once for each column, with refs into the whole pool.
func (a *arena) spell(pairs []pair) []pair {
	columns, sign, next := a.columns, pairOf(0, negated), pairOf(refTo(1), refTo(1))
	a.spelled = resized(a.spelled, len(pairs)*columns)
	for i, p := range pairs {
		p = (p&^sign)*pair(columns) | p&sign
		spelled := a.spelled[i*columns:][:columns]
		for column := range spelled {
			spelled[column], p = p, p+next
		}
	}
	return a.spelled
}

// rotateLast appends the last count points of each column times ω, and then times ω².
func (a *arena) rotateLast(count int) {
	end, count := len(a.pool), count*a.columns
	a.pool = resized(a.pool, end+2*count)
	a.kernel.rotate(a.pool[end:end+count], a.pool[end+count:], a.pool[end-count:end])
}
