package curve

import (
	"math/bits"
	"unsafe"
)

// This file is Pippenger's method over the Eisenstein integers, which needs no tables. Each digit puts a
// point, times a unit, into the list of the digit's orbit. A list's total then joins two other lists, until
// one is left for each position. The whole is planned before any point is touched, so the
// kernel gets eight lists of one length at a time, and columns share the plan.

// A place names a point times a unit: a block in the top half, then an index in it, and the unit's code
// in the low three bits. The assembly relies on this layout. Place 0 is the identity.
type place uint32

const (
	unitMask    = 1<<refShift - 1
	blockPoints = 1 << (16 - refShift)
	// The first totalBlocks have the lists' totals. That is room for the lists of any plan. The sums' starts follow.
	totalBlocks = 3
	startsBlock = totalBlocks

	// minSortedTerms and maxSortedTerms bound the sums that are sorted without fixed-base tables.
	minSortedTerms, maxSortedTerms = 32, blockPoints
	// A plan is run once it has planDigits in all its columns, or planLists lists or blocks.
	planDigits, planLists = 16 << 10, 16 << 10
)

func placeOf(block, index int) place { return place(block*blockPoints+index) << refShift }

// in returns the point that p names, without its unit.
func (p place) in(blocks []*Point) *Point {
	return (*Point)(unsafe.Add(unsafe.Pointer(blocks[p>>16]), uintptr(uint16(p)>>refShift)*unsafe.Sizeof(Point{})))
}

// value returns the point that p names.
func (p place) value(blocks []*Point) Point {
	point := *p.in(blocks)
	for range p & unitMask / 2 {
		point.X.Mul(&point.X, &beta)
	}
	if ref(p)&negated != 0 {
		point.Y.Neg(&point.Y)
	}
	return point
}

// times multiplies p by the unit with the given code.
func (p place) times(code uint8) place {
	return p&^unitMask | place(unitProducts[p&unitMask][code&unitMask])
}

// code returns u's index in units.
func (u unit) code() uint8 { return 2*u.rotation + u.sign }

var unitProducts = func() (codes [unitMask + 1][unitMask + 1]uint8) {
	for i, u := range units {
		for j, v := range units {
			codes[i][j] = unit{(u.rotation + v.rotation) % 3, u.sign ^ v.sign}.code()
		}
	}
	return codes
}()

// A listRow is eight lists side by side: from start on, a place for each in turn, padded with the identity.
type listRow struct{ start, length, total int32 }

// lookAhead is how many places beyond the last the kernel may read.
const lookAhead = 10 * lanes

// A listColumn has the points of one column.
type listColumn struct {
	blocks []*Point
	totals []Point
	starts []Point
}

// A sortedSum is a sum in each column. It has a sorting's lists for each position, from first on.
type sortedSum struct {
	*sorting
	index            int // The place of the first column in the caller's output.
	first, positions int
	from, to         int // its terms
	digits           int // of each
	// A term's digits go to one list further on each, or with fixed-base tables take one tooth further on.
	listStep                        int
	firstPlace, termStep, toothStep place
}

// A sorter collects sums, and leaves Horner's rule to an evaluation.
type sorter struct {
	adder         listAdder
	next          *evaluation // which also says how many columns there are
	columns       [maxColumns]listColumn
	sums          []sortedSum
	terms, digits int
	weights       []weightRow
	residues      []residueRows

	lengths []int32 // of each list
	ends    []int32 // where its next place goes
	results []place // where its total is
	ranks   []int32 // by length and level
	rows    []listRow
	places  []place
	totals  []Point
}

func newSorter(k kernel, next *evaluation) sorter {
	s := sorter{adder: k.listAdder(), next: next}
	for i := range s.columns {
		s.columns[i].blocks = make([]*Point, startsBlock+1)
	}
	return s
}

// add queues some sums, one for each column, which have the same scalars.
func (s *sorter) add(out []Point, index int, sums []Sum) {
	sum := s.split(sortingFor(len(sums[0].Scalars)), index, sums[0].Scalars)
	sum.positions, sum.listStep, sum.termStep = sum.digits, len(sum.lists), placeOf(0, 1)
	for i := range sums {
		c := &s.columns[i]
		c.blocks, c.starts = append(c.blocks, &sums[i].Points[:sum.to-sum.from][0]), append(c.starts, sums[i].Start)
	}
	s.endSum(out, sum)
}

