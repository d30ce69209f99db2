package commitment

import (
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// A Vector copies one leaf and one branch for each change, so both are small.
const (
	leafSlots    = 8
	branchLeaves = 16
	branchSlots  = leafSlots * branchLeaves
)

type (
	leaf   [leafSlots]Scalar
	branch [branchLeaves]*leaf
)

// These stand for absent parts of a Vector, and are never written.
var (
	zeroLeaf   leaf
	zeroBranch branch
)

// A Vector holds the values of one shard's slots. It is immutable, and shares
// what has not changed with the Vector it was made from. The zero Vector is
// zero in every slot.
type Vector struct{ branches []*branch }

// A Change gives a slot a new value. Zero frees the slot.
type Change struct {
	Slot  uint32
	Value Scalar
}

func (v Vector) branch(i int) *branch {
	if i < len(v.branches) && v.branches[i] != nil {
		return v.branches[i]
	}
	return &zeroBranch
}

func (b *branch) leaf(i int) *leaf {
	if b[i] != nil {
		return b[i]
	}
	return &zeroLeaf
}

// Get returns a slot's value.
func (v Vector) Get(slot uint32) Scalar {
	return v.branch(int(slot / branchSlots)).leaf(int(slot % branchSlots / leafSlots))[slot%leafSlots]
}

// Prefetch has a slot's value, and those that With copies along with it, brought into the processor's cache.
func (v Vector) Prefetch(slot uint32) {
	prefetch.Value(v.branch(int(slot / branchSlots)).leaf(int(slot % branchSlots / leafSlots)))
}

// With returns v after the changes, which apply in order. Its size follows the
// highest slot, so slots from a peer or a disk must be range-checked first.
func (v Vector) With(changes []Change) Vector {
	if len(changes) == 0 {
		return v
	}
	next := Vector{slices.Clone(v.branches)}
	for _, c := range changes {
		i, j := int(c.Slot/branchSlots), int(c.Slot%branchSlots/leafSlots)
		for len(next.branches) <= i {
			next.branches = append(next.branches, nil)
		}
		old := v.branch(i)
		if next.branch(i) == old {
			next.branches[i] = new(*old)
		}
		b := next.branches[i]
		if b[j] == old[j] {
			b[j] = new(*old.leaf(j))
		}
		b[j][c.Slot%leafSlots] = c.Value
	}
	return next
}

// Diff yields, in ascending order, each slot that differs between v and to,
// with its value in to. It skips the parts that the two share.
func (v Vector) Diff(to Vector) iter.Seq2[uint32, Scalar] {
	return func(yield func(uint32, Scalar) bool) {
		for i := range max(len(v.branches), len(to.branches)) {
			a, b := v.branch(i), to.branch(i)
			for j := 0; a != b && j < branchLeaves; j++ {
				if a[j] != b[j] {
					prefetch.Value(a[j])
					prefetch.Value(b[j])
				}
			}
		}
		for i := range max(len(v.branches), len(to.branches)) {
			a, b := v.branch(i), to.branch(i)
			for j := 0; a != b && j < branchLeaves; j++ {
				x, y := a.leaf(j), b.leaf(j)
				for k := 0; x != y && k < leafSlots; k++ {
					if x[k] != y[k] && !yield(uint32(i*branchSlots+j*leafSlots+k), y[k]) {
						return
					}
				}
			}
		}
	}
}

// All yields each slot in use with its value, in ascending order.
func (v Vector) All() iter.Seq2[uint32, Scalar] { return Vector{}.Diff(v) }

// Equal reports whether v and w agree in every slot.
func (v Vector) Equal(w Vector) bool {
	for range v.Diff(w) {
		return false
	}
	return true
}
