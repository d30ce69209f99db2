package importer

import "time"

const (
	firstWindowBytes = 48 << 20
	minWindowBytes   = 4 << 20
	maxWindowBytes   = 384 << 20

	// roundLength spans at least one epoch's results.
	roundLength = 3 * time.Second
	// A round is congested if over one in congestedShare of its bytes met trouble.
	// Among thousands of shards, a few always do.
	congestedShare = 5
)

// A window is how many bytes of records may be unfinished. It halves after a
// congested round. After any other, it grows by what is sealed without trouble.
type window struct {
	bytes int

	congested        bool
	roundEnd         time.Time
	smooth, troubled int // in this round
}

// observe takes note of a write that has ended.
func (w *window) observe(bytes int, troubled bool) {
	if at := time.Now(); at.After(w.roundEnd) {
		if w.congested = w.troubled*congestedShare > w.smooth+w.troubled; w.congested {
			w.bytes = max(w.bytes/2, minWindowBytes)
		}
		w.roundEnd, w.smooth, w.troubled = at.Add(roundLength), 0, 0
	}
	if troubled {
		w.troubled += bytes
		return
	}
	if w.smooth += bytes; !w.congested {
		w.bytes = min(w.bytes+bytes, maxWindowBytes)
	}
}
