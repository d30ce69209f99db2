package importer

import "time"

// This file keeps an import under a rate limit from sending more than can be sealed while the request ids last.

// backlogTime is about how long the records under way would take to be sealed.
const backlogTime = 20 * time.Second

// A tally counts what has happened in the last one or two halves of backlogTime.
type tally struct {
	since        time.Time
	newer, older int
}

// add counts n more, and returns the count.
func (t *tally) add(n int) int {
	switch age := time.Since(t.since); {
	case age >= backlogTime:
		*t = tally{since: time.Now()}
	case age >= backlogTime/2:
		*t = tally{since: time.Now(), older: t.newer}
	}
	t.newer += n
	return t.newer + t.older
}

// sendable returns how many of the ready records may be sent. The rate holds at each node, so a run
// that has lately sealed more than one node's share may have as many under way.
func (r *run) sendable() int {
	rate := r.writer.WriteRate()
	if rate == 0 {
		return len(r.ready)
	}
	underWay := len(r.busy) - len(r.ready)
	return max(0, min(len(r.ready), max(rate*int(backlogTime/time.Second), r.lately.add(0))-underWay))
}
