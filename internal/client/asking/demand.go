package asking

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file measures how fast callers begin asks about a subject whose asks wait. The nodes see only
// those that they answer, and would get mirrors for the rest in several waves (journal/one-wave.md).

const (
	// A subject is watched while it has watchedAsks that have not ended.
	watchedAsks = 32
	// Its rate is told if it is leastDemand, and those asks are what begins in demandWait.
	leastDemand = 500
	demandWait  = 25 * time.Millisecond
	// The rate is the lesser of the last two stretches', so a burst has none.
	firstStretch, laterStretch = 50 * time.Millisecond, httpwire.DemandLife * 2 / 5
)

// A DemandFunc is told how many asks about a subject begin in a second. The calls about
// one backlog have the same reader, which says nothing of the client.
type DemandFunc func(subject *Subject, reader, perSecond uint32)

// countAsk counts an ask that is about to enter. The caller holds l.mu.
func (l *line) countAsk(subject *Subject) {
	q := &subject.queues[l.size]
	if q.begun++; q.asks() >= watchedAsks && !q.watched && l.onDemand != nil {
		q.watched, q.begun = true, 0
		go l.watch(subject, remote.Now())
	}
}

func (q *queue) asks() int { return q.underWay + len(q.waiting) }

func (l *line) watch(subject *Subject, since time.Duration) {
	q, reader, last := &subject.queues[l.size], rand.Uint32(), 0.0
	for stretch := firstStretch; ; {
		time.Sleep(stretch)
		l.mu.Lock()
		at, asks := remote.Now(), q.asks()
		rate := float64(q.begun) / (at - since).Seconds()
		q.begun, q.watched = 0, asks >= watchedAsks
		l.mu.Unlock()
		if asks < watchedAsks {
			return
		}
		stretch = firstStretch
		if steady := min(rate, last, math.MaxUint32); steady >= leastDemand && float64(asks) > steady*demandWait.Seconds() {
			stretch = laterStretch
			go l.onDemand(subject, reader, uint32(steady))
		}
		since, last = at, rate
	}
}
