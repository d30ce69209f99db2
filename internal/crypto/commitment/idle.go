package commitment

import "errors"

// This file makes leaves ahead of their readers, while a shard has no writes. Each costs as
// much as thirty openings, and a shard that turns hot needs all of its own within milliseconds.

// BareFamilies returns how many leaves the readers of a sealed state would have to make, if
// MakeLeaves could spare them that, and otherwise zero.
func (s State) BareFamilies() (count int) {
	v := s.Prover.find(s.Seq, s.Data)
	if v == nil || v.live == nil || s.Prover.budget.isTight() {
		return 0
	}
	for _, leaf := range v.live.leaves {
		if leaf == nil {
			count++
		}
	}
	return count
}

// MakeLeaves gives up to so many bare families their leaves, which then last as if they had been read.
// parallel calls f for each number below n.
func (s State) MakeLeaves(most int, parallel func(n int, f func(i int))) error {
	p := s.Prover
	v := p.find(s.Seq, s.Data)
	if v == nil || v.live == nil {
		return nil
	}
	var bare []int
	for family, leaf := range v.live.leaves {
		if leaf == nil && len(bare) < most {
			bare = append(bare, family)
		}
	}
	failures := make([]error, len(bare))
	parallel(len(bare), func(i int) { _, failures[i] = p.leafFor(v, v.live.values, bare[i]*p.slice.checker.familySlots()) })
	// Adopting and checking them here spares the next batch that work.
	p.slice.demand.unread.Store(0)
	_, err := Prepare([]Job{{Prover: p, Seq: s.Seq, Values: v.live.values, ForReads: v.live.report == nil}})
	return errors.Join(append(failures, err)...)
}