// split begins a sum.
func (s *sorter) split(how *sorting, index int, scalars []Scalar) sortedSum {
	from := s.terms
	if n := len(s.sums); n > 0 && s.sums[n-1].bits != how.bits {
		from = (from + lanes - 1) / lanes * lanes // The weights of a row have one base.
	}
	sum := sortedSum{
		sorting: how, index: index, first: len(s.lengths), from: from, to: from + len(scalars),
		firstPlace: placeOf(len(s.columns[0].blocks), 0),
	}
	s.weights = resized(s.weights, (sum.to+lanes-1)/lanes)
	var sizes uint64
	for i := range scalars {
		k := scalars[i].Bits()
		a, b := split(&k)
		row, lane := &s.weights[uint(from+i)/lanes], uint(from+i)%lanes
		row.setHalf(0, lane, a)
		row.setHalf(1, lane, b)
		sizes |= a.highSize() | b.highSize()
	}
	sum.digits = positionsFor(64+bits.Len64(sizes), how.bits)
	return sum
}

// endSum follows a sum's blocks and starts.
func (s *sorter) endSum(out []Point, sum sortedSum) {
	s.sums, s.lengths = append(s.sums, sum), resized(s.lengths, sum.first+sum.positions*len(sum.lists))
	s.terms, s.digits = sum.to, s.digits+(sum.to-sum.from)*sum.digits
	if s.digits*s.next.columns >= planDigits || max(len(s.lengths), len(s.columns[0].blocks)) >= planLists {
		s.flush(out)
	}
}

// flush hands the queued sums to s.next, and empties the sorter.
func (s *sorter) flush(out []Point) {
	if len(s.sums) == 0 {
		return
	}
	s.count()
	levels := s.layOut()
	s.fill()
	columns, each := s.columns[:s.next.columns], (1+len(s.rows))*lanes
	s.totals = resized(s.totals, max(minPoolPoints, len(columns)*each))
	for i := range columns {
		c := &columns[i]
		c.totals = s.totals[i*each:][:each]
		c.totals[0], c.blocks[startsBlock] = Point{}, &c.starts[0]
		for at := 0; at < each; at += blockPoints {
			c.blocks[:totalBlocks:totalBlocks][at/blockPoints] = &c.totals[at]
		}
	}
	for level := range maxLevels {
		s.adder.addLists(columns, s.rows[levels[level]:levels[level+1]], s.places, s.sums[0].toothStep != 0)
	}
	s.handOver(out, columns)
	for i := range columns {
		c := &columns[i]
		clear(c.blocks)
		c.blocks, c.starts = c.blocks[:startsBlock+1], c.starts[:0]
	}
	s.sums, s.lengths, s.terms, s.digits = s.sums[:0], s.lengths[:0], 0, 0
}

// eachPosition calls f with the sorting and the first list of each position of each sum.
func (s *sorter) eachPosition(f func(how *sorting, first int)) {
	for i := range s.sums {
		sum := &s.sums[i]
		for position := range sum.positions {
			f(sum.sorting, sum.first+position*len(sum.lists))
		}
	}
}

// count finds the lists' lengths, and in s.ranks how many of each level have each length.
func (s *sorter) count() {
	clear(s.lengths)
	s.residues = resized(s.residues, (s.terms+lanes-1)/lanes)
	next := 0
	for i := range s.sums {
		sum := &s.sums[i]
		s.lengths[sum.first] = 1 // Its start.
		for ; next*lanes < sum.to; next++ {
			s.next.kernel.recode(&s.residues[next], &s.weights[next], sum.sorting)
		}
		for term := uint(sum.from); term < uint(sum.to); term++ {
			sum.countTerm(s.lengths[sum.first:], s.residues[term/lanes][:sum.digits], term%lanes)
		}
	}
	s.ranks = s.ranks[:0]
	s.eachPosition(func(how *sorting, first int) {
		lengths := s.lengths[first:][:len(how.lists)]
		for i := len(lengths) - 1; i >= 0; i-- {
			l, length := &how.lists[i], int(lengths[i])
			if i > 0 && length > 0 {
				lengths[l.joins[0].list]++
				lengths[l.joins[1].list]++
			}
			if more := (length+1)*maxLevels - len(s.ranks); more > 0 {
				s.ranks = append(s.ranks, make([]int32, more)...)
			}
			s.ranks[length*maxLevels+int(l.level)]++
		}
	})
}

