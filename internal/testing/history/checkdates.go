package history

import (
	"maps"
	"slices"
	"time"
)

// clockTolerance is how far a recorder's clock may be from the sealers'.
const clockTolerance = time.Minute

// dates bound the time at which each epoch was sealed, by the recorder's clock.
type dates struct {
	started time.Time
	// An epoch was sealed after its writes were sent, and before its root was seen.
	sentMs, seenMs map[uint64]int64
}

func (d *dates) sealed(epoch uint64, sentMs int64) { d.sentMs[epoch] = max(d.sentMs[epoch], sentMs) }

func (d *dates) seen(epoch uint64, ms int64) {
	if _, before := d.seenMs[epoch]; !before {
		d.seenMs[epoch] = ms
	}
}

func (r *run) checkDates() {
	for _, epoch := range slices.Sorted(maps.Keys(r.dates.seenMs)) {
		header, known := r.roots.headers[epoch]
		if !known || epoch == 0 {
			continue
		}
		dated := header.Time.Sub(r.dates.started)
		if ahead := dated - time.Duration(r.dates.seenMs[epoch])*time.Millisecond; ahead > clockTolerance {
			r.violatef(Misdated, "epoch %d is dated %v after its root was seen", epoch, ahead)
		}
		sentMs, written := r.dates.sentMs[epoch]
		if behind := time.Duration(sentMs)*time.Millisecond - dated; written && behind > clockTolerance {
			r.violatef(Misdated, "epoch %d is dated %v before one of its writes was sent", epoch, behind)
		}
	}
}
