package curve

import "math/bits"

const (
	// batchAdditions is the work at which the evaluation is evaluated: enough to hide
	// its inversions, while its points stay near the core.
	batchAdditions = 8192
	// A round of fewer than minCondensePairs additions waits to share its inversion
	// with those of later sums, until there are foldJobs sums.
	minCondensePairs = 128
	foldJobs         = 64
	// minPairsPerSum is how many additions a round needs, for each lane that
	// Horner's rule would keep busy, to be worth an inversion.
	minPairsPerSum = 24
)

// A recoding writes weights as digits that each select one point.
type recoding struct {
	digitBits int
	// additions estimates the cost of one term with a weight of length bits.
	additions func(length int) int
	// spread gives each job of the evaluation its lists.
	spread func(*evaluation)
}

// A job is one sum of the evaluation. Its value is Σ 2^(digitBits·i)·lists[i].
type job struct {
	index      int // The place in the caller's output.
	start      Point
	from, to   int // The job's terms.
	weightBits int

	firstList, listCount int
}

// An evaluation collects sums that share a recoding, and evaluates them together.
// Term i is weights[i] times pool[1+i]; neither is zero.
type evaluation struct {
	arena
	recoding  *recoding
	weights   []weight
	jobs      []job
	additions int

	remainders []remainder
	short      shortSums
}

func newEvaluation(k kernel, r *recoding) evaluation {
	return evaluation{arena: newArena(k), recoding: r, short: shortSums{arena: newArena(k)}}
}

func (b *evaluation) add(index int, start *Point, points []Point, weights []weight, weightBits int) {
	from := len(b.weights)
	for i := range points {
		if !weights[i].isZero() && !points[i].X.IsZero() {
			b.pool, b.weights = append(b.pool, points[i]), append(b.weights, weights[i])
		}
	}
	b.addJob(index, start, from, weightBits)
}

// addJob makes a job of the terms from the given one on.
func (b *evaluation) addJob(index int, start *Point, from, weightBits int) {
	b.jobs = append(b.jobs, job{index: index, start: *start, from: from, to: len(b.weights), weightBits: weightBits})
	b.additions += (len(b.weights) - from + 1) * b.recoding.additions(weightBits)
}

// advance works on the queued sums, if they are enough for that to be efficient.
func (b *evaluation) advance(out []Point) {
	if b.additions < batchAdditions {
		return
	}
	if b.condense(); len(b.short.jobs) >= foldJobs {
		b.short.fold(out, b.recoding.digitBits)
	}
}

// condense does most of the additions of the queued sums, and keeps only what is
// left of their lists. A few long sums then never outgrow the processor's cache
// while they wait for others to fill the lanes of Horner's rule.
func (b *evaluation) condense() {
	b.recoding.spread(b)
	b.collapse(0, minCondensePairs)
	short := &b.short
	for _, j := range b.jobs {
		lists := b.listsOf(&j)
		j.firstList = len(short.lists)
		for _, l := range lists {
			short.lists = append(short.lists, list{uint32(len(short.refs)), l.length})
			for _, r := range b.members(l) {
				short.refs = append(short.refs, short.put(&b.pool[r>>refShift])|r&negated)
			}
		}
		short.jobs = append(short.jobs, j)
	}
	b.reset(1)
	b.weights, b.jobs, b.additions = b.weights[:0], b.jobs[:0], 0
}

// openJob gives j count lists with room for so many members of each term, and puts
// its start in the first.
func (b *evaluation) openJob(j *job, count, perTerm int) []list {
	j.firstList, j.listCount = len(b.lists), count
	lists := b.open(count, (j.to-j.from)*perTerm+1)
	if !j.start.X.IsZero() {
		b.push(&lists[0], b.put(&j.start))
	}
	return lists
}

// trimJob gives back the lists beyond j.listCount of the job that was opened last.
func (b *evaluation) trimJob(j *job) {
	if end := j.firstList + j.listCount; end < len(b.lists) {
		b.refs, b.lists = b.refs[:b.lists[end].start], b.lists[:end]
	}
}

func (a *arena) listsOf(j *job) []list { return a.lists[j.firstList : j.firstList+j.listCount] }

// flush evaluates the queued sums into out and empties the evaluation.
func (b *evaluation) flush(out []Point) {
	if len(b.jobs) > 0 {
		b.condense()
	}
	if len(b.short.jobs) > 0 {
		b.short.fold(out, b.recoding.digitBits)
	}
}

// shortSums are sums whose lists have few members left.
type shortSums struct {
	arena
	jobs []job
}

// fold evaluates the sums into out, and forgets them.
func (b *shortSums) fold(out []Point, digitBits int) {
	b.collapse(0, minPairsPerSum*min(len(b.jobs), b.kernel.width()))
	b.kernel.fold(out, &b.arena, b.takeFinished(out), digitBits)
	b.reset(1)
	b.jobs = b.jobs[:0]
}

// takeFinished writes out the sums with weights of ±1 that are down to one point,
// and returns the other jobs.
func (b *shortSums) takeFinished(out []Point) []job {
	left := b.jobs[:0]
	for _, j := range b.jobs {
		if j.weightBits == 1 && b.lists[j.firstList].length == 1 {
			out[j.index] = b.members(b.lists[j.firstList])[0].in(b.pool)
		} else {
			left = append(left, j)
		}
	}
	return left
}

// binaryRecoding is the non-adjacent form: digits -1, 0 and 1, of which a
// third are not 0. It needs no table.
var binaryRecoding = recoding{
	digitBits: 1,
	additions: func(length int) int { return length/3 + 1 },
	spread:    spreadBinary,
}

func spreadBinary(b *evaluation) {
	for i := range b.jobs {
		j := &b.jobs[i]
		lists := b.openJob(j, j.weightBits+1, 1)
		for term := j.from; term < j.to; term++ {
			w := &b.weights[term]
			point := refTo(1+term) | w.sign
			// The digits of k are the bits of k + k/2, minus the bits of k/2.
			var carry uint64
			for word := 0; word <= j.weightBits/64; word++ {
				half := w.size[word] >> 1
				if word+1 < len(w.size) {
					half |= w.size[word+1] << 63
				}
				var plus uint64
				plus, carry = bits.Add64(w.size[word], half, carry)
				for digits := plus ^ half; digits != 0; digits &= digits - 1 {
					bit := bits.TrailingZeros64(digits)
					b.push(&lists[64*word+bit], point^ref(half>>(bit&63))&negated)
				}
			}
		}
	}
}
