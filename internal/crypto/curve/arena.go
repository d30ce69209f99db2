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
type pair struct{ first, second ref }

// A list is a run of an arena's refs that stands for their sum.
type list struct{ start, length uint32 }

// An arena holds points and lists of them, and adds up the lists.
type arena struct {
	kernel kernel
	pool   []Point
	refs   []ref
	lists  []list

	pairs []pair
	long  []uint32 // The lists that still have several members.
}

// minPoolPoints is enough for the allocator to start a pool on a page, so that
// each point fills exactly one cache line.
const minPoolPoints = 1024

func newArena(k kernel) arena { return arena{kernel: k, pool: make([]Point, 1, minPoolPoints)} }

// resized returns s with length n and unspecified new elements.
func resized[T any](s []T, n int) []T { return slices.Grow(s, max(0, n-len(s)))[:n] }

// reset drops all lists, and all points from index keep on.
func (a *arena) reset(keep int) { a.pool, a.refs, a.lists = a.pool[:keep], a.refs[:0], a.lists[:0] }

func (a *arena) put(p *Point) ref {
	a.pool = append(a.pool, *p)
	return refTo(len(a.pool) - 1)
}

// open appends count empty lists with room for capacity members each.
func (a *arena) open(count, capacity int) []list {
	first, start := len(a.lists), len(a.refs)
	a.lists, a.refs = resized(a.lists, first+count), resized(a.refs, start+count*capacity)
	opened := a.lists[first:]
	for i := range opened {
		opened[i] = list{start: uint32(start + i*capacity)}
	}
	return opened
}

func (a *arena) push(l *list, r ref) {
	a.refs[l.start+l.length] = r
	l.length++
}

func (a *arena) members(l list) []ref { return a.refs[l.start : l.start+l.length] }

// addPairs appends the sum of each of a.pairs to the pool.
func (a *arena) addPairs() {
	known := len(a.pool)
	a.pool = resized(a.pool, known+len(a.pairs))
	for at := 0; at < len(a.pairs); at += maxChords {
		end := min(at+maxChords, len(a.pairs))
		a.kernel.addPairs(a.pool[known+at:known+end], a.pool, a.pairs[at:end])
	}
}

// rotateLast appends the last count points of the pool times ω, and then times ω².
func (a *arena) rotateLast(count int) {
	end := len(a.pool)
	a.pool = resized(a.pool, end+2*count)
	a.kernel.rotate(a.pool[end:end+count], a.pool[end+count:], a.pool[end-count:end])
}

// collapse halves the lists from index first on, round after round, for as
// long as a round has minPairs additions to share its inversion. With 1, every
// list ends with at most one member.
func (a *arena) collapse(first, minPairs int) {
	long, count := a.long[:0], 0
	for i, l := range a.lists[first:] {
		if l.length > 1 {
			long = append(long, uint32(first+i))
			count += int(l.length / 2)
		}
	}
	for count >= minPairs {
		a.pairs = resized(a.pairs, count)
		long, count = a.pairUp(long)
		a.addPairs()
	}
	a.long = long
}

// pairUp fills a.pairs from the given lists, whose members it replaces with
// the sums to come. It returns the lists and the pair count of the next round.
func (a *arena) pairUp(long []uint32) (stillLong []uint32, nextCount int) {
	pairs, sum, stillLong := a.pairs, refTo(len(a.pool)), long[:0]
	for _, index := range long {
		l := &a.lists[index]
		members := a.members(*l)
		half := len(members) / 2
		for i := range pairs[:half] {
			// -P + Q is -(P - Q), so the first sign moves to the sum.
			first, second := members[2*i], members[2*i+1]
			sign := first & negated
			pairs[i], members[i] = pair{first ^ sign, second ^ sign}, sum|sign
			sum += refTo(1)
		}
		pairs = pairs[half:]
		members[half] = members[len(members)-1] // It counts only if the length is odd.
		l.length -= uint32(half)
		if l.length > 1 {
			stillLong = append(stillLong, index)
			nextCount += int(l.length / 2)
		}
	}
	return stillLong, nextCount
}
