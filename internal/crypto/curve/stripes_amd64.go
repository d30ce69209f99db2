//go:build !purego

package curve

import (
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// This file is Straus's method with every step in lanes, for the short sums that writes make.
// In an arena each addition finds its points by their refs, transposes them twice and
// reduces them fully, which takes more instructions than its multiplications. Here points
// are selected from a table once, and then stay in rows.
//
// A row of eight terms becomes a stripe: a row of points for each position of their digits.
// The stripes of a group are added together, and Horner's rule then folds the last one.
// The lanes of a group are eight sums, or strands of fewer.
// A row of combs becomes a short stripe for each tooth, which leaves little to fold.

const (
	// maxStripedTerms is the longest sum for which full stripes beat a sorter.
	maxStripedTerms = 80
	// runTerms bounds the memory of a call with many sums.
	runTerms = 4096

	// The additions of roundRows rows share an inversion, and so do those of a round in
	// tableGroup tables. More would hide it better, but a node finds this memory cold.
	roundRows  = 128
	tableGroup = 16
	// tablesRows is the room for the tables.
	tablesRows = tableGroup * octalOrbits
)

// A span is part of a list.
type span struct{ from, length int32 }

func within[T any](list []T, s span) []T { return list[s.from:][:s.length] }

type stripedTerm struct {
	teeth  []Point // its point, or its comb
	weight int     // in the striper's pieces
}

type stripedSum struct {
	index int // The place in the caller's output.
	start *Point
	terms span
}

// A strand is what one lane adds up: a sum, or some terms of one that would leave lanes idle.
type strand struct {
	stripedSum
	whole bool
}

type partial struct {
	index  int
	value  Point
	spoilt bool // it has met an equal or opposite point
}

// A termRow is the terms that one stripe is made from.
type termRow struct {
	group int32
	terms [lanes]int32 // with 0 for none
}

// A stripe is a span of the rows. It has room for its striping's height.
type stripe = span

// A group is stripes that add up to one.
type group struct {
	sums    span   // of the strands
	stripes int    // how many are left, made or not
	held    stripe // one that waits for a partner, unless it is empty
}

type groupStripe struct {
	group int32
	stripe
}

// A striper is the vector kernel's [laneSummer].
type striper struct {
	*rowAdder // Its rows have the tables, and then the stripes.
	*stripeScratch
	striping *striping // of the sums that are taken

	weights []weight // the last that were split
	pieces  [][3]eisenstein
	terms   []stripedTerm
	taken   []stripedSum
	strands []strand
	// partials are the values of the strands that are not whole, with their sums' places.
	partials []partial
	totals   []Jacobian

	groups   []group
	termRows []termRow
	free     []int32

	// arriving are the stripes that this round completes.
	arriving, arrived []groupStripe

	folded []span // the sums of each accumulator

	// These are the caller's.
	out  []Point
	done []bool
}

// stripeScratch is aligned as vectorScratch is.
type stripeScratch struct {
	selection selection
	weightRow weightRow
	codeRows  codeRows
	points    [lanes]Point
	_         [16 << 10]byte // It makes the allocator start this on a page.
}

func (k *vectorKernel) laneSummer() laneSummer {
	// Term 0 fills idle lanes, and its weight is zero.
	return &striper{rowAdder: &k.rowAdder, terms: []stripedTerm{{teeth: new(Comb)[:]}}, pieces: make([][3]eisenstein, 1)}
}

func (s *striper) sums(out []Point, sums []Sum, done []bool) {
	s.out, s.done, s.striping = out, done, &pointStriping
	s.compute(
		func(i int) (*Point, []Scalar) { return &sums[i].Start, sums[i].Scalars },
		func(i, term int) []Point { return sums[i].Points[term:][:1] })
}

func (s *striper) combSums(out []Point, sums []CombSum, done []bool) {
	s.out, s.done, s.striping = out, done, &combStriping
	s.compute(
		func(i int) (*Point, []Scalar) { return &sums[i].Start, sums[i].Scalars },
		// To slice the comb would read it, for the sake of a check for nil.
		func(i, term int) []Point {
			return unsafe.Slice((*Point)(unsafe.Pointer(sums[i].Combs[term])), combTeeth)
		})
}

// compute takes the caller's sums that suit, and runs them.
func (s *striper) compute(sum func(i int) (*Point, []Scalar), teeth func(i, term int) []Point) {
	var last []Scalar
	suits := false
	for i := range s.done {
		start, scalars := sum(i)
		if i == 0 || !sameScalars(scalars, last) {
			if len(s.terms) >= runTerms {
				s.run()
			}
			suits, last = s.split(scalars), scalars
		}
		if !suits {
			continue
		}
		from, first := len(s.terms), len(s.pieces)-len(s.weights)
		for term := range s.weights {
			// A comb is not looked at yet, since it is seldom in the processor's cache.
			if t := teeth(i, term); !s.weights[term].isZero() && (len(t) > 1 || !t[0].X.IsZero()) {
				s.terms = append(s.terms, stripedTerm{t, first + term})
			}
		}
		s.taken = append(s.taken, stripedSum{i, start, span{int32(from), int32(len(s.terms) - from)}})
	}
	s.run()
	s.out, s.done = nil, nil
}

// split appends the pieces of some scalars to s.pieces, and reports whether they suit.
func (s *striper) split(scalars []Scalar) (suits bool) {
	if len(scalars) > maxStripedTerms {
		return false
	}
	if s.weights = weightsOf(s.weights, scalars); longest(s.weights) <= maxUnsplitBits {
		return false
	}
	for i := range s.weights {
		pieces, _ := splitInPieces(&s.weights[i])
		if s.striping.teeth > 1 && !fitsComb(&pieces) {
			return false
		}
		s.pieces = append(s.pieces, pieces)
	}
	return true
}

// run computes the sums that were taken, and forgets them.
func (s *striper) run() {
	if s.formGroups(); len(s.groups) > 0 {
		s.addUpGroups()
	}
	clear(s.terms[1:])
	clear(s.taken)
	clear(s.strands)
	s.strands = s.strands[:0]
	s.pieces, s.terms, s.taken, s.groups, s.termRows = s.pieces[:1], s.terms[:1], s.taken[:0], s.groups[:0], s.termRows[:0]
}

func (s *striper) addUpGroups() {
	if s.stripeScratch == nil {
		s.stripeScratch = new(stripeScratch)
	}
	s.reset(tablesRows)
	s.free = s.free[:0]
	tableRows := s.striping.teeth * len(s.striping.orbits)
	for next := s.termRows; len(next) > 0; {
		some := next[:min(len(next), tablesRows/tableRows)]
		next = next[len(some):]
		s.buildTables(some)
		for i := range some {
			for lane := 0; lane < lanes && i < len(next); lane++ {
				prefetch.Slice(s.terms[next[i].terms[lane]].teeth)
			}
			s.dropStripes(&some[i], 1+i*tableRows)
			for len(s.chords) >= roundRows {
				s.round()
			}
		}
	}
	for len(s.chords) > 0 {
		s.round()
	}
	s.finishFolded()
	s.joinPartials()
}

// formGroups puts sums of like lengths together.
func (s *striper) formGroups() {
	slices.SortFunc(s.taken, func(a, b stripedSum) int { return cmp.Compare(b.terms.length, a.terms.length) })
	for rest := s.taken; len(rest) > 0 && rest[0].terms.length > 0; {
		count, length := bestGroup(rest)
		first, number := len(s.strands), int32(len(s.groups))
		for _, sum := range rest[:count] {
			whole := sum.terms.length <= length
			for left := sum.terms; left.length > 0; sum.start = nil {
				sum.terms = span{left.from, min(left.length, length)}
				s.strands, left = append(s.strands, strand{sum, whole}), span{left.from + length, left.length - length}
			}
		}
		for i := range length {
			r := termRow{group: number}
			for lane, sum := range s.strands[first:] {
				if i < sum.terms.length {
					r.terms[lane] = sum.terms.from + i
				}
			}
			s.termRows = append(s.termRows, r)
		}
		s.groups = append(s.groups, group{sums: span{int32(first), int32(len(s.strands) - first)}, stripes: int(length) * s.striping.teeth})
		rest = rest[count:]
	}
}

// foldRows is how many rows of terms take as long as Horner's rule.
const foldRows = 3

// bestGroup returns how many of the first sums share a group, and how long their strands are. It takes the most work for its time.
func bestGroup(sums []stripedSum) (count int, length int32) {
	sums = sums[:min(lanes, len(sums))]
	longest := sums[0].terms.length
	if len(sums) == lanes && sums[lanes-1].terms.length >= longest-foldRows {
		return lanes, longest
	}
	var work, bestWork int32
	for n := 1; n <= len(sums); n++ {
		work += lanes*sums[n-1].terms.length + foldRows
		least := int32(1 + sort.Search(int(longest), func(i int) bool {
			strands := 0
			for _, sum := range sums[:n] {
				strands += (int(sum.terms.length) + i) / (i + 1)
			}
			return strands <= lanes
		}))
		if work*(length+foldRows) >= bestWork*(least+foldRows) {
			count, length, bestWork = n, least, work
		}
	}
	return count, length
}

// joinPartials writes out the sums that were divided into strands.
func (s *striper) joinPartials() {
	sums := s.partials[:0]
	s.totals = s.totals[:0]
	for _, p := range s.partials {
		if len(sums) == 0 || sums[len(sums)-1].index != p.index {
			sums, s.totals, s.done[p.index] = append(sums, p), append(s.totals, Jacobian{}), true
		}
		s.totals[len(sums)-1].AddMixed(&p.value)
		s.done[p.index] = s.done[p.index] && !p.spoilt
	}
	s.kernel.plain.affine(s.totals, func(i int) *Point { return &s.out[sums[i].index] })
	s.partials = s.partials[:0]
}

// buildTables gives each tooth of each row of terms a row for each orbit, at the start of s.rows.
func (s *striper) buildTables(some []termRow) {
	orbits, end := len(s.striping.orbits), 1
	for i := range some {
		for tooth := range s.striping.teeth {
			for lane, t := range &some[i].terms {
				s.points[lane] = s.terms[t].teeth[tooth]
			}
			loadRow(&s.rows[end], &s.points)
			end += orbits
		}
	}
	orbit := 1
	for _, steps := range s.striping.rounds {
		for table := 1; table < end; table += orbits {
			for i, step := range steps {
				first, second := step[0], step[1]
				operand := &s.rows[table+int(second.orbit)]
				if second.unit != (unit{}) {
					timesUnit(&s.kernel.scratch.operand, operand, &unitFactors[second.rotation][second.sign])
					operand = &s.kernel.scratch.operand
				}
				s.begin(int32(table+orbit+i), &s.rows[table+int(first.orbit)], operand)
			}
		}
		s.round()
		orbit += len(steps)
	}
}

// round completes the additions that have begun, and drops the stripes that they make.
func (s *striper) round() {
	s.finish()
	s.arriving, s.arrived = s.arrived[:0], s.arriving
	for _, a := range s.arrived {
		s.drop(a)
	}
}

func (s *striper) allocate(height int32) stripe {
	if n := len(s.free) - 1; n >= 0 {
		st := stripe{s.free[n], height}
		s.free = s.free[:n]
		return st
	}
	from := len(s.rows)
	s.rows = resized(s.rows, from+s.striping.height)
	return stripe{int32(from), height}
}

// dropStripes selects the digits' multiples from the tables that start at the given row.
func (s *striper) dropStripes(r *termRow, table int) {
	for lane, t := range &r.terms {
		if s.terms[t].teeth[0].X.IsZero() {
			t = 0
		}
		s.weightRow.set(lane, &s.pieces[s.terms[t].weight])
	}
	how := s.striping
	how.recode(&s.codeRows, &s.weightRow, &how.tables)
	for codes := range slices.Chunk(s.codeRows[:how.teeth*how.height], how.height) {
		for len(codes) > 1 && codes[len(codes)-1] == [lanes]code{} {
			codes = codes[:len(codes)-1]
		}
		for orbit := range how.orbits {
			storeMultiples(&s.selection.orbits[orbit], &s.rows[table])
			table++
		}
		st := s.allocate(int32(len(codes)))
		rows := within(s.rows, st)
		for position := range rows {
			selectRow(&rows[position], &s.selection, &codes[position])
		}
		s.drop(groupStripe{r.group, st})
	}
}

// drop gives a stripe to its group, as an arena does with a point and its bucket.
func (s *striper) drop(a groupStripe) {
	g := &s.groups[a.group]
	switch {
	case g.stripes == 1:
		s.fold(g.sums, a.stripe)
	case g.held.length == 0:
		g.held = a.stripe
	default:
		tall, short := g.held, a.stripe
		if tall.length < short.length {
			tall, short = short, tall
		}
		for i := range short.length {
			s.begin(tall.from+i, &s.rows[tall.from+i], &s.rows[short.from+i])
		}
		g.held, g.stripes = stripe{}, g.stripes-1
		s.free, s.arriving = append(s.free, short.from), append(s.arriving, groupStripe{a.group, tall})
	}
}

// fold runs Horner's rule on the last stripe of some sums, and adds their starts.
func (s *striper) fold(sums span, st stripe) {
	acc := &s.kernel.scratch.accumulators[len(s.folded)]
	*acc = accumulator{}
	for position := st.length - 1; position >= 0; position-- {
		addRow(acc, &s.rows[st.from+position])
		for n := 0; n < s.striping.bits && position > 0; n++ {
			doubleLanes(acc)
		}
	}
	var refs [lanes]ref
	s.points = [lanes]Point{}
	for lane := range refs {
		refs[lane] = refTo(lane)
	}
	for lane, sum := range within(s.strands, sums) {
		if sum.start != nil {
			s.points[lane] = *sum.start
		}
	}
	addLanes(acc, &s.points[0], &refs)
	s.free = append(s.free, st.from)
	if s.folded = append(s.folded, sums); len(s.folded) == maxAccumulators {
		s.finishFolded()
	}
}

// finishFolded writes out the sums in the accumulators.
func (s *striper) finishFolded() {
	s.kernel.affine(len(s.folded), func(n int, points *[lanes]Point, degenerate uint8) {
		for lane, sum := range within(s.strands, s.folded[n]) {
			if spoilt := degenerate>>lane&1 != 0; sum.whole {
				s.out[sum.index], s.done[sum.index] = points[lane], !spoilt
			} else {
				s.partials = append(s.partials, partial{sum.index, points[lane], spoilt})
			}
		}
	})
	s.folded = s.folded[:0]
}
