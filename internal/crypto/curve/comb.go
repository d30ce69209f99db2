package curve

import "math/bits"

const (
	combTeeth = 6
	// The teeth lie toothBits apart, and so span the halves of a page's digest. The
	// last takes whatever a longer scalar has beyond that.
	toothBits = 18
	// combAdditions is the cost of a term: its table, and three digits for seven bits.
	combAdditions = combTeeth + combTeeth*toothBits*3/7
)

// A Comb holds a point times 1, 2^18, 2^36 and so on, so that a product with it
// takes a sixth of the doublings. Making one costs about what its first product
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
	withWorkspace(len(combs), func(w *workspace) { w.fillCombs(combs) })
}

// CombSums sets out[i] to the value of sums[i]. Neighbouring sums with the same scalars
// share their digits.
func CombSums(out []Point, sums []CombSum) {
	withWorkspace(termsOf(sums, func(s *CombSum) int { return len(s.Scalars) }), func(w *workspace) { w.combSums(out, sums) })
}

func (w *workspace) fillCombs(combs []*Comb) {
	out := make([]Point, len(combs))
	w.weights = append(w.weights[:0], smallWeight(1<<toothBits))
	for tooth := 1; tooth < combTeeth; tooth++ {
		for i, c := range combs {
			w.add(out, i, Sum{Points: c[tooth-1 : tooth]})
		}
		w.flush(out)
		for i, c := range combs {
			c[tooth] = out[i]
		}
	}
}

func (w *workspace) combSums(out []Point, all []CombSum) {
	b := &w.combed
	if w.begin(len(all)); w.lanes != nil {
		w.lanes.combSums(out, all, w.done)
	}
	w.eachRun(out, func(i int) []Scalar { return all[i].Scalars }, func(index, columns int) {
		sums := all[index:][:columns]
		w.weights = weightsOf(w.weights, sums[0].Scalars)
		for i := range w.weights {
			if w.weights[i].isZero() {
				continue
			}
			first := len(b.pool)
			b.pool, b.weights = resized(b.pool, first+combTeeth*columns), append(b.weights, w.weights[i])
			for column := range sums {
				for tooth := range combTeeth {
					b.pool[first+tooth*columns+column] = sums[column].Combs[i][tooth]
				}
			}
		}
		for column := range sums {
			b.starts = append(b.starts, sums[column].Start)
		}
		b.endJob(out, index, halfBits)
	})
}

// combRecoding writes the Eisenstein integer of a weight in the non-adjacent form of
// width two. Its digits are the six units times 1 or 1 - ω, so a tooth's table takes
// one addition. Each term has combTeeth points in the pool.
var combRecoding = recoding{
	digitBits: 1, termPoints: combTeeth, tabulate: (*evaluation).buildCombTables, recode: recodeComb,
	additions: func(terms, _ int) int { return terms * combAdditions },
}

// combDigits has the digit for each odd residue modulo 4, at a + 4b.
var combDigits = func() (digits [16]residue) {
	for orbit, e := range []eisenstein{{1, 0}, {1, -1}} {
		for _, u := range units {
			d := u.times(e)
			digits[d.a&3|d.b&3<<2] = residue{a: int8(d.a), b: int8(d.b), multiple: multiple{unit: u}, row: uint8(3*orbit) + u.rotation}
		}
	}
	return digits
}()

// combPlaces has the bucket and the tooth of each bit.
var combPlaces = func() (places [256]digit) {
	for bit := range places {
		tooth := min(bit/toothBits, combTeeth-1)
		places[bit] = digitOf(bit-tooth*toothBits, refTo(tooth))
	}
	return places
}()

func recodeComb(b *evaluation, w *weight, first ref) (height int) {
	digits, rowRefs := b.digits, refTo(b.rowPoints)
	var rest eisenstein
	pieces, count := splitInPieces(w)
	bit := 0
	for i, piece := range pieces[:count] {
		end := (i + 1) * pieceBits
		if i == count-1 {
			end += 4 // There is no next piece to take the carry.
		}
		for rest = rest.plus(piece); ; {
			zeros := min(bits.TrailingZeros64(uint64(rest.a|rest.b)), end-bit)
			if rest, bit = rest.halved(zeros), bit+zeros; bit == end {
				break
			}
			r, place := &combDigits[rest.a&3|rest.b&3<<2], &combPlaces[uint8(bit)]
			digits = append(digits, *place+digitOf(0, first+ref(r.row)*rowRefs|ref(r.sign)))
			rest, height = rest.minus(eisenstein{int64(r.a), int64(r.b)}), max(height, int(place.bucket())+1)
		}
	}
	b.digits = digits
	return height
}

// buildCombTables appends five rows to the teeth: their rotations, their multiples
// by 1 - ω, and the rotations of those.
func (b *evaluation) buildCombTables() {
	rowPoints := b.rowPoints
	b.rotateLast(rowPoints)
	b.pairs = resized(b.pairs, rowPoints)
	for i := range b.pairs {
		b.pairs[i] = pairOf(refTo(1+i), refTo(1+rowPoints+i)|negated)
	}
	b.addPairs()
	b.rotateLast(rowPoints)
}
