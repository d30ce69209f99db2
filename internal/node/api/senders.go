package api

import (
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/node/credit"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// reviewInterval is how often credit is divided anew and streams are told of news.
// It bounds how late a publisher hears of a failover.
const reviewInterval = 50 * time.Millisecond

// senders are those who may be sending writes now. Each stream has an account of its
// own. Requests share one with the others of their publisher.
type senders struct {
	pool  *credit.Pool
	reads *reads.Service

	mu         sync.Mutex
	streams    map[*stream]struct{}
	requesters map[string]*requester // by name
	reviewing  bool
}

type requester struct {
	*credit.Account
	requests int
	usedAt   time.Time
}

func newSenders(cfg Config) *senders {
	return &senders{
		pool: credit.NewPool(func() int64 { return cfg.Writer.Window() }), reads: cfg.Reads,
		streams: map[*stream]struct{}{}, requesters: map[string]*requester{},
	}
}

func (ss *senders) addStream(st *stream) (remove func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	st.account, ss.streams[st] = ss.pool.Open(), struct{}{}
	ss.startReviewing()
	return func() {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		delete(ss.streams, st)
		st.account.Close()
	}
}

func (ss *senders) addRequest(publisher string) (_ *credit.Account, remove func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	r := ss.requesters[publisher]
	if r == nil {
		r = &requester{Account: ss.pool.Open()}
		ss.requesters[publisher] = r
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
		time.AfterFunc(reviewInterval, ss.review)
	}
}

func (ss *senders) review() {
	ss.pool.Review()
	now, level, mapVersion := time.Now(), ss.pool.Level(), ss.reads.Newest().MapVersion
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for st := range ss.streams {
		st.review(now, level, mapVersion)
	}
	// An account outlasts its requests, so that its demand is not forgotten between them.
	for name, r := range ss.requesters {
		if r.requests == 0 && r.Held() == 0 && now.Sub(r.usedAt) > time.Second {
			r.Close()
			delete(ss.requesters, name)
		}
	}
	if ss.reviewing = false; len(ss.streams)+len(ss.requesters) > 0 {
		ss.startReviewing()
	}
}
