package ids

import "sync/atomic"

// This file keeps cuts in memory for longer while inquiries reach past them. A write that was sent again and again
// is asked after late, and its absence takes every cut since its id. An overloaded node refuses many such writes, and
// would read each shard's cuts from the disk for every request, just when it has no time.

// Cuts stay for at most lingerBeats more, and for lingerEpochs after the last inquiry that needed them.
const lingerBeats, lingerEpochs = 16, 8

// A demand is how far back inquiries have lately reached.
type demand struct {
	// usual is the oldest epoch that is kept in any case, and oldest the least that was noted since the last keptFrom, or zero.
	usual, oldest atomic.Uint64
	past          [lingerEpochs]uint64
}

// note tells that an inquiry needs the cut of an epoch. Any goroutine may call it.
func (d *demand) note(epoch uint64) {
	for epoch < d.usual.Load() {
		if old := d.oldest.Load(); old != 0 && old <= epoch || d.oldest.CompareAndSwap(old, epoch) {
			return
		}
	}
}

// keptFrom is called once an epoch. It returns the oldest epoch to keep, which lies between least and usual.
func (d *demand) keptFrom(usual, least uint64) uint64 {
	d.usual.Store(usual)
	copy(d.past[1:], d.past[:])
	d.past[0] = d.oldest.Swap(0)
	from := usual
	for _, epoch := range d.past {
		if epoch != 0 {
			from = min(from, max(least, epoch))
		}
	}
	return from
}