// layOut makes rows of each level's lists, the longest first, and returns where the levels' rows start. It
// leaves in s.ranks the first lane for each length and level. A list of one point needs no lane.
func (s *sorter) layOut() (levels [maxLevels + 1]int) {
	s.rows = s.rows[:0]
	end := int32(len(s.lengths)) // Each list first has one place of its own, in case that is enough.
	for level := range maxLevels {
		lane := int32(len(s.rows) * lanes)
		for length := int32(len(s.ranks)/maxLevels - 1); length > 1; length-- {
			rank := &s.ranks[int(length)*maxLevels+level]
			for *rank, lane = lane, lane+*rank; int32(len(s.rows)*lanes) < lane; end += length * lanes {
				s.rows = append(s.rows, listRow{end, length, int32(1+len(s.rows)) * lanes})
			}
		}
		levels[level+1] = len(s.rows)
	}
	s.places = resized(s.places, int(end)+lookAhead)
	clear(s.places)
	return levels
}

// fill gives each list its lane, and puts the digits and the totals in their lists.
func (s *sorter) fill() {
	s.ends, s.results = resized(s.ends, len(s.lengths)), resized(s.results, len(s.lengths))
	ends, places := s.ends, s.places
	s.eachPosition(func(how *sorting, first int) {
		for i, length := range s.lengths[first:][:len(how.lists)] {
			if ends[first+i] = int32(first + i); length > 1 {
				rank := &s.ranks[int(length)*maxLevels+int(how.lists[i].level)]
				lane := uint32(*rank)
				ends[first+i], s.results[first+i] = s.rows[lane/lanes].start+int32(lane%lanes), placeOf(0, int(lanes+lane))
				*rank++
			}
		}
	})
	for i := range s.sums {
		sum := &s.sums[i]
		places[ends[sum.first]] = placeOf(startsBlock, i)
		ends[sum.first] += lanes
		for term, at := uint(sum.from), sum.firstPlace; term < uint(sum.to); term, at = term+1, at+sum.termStep {
			sum.placeTerm(places, ends[sum.first:], s.residues[term/lanes][:sum.digits], term%lanes, at)
		}
	}
	s.eachPosition(func(how *sorting, first int) {
		for i := len(how.lists) - 1; i >= 0; i-- {
			if s.lengths[first+i] <= 1 {
				s.results[first+i] = places[first+i]
			}
			if total := s.results[first+i]; i > 0 && total != 0 {
				for _, j := range &how.lists[i].joins {
					end := &ends[first+int(j.list)]
					places[*end] = total.times(j.unit)
					*end += lanes
				}
			}
		}
	})
}

//go:noinline
func (s *sortedSum) countTerm(lengths []int32, residues [][lanes]uint16, lane uint) {
	digits, first, step := &s.sorting.digits, 0, s.listStep
	lane %= lanes
	for i := range residues {
		if r := residues[i][lane] % maxResidues; r != 0 {
			lengths[first+int(digits[r].list)]++
		}
		first += step
	}
}

//go:noinline
func (s *sortedSum) placeTerm(places []place, ends []int32, residues [][lanes]uint16, lane uint, at place) {
	digits, first := &s.sorting.digits, 0
	lane %= lanes
	for i := range residues {
		if r := residues[i][lane] % maxResidues; r != 0 {
			end := &ends[first+int(digits[r].list)]
			places[*end], *end = at+place(digits[r].unit), *end+lanes
		}
		first, at = first+s.listStep, at+s.toothStep
	}
}

// handOver queues the totals of each sum's positions in s.next, with powers of two for weights.
func (s *sorter) handOver(out []Point, columns []listColumn) {
	next := s.next
	for i := range s.sums {
		sum := &s.sums[i]
		if sum.positions == 1 {
			for c := range columns {
				out[sum.index+c] = s.results[sum.first].value(columns[c].blocks)
			}
			continue
		}
		for position := range sum.positions {
			next.weights = append(next.weights, shiftedWeight(1, position*sum.bits))
			for c := range columns {
				next.pool = append(next.pool, s.results[sum.first+position*len(sum.lists)].value(columns[c].blocks))
			}
		}
		next.starts = append(next.starts, make([]Point, len(columns))...)
		next.endJob(out, sum.index, 1)
	}
}
