package curve

import "github.com/shardroot/shardroot/internal/sys/spare"

// A workspace holds the scratch memory of one call, and routes each sum to
// the method that suits it.
type workspace struct {
	weights []weight
	binary  evaluation // Sums with short or sparse weights.
	tabled  evaluation // Sums with few terms and long weights.
	combed  evaluation // Sums of combs.
	buckets buckets
	mapper  mapper
	divider divider
}

var workspaces = spare.List[workspace]{New: func() *workspace { return newWorkspace(fastestKernel()) }}

func fastestKernel() kernel {
	all := kernels()
	return all[len(all)-1]
}

func newWorkspace(k kernel) *workspace {
	return &workspace{
		binary:  newEvaluation(k, &binaryRecoding),
		tabled:  newEvaluation(k, &eisensteinRecoding),
		combed:  newEvaluation(k, &combRecoding),
		buckets: buckets{arena: newArena(k)},
		mapper:  mapper{arena: newArena(k)},
	}
}

func (w *workspace) sums(out []Point, sums []Sum) {
	for i := range sums {
		s := &sums[i]
		w.weights = resized(w.weights, len(s.Points))
		for j := range s.Points {
			w.weights[j] = scalarWeight(&s.Scalars[j])
		}
		w.add(out, i, &s.Start, s.Points)
	}
	w.flush(out)
}

func (w *workspace) smallSums(out []Point, sums []SmallSum) {
	for i, s := range sums {
		w.weights = resized(w.weights, len(s.Points))
		for j := range s.Points {
			w.weights[j] = smallWeight(s.Weights[j])
		}
		w.add(out, i, &Point{}, s.Points)
	}
	w.flush(out)
}

func (w *workspace) scaleAll(out, points []Point, s *Scalar) {
	w.weights = append(w.weights[:0], scalarWeight(s))
	for i := range points {
		w.add(out, i, &Point{}, points[i:i+1])
	}
	w.flush(out)
}

func (w *workspace) plus(p, q *Point) (sum Point) {
	var j [1]Jacobian
	j[0].FromAffine(p).AddMixed(q)
	w.divider.affine(j[:], func(int) *Point { return &sum })
	return sum
}

// maxBinaryBits is the longest weight for which a table of multiples costs
// more than it saves.
const maxBinaryBits = 64

// add queues start + Σ w.weights[i]·points[i] for out[index].
func (w *workspace) add(out []Point, index int, start *Point, points []Point) {
	weights := w.weights
	length := longest(weights)
	b := &w.tabled
	if length <= maxBinaryBits {
		b = &w.binary
	}
	if w.prefersBuckets(len(points), length, b.recoding) {
		points, weights = w.buckets.condense(points, weights, length)
		b, length = &w.binary, longest(weights)
	}
	b.add(index, start, points, weights, length)
	b.advance(out)
}

// prefersBuckets reports whether a sum is quicker by buckets than by a recoding.
func (w *workspace) prefersBuckets(terms, weightBits int, r *recoding) bool {
	if terms < minBucketTerms {
		return false
	}
	additions := bucketAdditions(terms, weightBits)
	if w.buckets.kernel.width() == 1 {
		additions -= additions / 6 // Beside slow additions, sorting into buckets is nearly free.
	}
	return additions < terms*r.additions(weightBits)
}

func (w *workspace) flush(out []Point) {
	w.binary.flush(out)
	w.tabled.flush(out)
}
