package cache

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file guesses, from the first few hundred reads of a flood, which pages the rest will be of.

// A stretch is sought if soughtPages of it have been read, with no gap of over soughtGap times the mean. An even
// flood leaves such a gap by chance once in 3,000. Readers of a few keys make no stretch, and so have only those fetched.
const soughtPages, soughtGap = 16, 8

// soughtIn returns the stretches of a replica that are sought.
func soughtIn(r *Replica) (sought []wire.KeyRange) {
	var read []int
	v := r.Version
	for i := 0; r.Sought != nil && i < v.SlotsUsed(); i++ {
		if r.Sought(v.PageInfo(i).Slot) {
			read = append(read, i)
		}
	}
	for _, s := range stretchesOf(read, v.SlotsUsed()) {
		sought = append(sought, wire.KeyRange{Lo: v.Dir().Fence(s.first), Hi: v.PageEnd(s.last)})
	}
	return sought
}

type stretch struct{ first, last int }

// stretchesOf is given the ascending places of those that were read among so many pages.
func stretchesOf(read []int, pages int) (stretches []stretch) {
	if len(read) < soughtPages {
		return nil
	}
	gaps := make([]int, len(read)-1)
	for i := range gaps {
		gaps[i] = read[i+1] - read[i]
	}
	// The median is 0.7 of the mean, and the gaps between stretches do not move it.
	mean := slices.Sorted(slices.Values(gaps))[len(gaps)/2] * 3 / 2
	for first, last := 0, 0; last < len(read); last++ {
		if last < len(gaps) && gaps[last] <= soughtGap*mean {
			continue
		} else if last+1-first >= soughtPages && len(stretches) < maxStrips {
			stretches = append(stretches, stretch{max(0, read[first]-mean), min(pages-1, read[last]+mean)})
		}
		first = last + 1
	}
	return stretches
}
