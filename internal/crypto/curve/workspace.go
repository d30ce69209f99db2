package curve

import "slices"

// A workspace holds the scratch memory of one call, and routes each sum to
// the method that suits it.
type workspace struct {
	weights []weight
	lanes   laneSummer            // or nil
	done    []bool                // for each sum, whether lanes has computed it
	runs    [1 + maxColumns][]int // where the runs of each length start
	binary  evaluation            // Sums with short or sparse weights.
	tabled  evaluation            // Sums with few terms and long weights.
	// orbited are the sums with more terms and long weights.
	orbited [len(orbitRecodings)]evaluation
	sorter  sorter     // The same with lanes, and sums of fixed-base tables.
	combed  evaluation // Sums of combs.
	buckets buckets
	mapper  mapper
	divider divider
}

func fastestKernel() kernel {
	all := kernels()
	return all[len(all)-1]
}

func newWorkspace(k kernel) *workspace {
	w := &workspace{
		lanes:   k.laneSummer(),
		binary:  newEvaluation(k, &binaryRecoding, nil),
		tabled:  newEvaluation(k, &tableRecoding, nil),
		combed:  newEvaluation(k, &combRecoding, nil),
		buckets: buckets{arena: newArena(k)},
		mapper:  mapper{arena: newArena(k)},
	}
	for i := range w.orbited {
		w.orbited[i] = newEvaluation(k, &orbitRecodings[i], &w.binary)
	}
	w.sorter = newSorter(k, &w.binary)
	return w
}

func (w *workspace) sums(out []Point, sums []Sum) {
	if w.begin(len(sums)); w.lanes != nil {
		w.lanes.sums(out, sums, w.done)
	}
	w.eachRun(out, func(i int) []Scalar { return sums[i].Scalars }, func(index, columns int) {
		w.addRun(out, index, sums[index:][:columns])
	})
}

// addRun queues sums that have the same scalars. If the first of many is long, the others are taken to be.
func (w *workspace) addRun(out []Point, index int, sums []Sum) {
	scalars := sums[0].Scalars
	if n := len(scalars); w.lanes != nil && n >= minSortedTerms && n <= maxSortedTerms {
		if w.weights = weightsOf(w.weights, scalars[:1]); longest(w.weights) > maxUnsplitBits {
			w.sorter.add(out, index, sums)
			return
		}
	}
	w.weights = weightsOf(w.weights, scalars)
	w.add(out, index, sums...)
}

func (w *workspace) begin(sums int) {
	w.done = resized(w.done, sums)
	clear(w.done)
}

const (
	// maxColumns is the most sums that share their steps.
	maxColumns = 5
	// Sums of more than maxColumnTerms would outgrow the processor's cache together, and are
	// long enough for w.buckets, which has one column.
	maxColumnTerms = 1024
)

// eachRun calls add for each run of neighbouring sums that are not done and have the same scalars,
// and completes what that queues.
func (w *workspace) eachRun(out []Point, scalars func(i int) []Scalar, add func(index, columns int)) {
	for i, count := 0, len(w.done); i < count; {
		if w.done[i] {
			i++
			continue
		}
		columns, first := 1, scalars(i)
		for columns < min(maxColumns, count-i) && !w.done[i+columns] && len(first) <= maxColumnTerms && sameScalars(scalars(i+columns), first) {
			columns++
		}
		w.runs[columns], i = append(w.runs[columns], i), i+columns
	}
	for columns, starts := range w.runs {
		if len(starts) == 0 {
			continue
		}
		w.setColumns(columns)
		for _, index := range starts {
			add(index, columns)
		}
		w.flush(out)
		w.runs[columns] = starts[:0]
	}
	w.setColumns(1)
}

func sameScalars(a, b []Scalar) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

// evaluations lists each before the one that finishes its sums.
func (w *workspace) evaluations() [5]*evaluation {
	return [...]*evaluation{&w.orbited[0], &w.orbited[1], &w.binary, &w.tabled, &w.combed}
}

func (w *workspace) setColumns(n int) {
	for _, b := range w.evaluations() {
		b.setColumns(n)
	}
}

func (w *workspace) smallSums(out []Point, sums []SmallSum) {
	for i, s := range sums {
		w.weights = resized(w.weights, len(s.Points))
		for j := range s.Points {
			w.weights[j] = smallWeight(s.Weights[j])
		}
		w.add(out, i, Sum{Points: s.Points})
	}
	w.flush(out)
}

func (w *workspace) plus(p, q *Point) (sum Point) {
	var j [1]Jacobian
	j[0].FromAffine(p).AddMixed(q)
	w.divider.affine(j[:], func(int) *Point { return &sum })
	return sum
}

// maxBinaryBits is the longest weight for which splitting it costs more than it saves.
const maxBinaryBits = 64

// add queues sums with w.weights for their scalars, for out[index] on. It picks the method
// that takes the fewest additions.
func (w *workspace) add(out []Point, index int, sums ...Sum) {
	weights, terms := w.weights, len(w.weights)
	length := longest(weights)
	b := &w.binary
	if length > maxBinaryBits {
		b = &w.tabled
	}
	if terms >= minBucketTerms {
		for i := 0; i < len(w.orbited) && length > maxUnsplitBits; i++ {
			if other := &w.orbited[i]; other.recoding.additions(terms, length) < b.recoding.additions(terms, length) {
				b = other
			}
		}
		if len(sums) == 1 && bucketAdditions(terms, length) < b.recoding.additions(terms, length) {
			points, weights := w.buckets.condense(sums[0].Points, weights, length)
			w.binary.add(out, index, []Sum{{Start: sums[0].Start, Points: points}}, weights, longest(weights))
			return
		}
	}
	b.add(out, index, sums, weights, length)
}

func (w *workspace) flush(out []Point) {
	w.sorter.flush(out)
	for _, b := range w.evaluations() {
		b.flush(out)
	}
}
