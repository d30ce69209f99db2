package api

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// Telling a crowd of each change would take the time that its writes need, and so lower its levels further.
// A stream hears of under heavyBytes only once in streamGap for each stream that there is (journal/crowd-reads.md).
const heavyBytes, streamGap = 32 << 10, 500 * time.Microsecond

// A seal's answers to a crowd would take all cores for a while, and bring all its requests for the root at once. So each stream beyond
// fewStreams spreads them over answerGap more, up to mostSpread. A publisher has the same place on all nodes (journal/peak.md).
const (
	fewStreams  = 64
	answerGap   = 400 * time.Microsecond
	mostSpread  = 400 * time.Millisecond
	leastSpread = 100 * time.Millisecond // is allowed beyond the node's leeway, since few writes are both oldest and last
	spreadStep  = 2 * time.Millisecond   // so that several streams share a wake-up
)

// A new map is told after mapDelay, unless the results of its seal have told it by then.
const mapDelay = 4 * gatherDelay

// senders are those who may be sending writes now. While there are any, it has their credit
// reviewed, and tells the streams among them of news.
type senders struct {
	credit *pace.Credit
	reads  *reads.Service
	began  time.Time

	mu        sync.Mutex
	streams   map[*stream]struct{}
	reviewer  *time.Timer
	reviewing bool         // reviewer is set, or its review is about to run
	calm      atomic.Bool  // no sender is near its limit
	spread    atomic.Int64 // the time over which a seal is answered
}

func newSenders(cfg Config) *senders {
	ss := &senders{reads: cfg.Reads, began: time.Now(), streams: map[*stream]struct{}{}}
	if cfg.Writer != nil {
		ss.credit = cfg.Writer.Credit()
	}
	ss.reviewer = time.AfterFunc(time.Hour, ss.review)
	ss.reviewer.Stop()
	cfg.Reads.OnNewMap(func() { ss.hasten(mapDelay) })
	return ss
}

func (ss *senders) addStream(st *stream, publisher string) (remove func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	st.account, ss.streams[st] = ss.credit.Open(publisher), struct{}{}
	name := sha256.Sum256([]byte(publisher))
	st.place = float64(name[0]) / 256
	ss.countStreams()
	ss.startReviewing()
	return func() {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		delete(ss.streams, st)
		ss.countStreams()
		st.account.Close()
	}
}

// countStreams is called with mu held.
func (ss *senders) countStreams() {
	ss.spread.Store(int64(min(time.Duration(max(0, len(ss.streams)-fewStreams))*answerGap, mostSpread)))
}

func (ss *senders) addRequest(publisher string, kind pace.Kind) (_ *pace.Account, remove func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.startReviewing()
	return ss.credit.Share(publisher, kind)
}

// startReviewing is called with mu held. The reviews end with the last sender.
func (ss *senders) startReviewing() {
	if !ss.reviewing {
		ss.reviewing = true
		ss.reviewer.Reset(pace.ReviewInterval)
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

// took is called when a sender has taken credit.
func (ss *senders) took(account *pace.Account) {
	if ss.calm.Load() && account.Pressed() && ss.calm.Swap(false) {
		ss.hasten(0)
	}
}

func (ss *senders) review() {
	now, mapVersion := time.Now(), ss.reads.Newest().OwnMapVersion
	ss.mu.Lock()
	defer ss.mu.Unlock()
	again := ss.credit.Review(now.Sub(ss.began))
	gap := max(0, min(time.Duration(len(ss.streams))*streamGap, pace.CalmInterval)-pace.ReviewInterval)
	if ss.calm.Store(again == pace.CalmInterval); again == pace.ReviewInterval && ss.credit.MostHeld() < heavyBytes {
		again += gap
	}
	for st := range ss.streams {
		st.review(now.Add(again-pace.ReviewInterval), gap, mapVersion) // Its silence may last until the next review.
	}
	if ss.reviewing = again > 0; ss.reviewing {
		ss.reviewer.Reset(again)
	}
}
