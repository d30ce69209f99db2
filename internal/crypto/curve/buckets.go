package curve

const (
	// minBucketTerms is the fewest terms for which buckets are considered.
	minBucketTerms = 32
	maxBucketWidth = 15
	// maxUnsplitBits is the longest weight that is shorter than its two halves would be.
	maxUnsplitBits = 200
	// bucketPassTerms is how many digits are sorted at once, if one window has fewer.
	bucketPassTerms = 16384
)

// bucketWidth returns the best window for a sum, and the additions it takes.
func bucketWidth(terms, weightBits int) (width, additions int) {
	for w := 2; w <= maxBucketWidth; w++ {
		// Each bucket joins a row and a column, but its first member came free.
		// Rows and columns then cost a few additions each, and Horner's rule
		// about two for each bit.
		cost := (weightBits/w + 1) * (terms + 1<<(w-1) + w<<(w/2) + 2*w)
		if width == 0 || cost < additions {
			width, additions = w, cost
		}
	}
	return width, additions
}

// bucketAdditions estimates the cost of a sum by buckets.
func bucketAdditions(terms, weightBits int) int {
	if weightBits > maxUnsplitBits {
		terms, weightBits = 2*terms, halfBits
	}
	_, additions := bucketWidth(terms, weightBits)
	return additions
}

// buckets is Pippenger's method, used to turn a long sum into a short one.
//
// In each window, points with the same digit are added into one bucket. The
// buckets form a grid in which digit = row·columns + column, so their weighted
// sum is a weighted sum of row totals and column totals. Unlike the usual
// running sum, those totals are independent additions that can share inversions.
type buckets struct {
	arena
	halves []weight
	window []int32
	digits []digit
	// The totals of rows and columns are the terms of the short sum.
	terms       []Point
	termWeights []weight
}

// condense returns few terms, with sparse weights, that have the same sum as
// the given ones. They are valid until the next call.
func (b *buckets) condense(points []Point, weights []weight, weightBits int) ([]Point, []weight) {
	b.terms, b.termWeights = b.terms[:0], b.termWeights[:0]
	b.pool = append(b.pool[:1], points...)
	if weightBits > maxUnsplitBits {
		weights = b.splitTerms(weights)
		weightBits = longest(weights)
	}
	width, _ := bucketWidth(len(weights), weightBits)
	windowCount := weightBits/width + 1
	perPass := max(1, bucketPassTerms/len(weights))
	for first := 0; first < windowCount; first += perPass {
		count := min(perPass, windowCount-first)
		b.reset(1 + len(weights))
		for i := range count {
			b.sortWindow(weights, (first+i)*width, width)
		}
		b.settle()
		b.totalGrids(first, count, width)
	}
	return b.terms, b.termWeights
}

// splitTerms appends ω times each point to the pool, and returns the weights
// of twice as many terms of half the length.
func (b *buckets) splitTerms(weights []weight) []weight {
	n := len(weights)
	b.pool, b.halves = resized(b.pool, 1+3*n), resized(b.halves, 2*n)
	b.kernel.rotate(b.pool[1+n:1+2*n], b.pool[1+2*n:], b.pool[1:1+n])
	for i := range weights {
		x, y := split(&weights[i].size)
		b.halves[i], b.halves[n+i] = x.weight(weights[i].sign), y.weight(weights[i].sign)
	}
	return b.halves
}

// sortWindow drops the terms into a new bucket for each digit size from 0 to 2^(width-1).
func (b *buckets) sortWindow(weights []weight, shift, width int) {
	b.window, b.digits = resized(b.window, len(weights)), resized(b.digits, len(weights))
	windows(b.window, weights, shift, width)
	n := 0
	for i, d := range b.window {
		b.digits[n] = digitOf(int(magnitude(d)), refTo(i)|weights[i].sign^ref(d>>31)&negated)
		n += int(uint32(d|-d) >> 31)
	}
	b.drop(b.digits[:n], b.open(1<<(width-1)+1), refTo(1))
}

// magnitude is the absolute value, without a branch that random signs would defeat.
func magnitude(digit int32) int32 { return (digit ^ digit>>31) - digit>>31 }

// totalGrids turns the settled buckets of count windows into terms.
func (b *buckets) totalGrids(firstWindow, count, width int) {
	perWindow := 1<<(width-1) + 1
	columnBits := width / 2
	columns := 1 << columnBits
	rows := (perWindow-1)/columns + 1

	firstTotal := b.open(count * (columns + rows))
	for window := range count {
		b.digits = b.digits[:0]
		for size, r := range b.held[window*perWindow:][:perWindow] {
			if column := size & (columns - 1); column != 0 && r != 0 {
				b.digits = append(b.digits, digitOf(column, r))
			}
			if row := size >> columnBits; row != 0 && r != 0 {
				b.digits = append(b.digits, digitOf(columns+row, r))
			}
		}
		b.drop(b.digits, firstTotal+window*(columns+rows), 0)
	}
	b.settle()

	for i := range count * (columns + rows) {
		window, size := i/(columns+rows), i%(columns+rows)
		if size >= columns {
			size = (size - columns) * columns
		}
		if r := b.held[firstTotal+i]; r != 0 {
			b.terms, b.termWeights = append(b.terms, r.in(b.pool)), append(b.termWeights, shiftedWeight(uint64(size), (firstWindow+window)*width))
		}
	}
}

// totalsAtOnce is how many points of Totals share their inversions, and stay in the processor's cache.
const totalsAtOnce = 2048

// totals is Totals.
func (b *buckets) totals(out []Point, lists [][]Point) {
	for len(lists) > 0 {
		b.reset(1)
		b.digits = b.digits[:0]
		n := 0
		for ; n < len(lists) && len(b.pool) < totalsAtOnce; n++ {
			for i := range lists[n] {
				if p := &lists[n][i]; !p.X.IsZero() {
					b.digits, b.pool = append(b.digits, digitOf(n, refTo(len(b.pool)))), append(b.pool, *p)
				}
			}
		}
		b.drop(b.digits, b.open(n), 0)
		b.settle()
		for i, r := range b.held {
			out[i] = r.in(b.pool)
		}
		out, lists = out[n:], lists[n:]
	}
}
