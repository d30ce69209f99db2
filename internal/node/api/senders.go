package api

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/node/credit"
	"github.com/shardroot/shardroot/internal/node/reads"
)

const (
	// reviewInterval is how often credit is divided anew and streams are told of news.
	// While no sender is near its limit that is calmInterval, which lets a small node sleep.
	reviewInterval = 25 * time.Millisecond
	calmInterval   = 800 * time.Millisecond
	// A crowd may hold much in all while each sender has under one part in lightShare of its level.
	lightShare = 16
	// Telling a crowd of each change would take the time that its writes need, and so lower its levels further.
	// A stream hears of under heavyBytes only once in streamGap for each stream that there is (journal/crowd-reads.md).
	heavyBytes, streamGap = 32 << 10, 500 * time.Microsecond
	// A new map is told after mapDelay, unless the results of its seal have told it by then.
	mapDelay = 4 * gatherDelay
)

// senders are those who may be sending writes now. Each stream has an account of its
// own. Requests share one with the others of their publisher, but parts of transactions, which
// may hold their credit for epochs, have another.
type senders struct {
	pool  *credit.Pool
	reads *reads.Service

	mu         sync.Mutex
	streams    map[*stream]struct{}
	requesters map[requesterID]*requester
	reviewer   *time.Timer
	reviewing  bool        // reviewer is set, or its review is about to run
	calm       atomic.Bool // no sender is near its limit
}

type requesterID struct {
	publisher string
	parts     bool
}

type requester struct {
	*credit.Account
	requests int
	usedAt   time.Time
}

func newSenders(cfg Config) *senders {
	ss := &senders{
		pool: credit.NewPool(func() int64 { return cfg.Writer.Window() }), reads: cfg.Reads,
		streams: map[*stream]struct{}{}, requesters: map[requesterID]*requester{},
	}
	ss.reviewer = time.AfterFunc(time.Hour, ss.review)
	ss.reviewer.Stop()
	cfg.Reads.OnNewMap(func() { ss.hasten(mapDelay) })
	return ss
}

func (ss *senders) addStream(st *stream, publisher string) (remove func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	st.account, ss.streams[st] = ss.pool.Open(publisher), struct{}{}
	ss.startReviewing()
	return func() {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		delete(ss.streams, st)
		st.account.Close()
	}
}

func (ss *senders) addRequest(id requesterID) (_ *credit.Account, remove func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	r := ss.requesters[id]
	if r == nil {
		r = &requester{Account: ss.pool.Open(id.publisher)}
		ss.requesters[id] = r
	}
	r.requests++
	ss.startReviewing()
	return r.Account, func() {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		r.requests, r.usedAt = r.requests-1, time.Now()
	}
}

// startReviewing is called with mu held. The reviews end with the last sender.
func (ss *senders) startReviewing() {
	if !ss.reviewing {
		ss.reviewing = true
		ss.reviewer.Reset(reviewInterval)
	}
}

// hasten has the next review come after delay, unless there are no senders.
func (ss *senders) hasten(delay time.Duration) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.reviewing {
		ss.reviewer.Reset(delay)
	}
}

// pressed reports whether some sender may soon have to wait, given the most that one holds.
func (ss *senders) pressed(mostHeld int64) bool {
	level := ss.pool.LeastLevel()
	return 2*ss.pool.Held() >= level && lightShare*mostHeld >= level || ss.pool.Waiting() > 0
}

// took is called when a sender has taken credit.
func (ss *senders) took(account *credit.Account) {
	if ss.calm.Load() && ss.pressed(account.Held()) && ss.calm.Swap(false) {
		ss.hasten(0)
	}
}

// mostHeld is called with mu held.
func (ss *senders) mostHeld() (most int64) {
	for st := range ss.streams {
		most = max(most, st.account.Held())
	}
	for _, r := range ss.requesters {
		most = max(most, r.Held())
	}
	return most
}

func (ss *senders) review() {
	ss.pool.Review()
	now, mapVersion := time.Now(), ss.reads.Newest().MapVersion
	ss.mu.Lock()
	defer ss.mu.Unlock()
	interval, mostHeld := calmInterval, ss.mostHeld()
	gap := max(0, min(time.Duration(len(ss.streams))*streamGap, calmInterval)-reviewInterval)
	if ss.pressed(mostHeld) {
		if interval = reviewInterval; mostHeld < heavyBytes {
			interval += gap
		}
	}
	for st := range ss.streams {
		st.review(now.Add(interval-reviewInterval), gap, mapVersion) // Its silence may last until the next review.
	}
	// An account outlasts its requests, so that its demand is not forgotten between them.
	for name, r := range ss.requesters {
		if r.requests == 0 && r.Held() == 0 && now.Sub(r.usedAt) > time.Second {
			r.Close()
			delete(ss.requesters, name)
		}
	}
	ss.reviewing = len(ss.streams)+len(ss.requesters) > 0
	if ss.calm.Store(ss.reviewing && interval == calmInterval); ss.reviewing {
		ss.reviewer.Reset(interval)
	}
}
