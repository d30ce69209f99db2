package commitment

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A Top holds the sums of the top levels at one epoch: what the sealers need
// for its root and for every shard's top opening. It is immutable, and takes
// 64 bytes for each shard number and top level, and 64 more.
type Top struct {
	levels   []level
	stencil  *curve.Stencil
	params   scheme.Params
	deedKeys []Point
	root     Point
	first    int // the shard number at which the last level and the deeds begin; zero but in OpenUnder
	// sums[i][j] has a point for each node of level i. Column 0 is U, and column
	// 1+j is the part of level j's P that lies under the node, for j up to i.
	sums [][][]Point
	// deeds and deedTerms remember each shard's deed, and its product with each of
	// the shard's deed keys. Tops share them until a deed changes.
	deeds     []Scalar
	deedTerms []Point
}

// A TopChange gives a shard a range, and a report that has passed CheckReports.
// An empty shard may leave Report zero.
type TopChange struct {
	Shard  uint32
	Lo, Hi []byte
	Report Report
	// Unused, with a zero Report, takes the number out of the root.
	Unused bool
	// SameRange says that the Top has this range already, which spares hashing it.
	SameRange bool
}

// NewTop returns the sums of a registry in which no shard number is in use.
// deedKeys holds, for each shard number, g_s and then W for each top level.
func NewTop(params scheme.Params, deedKeys []Point) *Top {
	t := &Top{
		levels: newLevels(params.Top), stencil: newStencil(params.Shape), params: params, deedKeys: deedKeys,
		deeds: make([]Scalar, params.Shards()), deedTerms: make([]Point, len(deedKeys)),
	}
	for i, l := range t.levels {
		columns := make([][]Point, 2+i)
		for j := range columns {
			columns[j] = make([]Point, params.Shards()/l.under)
		}
		t.sums = append(t.sums, columns)
	}
	return t
}

// Root returns the sum of all shards' commitments.
func (t *Top) Root() Point { return t.root }

// Commitment returns C_s, the sum of a shard's deed and data.
func (t *Top) Commitment(shard uint32) Point { return t.sums[len(t.levels)-1][0][shard] }

// Update returns t after the changes. Of two for one shard, the later counts.
// Any Top of a registry reaches any epoch, given a change for each shard that differs.
func (t *Top) Update(changes []TopChange) *Top {
	return t.UpdateOn(func(n int, f func(int)) {
		for i := range n {
			f(i)
		}
	}, changes)
}

// UpdateOn is Update with its work shared out by parallel, which calls f(0) to
// f(n-1) and waits. Each call gets the shards under one node of the first level.
func (t *Top) UpdateOn(parallel func(n int, f func(int)), changes []TopChange) *Top {
	if len(changes) == 0 {
		return t
	}
	last := make([]*TopChange, len(t.deeds))
	for i := range changes {
		last[changes[i].Shard] = &changes[i]
	}
	var shards []uint32
	for shard, c := range last {
		if c != nil {
			shards = append(shards, uint32(shard))
		}
	}
	next := *t
	next.sums = make([][][]Point, len(t.sums))
	for i, columns := range t.sums {
		for _, column := range columns {
			next.sums[i] = append(next.sums[i], slices.Clone(column))
		}
	}
	var parts [][]uint32
	for lo, hi := range runs(shards, t.levels[0].under) {
		parts = append(parts, shards[lo:hi])
	}
	deeds := make([]Scalar, len(t.deeds))
	parallel(len(parts), func(i int) {
		for _, shard := range parts[i] {
			if last[shard].SameRange {
				deeds[shard] = t.deeds[shard]
			} else if !last[shard].Unused {
				deeds[shard] = t.params.Deed(last[shard].Lo, last[shard].Hi)
			}
		}
	})
	if slices.ContainsFunc(shards, func(shard uint32) bool { return deeds[shard] != t.deeds[shard] }) {
		next.deeds, next.deedTerms = slices.Clone(t.deeds), slices.Clone(t.deedTerms)
	}
	parallel(len(parts), func(i int) {
		next.setDeeds(parts[i], deeds)
		next.setSums(parts[i], last)
	})
	var b sumSet
	b.total(&next.root, next.sums[0][0])
	b.run()
	return &next
}

