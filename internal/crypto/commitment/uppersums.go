package commitment

import "slices"

// UpperSums are the sums of a Top above its last level, and a small part of its size. With
// the shards that share a node of it, which are a family, it gives their top openings.
type UpperSums struct{ sums [][][]Point }

// UpperSums returns the upper sums of t, which do not keep the rest of t in memory.
func (t *Top) UpperSums() UpperSums { return UpperSums{slices.Clone(t.sums[:len(t.sums)-1])} }

// FamilySize returns how many consecutive shard numbers make a family.
func (t *Top) FamilySize() int { return t.levels[len(t.levels)-1].radix }

// OpenUnder is Open for some shards of one family, at the epoch of some upper sums. family has every shard
// of theirs that was then in use. t may be of any epoch, and only spares work on the deeds.
func (t *Top) OpenUnder(upperSums UpperSums, family []TopChange, shards []uint32) []Opening {
	size, width := t.FamilySize(), 1+len(t.levels)
	first := int(shards[0]) / size * size
	part := &Top{
		levels: t.levels, stencil: t.stencil, first: first, deedKeys: t.deedKeys[first*width:],
		deeds: slices.Clone(t.deeds[first:][:size]), deedTerms: slices.Clone(t.deedTerms[first*width:][:size*width]),
		sums: append(slices.Clip(upperSums.sums), slices.Collect(slices.Chunk(make([]Point, size*width), size))),
	}
	var used []uint32
	deeds, changes := make([]Scalar, size), make([]*TopChange, size)
	for i, c := range family {
		at := c.Shard - uint32(first)
		used, deeds[at], changes[at] = append(used, at), t.params.Deed(c.Lo, c.Hi), &family[i]
	}
	part.setDeeds(used, deeds)
	part.setBottom(used, changes)
	return part.Open(shards)
}
