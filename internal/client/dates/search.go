package dates

import (
	"slices"
	"time"
)

// This file searches one stretch. Old roots may be lost or out of reach, so it
// goes back from the end, and fails only if it cannot do without the one that it lacks.

const (
	// firstStride is how many epochs the search first goes back. Each later stride is twice as long.
	firstStride = 16
	// mostMissing is how many roots may be out of reach before the search gives up, since each takes a read's time.
	mostMissing = 6
)

// beforeFirst is the error for a time before the date of this root, which is a stretch's first.
type beforeFirst root

func (beforeFirst) Error() string { return "the time is before the first root" }

// search returns the last epoch of a stretch that is dated no later than a time. The stretch's last is dated later.
func search(first, last root, at time.Time, dateOf func(epoch uint64) (time.Time, error)) (uint64, error) {
	b := bounds{below: first.epoch - 1, above: last, stride: firstStride}
	var failure error
	for b.above.epoch > b.below+1 {
		epoch, ok := b.next(at)
		if !ok || len(b.missing) > mostMissing {
			return 0, failure
		}
		date, err := first.date, error(nil)
		if epoch != first.epoch || date.IsZero() {
			date, err = dateOf(epoch)
		}
		switch {
		case err != nil:
			b.missing, failure = append(b.missing, epoch), err
		case date.After(at):
			b.above = root{epoch, date}
		default:
			b.below, b.belowDate = epoch, date
		}
	}
	if b.belowDate.IsZero() {
		return 0, beforeFirst(b.above)
	}
	return b.below, nil
}

// bounds are what a search has found. The epochs between below and above remain.
type bounds struct {
	below     uint64
	belowDate time.Time // zero until a root is found that is dated no later than the time
	above     root
	stride    uint64
	halve     bool // the last guess went by the dates, which an outage misleads
	missing   []uint64
}

// next returns an epoch to look at, unless all that remain are missing.
func (b *bounds) next(at time.Time) (epoch uint64, ok bool) {
	floor := b.below
	for _, missing := range b.missing {
		if missing < b.above.epoch {
			floor = max(floor, missing)
		}
	}
	switch left := b.above.epoch - floor - 1; {
	case left == 0: // Only a root below the missing ones can now help.
		for epoch = floor; slices.Contains(b.missing, epoch); {
			epoch--
		}
		return epoch, epoch > b.below
	case floor == b.below && b.belowDate.IsZero():
		epoch, b.stride = b.above.epoch-min(left, b.stride), 2*b.stride
	case floor > b.below || b.halve:
		epoch, b.halve = floor+1+left/2, false
	default:
		share := float64(at.Sub(b.belowDate)) / float64(b.above.date.Sub(b.belowDate))
		epoch, b.halve = floor+min(left, max(1, uint64(share*float64(left+1)))), true
	}
	return epoch, true
}