// setBottom brings the given shards' own sums up to date, in a Top under construction.
func (t *Top) setBottom(shards []uint32, changes []*TopChange) {
	b := batches.Get()
	defer batches.Put(b)
	width, bottom := 1+len(t.levels), len(t.levels)-1
	for _, shard := range shards {
		report := &changes[shard].Report
		for j, column := range t.sums[bottom] {
			column[shard] = t.deedTerms[int(shard)*width+j]
			if j == 0 {
				b.add(&column[shard], report.Data)
			} else if report.Terms != nil {
				b.add(&column[shard], report.Terms[j])
			}
		}
	}
	b.run()
}

// setSums is setBottom for the sums over those shards too.
func (t *Top) setSums(shards []uint32, changes []*TopChange) {
	t.setBottom(shards, changes)
	b := batches.Get()
	defer batches.Put(b)
	for i := len(t.levels) - 2; i >= 0; i-- {
		under, radix := t.levels[i].under, t.levels[i+1].radix
		for lo := range runs(shards, under) {
			node := int(shards[lo]) / under
			for j, column := range t.sums[i] {
				b.total(&column[node], t.sums[i+1][j][node*radix:][:radix])
			}
		}
		b.run()
	}
}

// setDeeds brings the deeds of the given shards up to date, in a Top under construction.
func (t *Top) setDeeds(shards []uint32, deeds []Scalar) {
	var b sumSet
	width := 1 + len(t.levels)
	for _, shard := range shards {
		if deeds[shard] == t.deeds[shard] {
			continue
		}
		t.deeds[shard] = deeds[shard]
		for j := int(shard) * width; j < int(shard+1)*width; j++ {
			t.deedTerms[j] = Point{}
			b.move(&t.deedTerms[j], t.deedKeys[j:j+1], t.deeds[shard:shard+1])
		}
	}
	b.run()
}

// Open returns the top opening of each of the shards. Neighbours in the list
// share work, so sort it, and give each core a stretch of it.
func (t *Top) Open(shards []uint32) []Opening {
	m := len(t.levels)
	openings, a := make([]Opening, len(shards)), make([]Point, m*len(shards))
	var w weighing
	// Level by level, a node's share has its own A, and the B of its ancestors too.
	var above []int // for each shard, the share over it at the level before
	for i, l := range t.levels {
		over, parents := make([]int, len(shards)), []int(nil)
		for n, shard := range shards {
			if node := int(shard) / l.under; n == 0 || node != int(shards[n-1])/l.under {
				if i == m-1 {
					node -= t.first
				}
				w.add(terms{t.sums[i][0], t.sums[i][1+i]}, node, l.radix)
				if i > 0 {
					parents = append(parents, above[n])
				}
			}
			over[n] = len(w.rows)/2 - 1
		}
		w.run(t.stencil)
		for n, parent := range parents {
			w.sums[2*n+1].AddMixed(&w.points[2*parent+1])
		}
		w.divide()
		for n := range shards {
			a[n*m+i] = w.share(over[n]).a
		}
		above = over
	}
	for n := range shards {
		openings[n].A = a[n*m:][:m:m]
		openings[n].B.Neg(&w.points[2*above[n]+1])
	}
	return openings
}

// Flatten returns the points of the openings of some shards, without the A's that one shares with the one before.
func (t *Top) Flatten(shards []uint32, openings []Opening) []Point {
	points := make([]Point, 0, (1+len(t.levels))*len(shards))
	for n, o := range openings {
		points = append(append(points, o.A[t.sharedLevels(shards, n):]...), o.B)
	}
	return points
}

// Unflatten undoes Flatten. It returns nil if the points are too few or too many.
func (t *Top) Unflatten(shards []uint32, points []Point) []Opening {
	m := len(t.levels)
	openings, a := make([]Opening, len(shards)), make([]Point, m*len(shards))
	for n := range openings {
		o, shared := &openings[n], t.sharedLevels(shards, n)
		if len(points) <= m-shared {
			return nil
		}
		o.A = a[n*m:][:m:m]
		copy(o.A[:shared], a[max(0, n-1)*m:])
		points = points[copy(o.A[shared:], points):]
		o.B, points = points[0], points[1:]
	}
	if len(points) > 0 {
		return nil
	}
	return openings
}

// sharedLevels returns at how many levels the n'th of shards lies under the same node as the one before.
func (t *Top) sharedLevels(shards []uint32, n int) (shared int) {
	for n > 0 && shared < len(t.levels) && int(shards[n])/t.levels[shared].under == int(shards[n-1])/t.levels[shared].under {
		shared++
	}
	return shared
}
