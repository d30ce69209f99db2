package curve

import "math/bits"

const (
	combTeeth = 7
	// The teeth lie toothBits apart, and so span the halves of a page's digest. The
	// last takes whatever a longer scalar has beyond that.
	toothBits     = 15
	maxCombHeight = halfBits + 2 - (combTeeth-1)*toothBits
	// combAdditions is the cost of a term: its table, and three digits for seven bits.
	combAdditions = combTeeth + combTeeth*toothBits*3/7
)

// A Comb holds a point times 1, 2^15, 2^30 and so on, so that a product with it
// takes a seventh of the doublings. Making one costs about what its first product
// saves. A sum of many terms shares its doublings anyway, and gains nothing.
type Comb [combTeeth]Point

// CombSum stands for Start + Σ Scalars[i]·Combs[i]. The slices have equal lengths.
type CombSum struct {
	Start   Point
	Combs   []*Comb
	Scalars []Scalar
}

// FillCombs completes each comb from its first point.
func FillCombs(combs []*Comb) {
	w := workspaces.Get()
	w.fillCombs(combs)
	workspaces.Put(w)
}

// CombSums sets out[i] to the value of sums[i]. Neighbouring terms with one scalar
// share its digits.
func CombSums(out []Point, sums []CombSum) {
	w := workspaces.Get()
	w.combSums(out, sums)
	workspaces.Put(w)
}

func (w *workspace) fillCombs(combs []*Comb) {
	out := make([]Point, len(combs))
	w.weights = append(w.weights[:0], smallWeight(1<<toothBits))
	for tooth := 1; tooth < combTeeth; tooth++ {
		for i, c := range combs {
			w.add(out, i, &Point{}, c[tooth-1:tooth])
		}
		w.flush(out)
		for i, c := range combs {
			c[tooth] = out[i]
		}
	}
}

func (w *workspace) combSums(out []Point, sums []CombSum) {
	b := &w.combed
	for i := range sums {
		s, from := &sums[i], len(b.weights)
		for j, c := range s.Combs {
			if k := scalarWeight(&s.Scalars[j]); !k.isZero() && !c[0].X.IsZero() {
				b.pool, b.weights = append(b.pool, c[:]...), append(b.weights, k)
			}
		}
		b.addJob(i, &s.Start, from, halfBits)
		b.advance(out)
	}
	b.flush(out)
}

// combRecoding writes the Eisenstein integer of a weight in the non-adjacent form of
// width two. Its digits are the six units times 1 or 1 - ω, so a tooth's table takes
// one addition. Each term has combTeeth points in the pool.
var combRecoding = recoding{
	digitBits: 1,
	additions: func(int) int { return combAdditions },
	spread:    spreadCombs,
}

// A combDigit is a digit, and where the table holds a tooth times it.
type combDigit struct {
	eisenstein
	row  int
	sign ref
}

// combDigits has the digit for each odd residue modulo 4, at a + 4b.
var combDigits = func() (digits [16]combDigit) {
	orbits := tablePlan{orbits: []eisenstein{{1, 0}, {1, -1}}}
	for orbit := range orbits.orbits {
		for _, m := range multiples(orbit) {
			e := orbits.value(m)
			digits[e.a&3|e.b&3<<2] = combDigit{e, 3*orbit + m.rotation, m.sign}
		}
	}
	return digits
}()

// A placedDigit says that a list gets the point at an offset from a term's first tooth.
type placedDigit struct {
	list   uint32
	offset ref
}

// placeDigits recodes a weight for a table whose rows have the given length. It
// returns how many digits there are, and how many lists they need.
func placeDigits(out *[halfBits/2 + 2]placedDigit, w *weight, rowPoints int) (count, height int) {
	a, b := split(&w.size)
	for position := 0; a.lo|a.hi|b.lo|b.hi != 0; {
		zeros := bits.TrailingZeros64(a.lo | b.lo | 1<<63)
		a, b, position = a.halved(zeros), b.halved(zeros), position+zeros
		if (a.lo|b.lo)&1 == 0 {
			continue
		}
		d := &combDigits[a.lo&3|b.lo&3<<2]
		tooth := min(position/toothBits, combTeeth-1)
		list := position - tooth*toothBits
		out[count] = placedDigit{uint32(list), refTo(d.row*rowPoints+tooth) | d.sign ^ w.sign}
		count, height = count+1, max(height, list+1)
		a, b = a.minus(wrap(d.a)), b.minus(wrap(d.b))
	}
	return count, height
}

// buildCombTables appends five rows to the teeth: their rotations, their multiples
// by 1 - ω, and the rotations of those. It returns the length of a row.
func (b *evaluation) buildCombTables() (rowPoints int) {
	rowPoints = len(b.pool) - 1
	b.rotateLast(rowPoints)
	b.pairs = resized(b.pairs, rowPoints)
	for i := range b.pairs {
		b.pairs[i] = pair{refTo(1 + i), refTo(1+rowPoints+i) | negated}
	}
	b.addPairs()
	b.rotateLast(rowPoints)
	return rowPoints
}

func spreadCombs(b *evaluation) {
	rowPoints := b.buildCombTables()
	var digits [halfBits/2 + 2]placedDigit
	var count, height int
	for i := range b.jobs {
		j := &b.jobs[i]
		lists := b.openJob(j, maxCombHeight, combTeeth)
		j.listCount = 1
		for term := j.from; term < j.to; term++ {
			if term == 0 || b.weights[term] != b.weights[term-1] {
				count, height = placeDigits(&digits, &b.weights[term], rowPoints)
			}
			first := refTo(1 + term*combTeeth)
			for _, d := range digits[:count] {
				b.push(&lists[d.list], first+d.offset)
			}
			j.listCount = max(j.listCount, height)
		}
		b.trimJob(j)
	}
}
