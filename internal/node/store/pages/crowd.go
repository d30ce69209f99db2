package pages

import (
	"errors"
	"slices"
)

// This file keeps pages even in a shard that has run out of slots. Without it,
// appends would all go to one page, and each would cost as much as that page.
// Like arrange.go, it is part of the protocol.

// A page is crowded with more than crowdedMeans times a slot's share of its
// shard's records, and more than crowdedPages times a full page.
const (
	crowdedMeans = 3
	crowdedPages = 2
)

// relieve gives each crowded draft a claim to the slots that it needs. Where
// too few are free, it joins other pages, from the left, to free more.
func (b *application) relieve(dirty []draft, free int) (_ []draft, freed []uint32, err error) {
	s, v := b.memory, b.from
	limit := max(crowdedPages*s.pageRecords, int(crowdedMeans*b.Records/int64(s.params.Slots())))
	roomy, lacking := limit*3/4, -free
	for i := range dirty {
		if d := &dirty[i]; int(d.count) > limit {
			d.claim = int(d.count-1) / roomy
			lacking += d.claim
		}
	}
	if lacking <= 0 {
		return dirty, nil, nil
	}
	var (
		done    []draft
		run     draft // the pages just before i, joined
		changed bool  // run is not a page as v has it
	)
	for i := 0; i < v.Dir().Len() && len(freed) < lacking; i = run.to {
		var next draft
		isDirty := len(dirty) > 0 && dirty[0].from == i
		if isDirty {
			next, dirty = dirty[0], dirty[1:]
		} else if next, err = b.loadDraft(i); err != nil {
			return nil, nil, err
		}
		if i > 0 && int(run.count+next.count) <= roomy {
			changed, freed = true, append(freed, max(run.slot, next.slot))
			if run, err = b.join(run, next); err != nil {
				return nil, nil, err
			}
			continue
		}
		if changed {
			done = append(done, run)
		}
		run, changed = next, isDirty
	}
	if changed {
		done = append(done, run)
	}
	return append(done, dirty...), freed, nil
}

// join makes one page of two neighbours, in the lower slot. It has no past.
func (b *application) join(left, right draft) (draft, error) {
	if err := errors.Join(b.restore(&left), b.restore(&right)); err != nil {
		return draft{}, err
	}
	e := slices.Concat(left.entries, right.entries)
	e.DropLeaves()
	return draft{
		from: left.from, to: right.to, slot: min(left.slot, right.slot), leaving: left.leaving + right.leaving,
		cachedPage: cachedPage{entries: e, count: left.count + right.count, asOf: b.seq, present: true},
	}, nil
}
