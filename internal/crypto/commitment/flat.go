package commitment

import "slices"

// VectorOf returns the Vector whose slot i holds values[i]. It takes the slice over,
// and so costs nothing for each slot.
func VectorOf(values []Scalar) Vector {
	if extra := len(values) % leafSlots; extra > 0 {
		values = append(values, zeroLeaf[extra:]...)
	}
	branches := make([]branch, (len(values)+branchSlots-1)/branchSlots)
	v := Vector{make([]*branch, len(branches))}
	for i := range branches {
		v.branches[i] = &branches[i]
	}
	i := 0
	for part := range slices.Chunk(values, leafSlots) {
		branches[i/branchLeaves][i%branchLeaves] = (*leaf)(part)
		i++
	}
	return v
}
