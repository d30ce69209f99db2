package curve

import (
	"math/bits"
	"slices"
)

// batchAdditions is the work at which an evaluation is run: enough to hide its
// inversions, while its points stay near the core.
const batchAdditions = 8192

// A recoding writes weights as digits that each put one point in one bucket.
type recoding struct {
	// digitBits is how many doublings lie between one position and the next.
	digitBits int
	// termPoints is how many points a term starts with.
	termPoints int
	// additions estimates the cost of a sum whose longest weight has the given length.
	additions func(terms, weightBits int) int
	// tabulate, unless nil, appends to the terms' points the rows of multiples that digits select.
	tabulate func(*evaluation)
	// recode appends the digits of one term to b.digits, and returns how many positions they need.
	// Its points start at first.
	recode func(b *evaluation, w *weight, first ref) (height int)
	// orbits, unless nil, says that a position has a bucket for each of these digits.
	orbits *digitSet
}

// A job is a sum in each column of an evaluation. Once its buckets have settled, its
// value is Σ 2^(digitBits·i)·bucket[first+i], for i below height.
type job struct {
	index    int // The place of the first column in the caller's output. The others follow it.
	from, to int // The job's terms.

	first, height int
}

// A ladder is one column of a job, which Horner's rule will fold.
type ladder struct {
	index, column int
	first, height int
}

// An evaluation collects sums that share a recoding, and evaluates them together.
// The terms' points are in the pool from index 1 on, and none has the weight zero.
type evaluation struct {
	arena
	recoding  *recoding
	weights   []weight
	jobs      []job
	starts    []Point // for each job and column
	additions int

	rowPoints int // in each row of the table, the first of which is the terms' own
	choices   [256]choice
	digits    []digit
	ladders   []ladder

	// next finishes the sums of a recoding with orbits.
	next *evaluation
}

func newEvaluation(k kernel, r *recoding, next *evaluation) evaluation {
	return evaluation{arena: newArena(k), recoding: r, next: next}
}

// add queues some sums, one for each column, with the given weights for scalars.
func (b *evaluation) add(out []Point, index int, sums []Sum, weights []weight, weightBits int) {
	for i := range weights {
		if weights[i].isZero() || len(sums) == 1 && sums[0].Points[i].X.IsZero() {
			continue
		}
		for column := range sums {
			b.pool = append(b.pool, sums[column].Points[i])
		}
		b.weights = append(b.weights, weights[i])
	}
	for column := range sums {
		b.starts = append(b.starts, sums[column].Start)
	}
	b.endJob(out, index, weightBits)
}

// endJob makes a job of the terms and starts that were appended since the last. It runs
// the queued jobs if they are enough for that to be efficient.
func (b *evaluation) endJob(out []Point, index, weightBits int) {
	j := job{index: index, to: len(b.weights)}
	if n := len(b.jobs); n > 0 {
		j.from = b.jobs[n-1].to
	}
	b.jobs = append(b.jobs, j)
	b.additions += (b.recoding.additions(j.to-j.from, weightBits) + 1) * b.columns
	// Horner's rule has a lane for each sum.
	if b.additions >= batchAdditions && (b.next != nil || len(b.starts)%b.kernel.width() == 0) {
		b.flush(out)
	}
}

// flush evaluates the queued sums, into out or b.next, and empties the evaluation.
func (b *evaluation) flush(out []Point) {
	if len(b.jobs) == 0 {
		return
	}
	b.spread()
	b.settle()
	if b.next != nil {
		b.weighOrbits(out)
	} else {
		b.fold(out)
	}
	b.reset(1)
	b.weights, b.jobs, b.starts, b.additions = b.weights[:0], b.jobs[:0], b.starts[:0], 0
}

// spread drops the jobs' terms and starts into buckets.
func (b *evaluation) spread() {
	r := b.recoding
	if b.rowPoints = b.size() - 1; r.tabulate != nil {
		r.tabulate(b)
	}
	for i := range b.jobs {
		j := &b.jobs[i]
		b.digits, j.height = b.digits[:0], 1
		for term := j.from; term < j.to; term++ {
			j.height = max(j.height, r.recode(b, &b.weights[term], refTo(1+term*r.termPoints)))
		}
		if starts := b.starts[i*b.columns:][:b.columns]; slices.ContainsFunc(starts, func(p Point) bool { return !p.X.IsZero() }) {
			b.digits = append(b.digits, digitOf(0, b.put(starts...)))
		}
		j.first = b.open(j.height * r.orbits.count())
		b.drop(b.digits, j.first, 0)
	}
}

// fold writes out the values of the settled jobs.
func (b *evaluation) fold(out []Point) {
	if b.kernel.width() == 1 && b.recoding.termPoints > 1 {
		b.lower() // Nearly every position of a comb has a point.
	}
	b.ladders = b.ladders[:0]
	for _, j := range b.jobs {
		for column := range b.columns {
			if j.height == 1 {
				out[j.index+column] = b.inColumn(b.held[j.first], column).in(b.pool)
			} else {
				b.ladders = append(b.ladders, ladder{j.index + column, column, j.first, j.height})
			}
		}
	}
	b.kernel.fold(out, &b.arena, b.ladders, b.recoding.digitBits)
}

// minLoweredSums is how many sums must share the inversions of lower.
const minLoweredSums = 48

// lower takes steps of Horner's rule for all jobs at once, while enough have any left. Without
// lanes, (P + Q) + P in affine form takes a third less than a doubling and an addition.
func (b *evaluation) lower() {
	for {
		b.digits = b.digits[:0]
		sums := 0
		for i := range b.jobs {
			if j := &b.jobs[i]; j.height > 1 {
				if sums += b.columns; b.held[j.first+j.height-1] != 0 {
					b.digits = append(b.digits, digitOf(j.first+j.height-2, b.held[j.first+j.height-1]))
				}
			}
		}
		if sums < minLoweredSums {
			return
		}
		for range 2 {
			b.drop(b.digits, 0, 0)
			b.settle()
		}
		for i := range b.jobs {
			b.jobs[i].height = max(1, b.jobs[i].height-1)
		}
	}
}

// binaryRecoding is the non-adjacent form: digits -1, 0 and 1, of which a
// third are not 0. It needs no table.
var binaryRecoding = recoding{
	digitBits: 1, termPoints: 1, recode: recodeBinary,
	additions: func(terms, weightBits int) int { return terms * (weightBits/3 + 1) },
}

func recodeBinary(b *evaluation, w *weight, first ref) (height int) {
	// The digits of k are the bits of k + k/2, minus the bits of k/2.
	var carry uint64
	for word, size := range &w.size {
		half := size >> 1
		if word+1 < len(w.size) {
			half |= w.size[word+1] << 63
		}
		var plus uint64
		plus, carry = bits.Add64(size, half, carry)
		for set := plus ^ half; set != 0; set &= set - 1 {
			bit := bits.TrailingZeros64(set)
			height = 64*word + bit + 1
			b.digits = append(b.digits, digitOf(height-1, first|(w.sign^ref(half>>(bit&63)))&negated))
		}
	}
	return height
}
