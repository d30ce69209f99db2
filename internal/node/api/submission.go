package api

import (
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
)

// gatherDelay is how long a result waits for others to share its frame. The node
// gives out all the results of a seal at once, so they are answered together.
const gatherDelay = 3 * time.Millisecond

var timedOut = wire.Result{Outcome: wire.Unknown, Reason: wire.TimedOut}

// A submission is the writes of one request or message, from when they take
// credit until their results are collected.
type submission struct {
	number  uint64 // on its stream
	account *pace.Account
	appeal  bool
	// proving says that the publisher wants proofs. inquiries then has one for each slot.
	proving   bool
	inquiries []httpwire.Inquired
	// ready is called when there are results to collect, and there were none.
	ready func(*submission)

	mu               sync.Mutex
	expiry           *time.Timer
	slots            []slot
	undecided, fresh int
}

type slot struct {
	result wire.Result
	bytes  int32 // of credit; zero once the write is decided
	fresh  bool  // decided and not yet collected
}

func sizeOf(batch *httpwire.Writes) (bytes int64) {
	for i := range batch.Len() {
		bytes += int64(batch.Size(i))
	}
	return bytes
}

func kindOf(batch *httpwire.Writes) pace.Kind {
	switch {
	case len(batch.Parts) == 0:
		return pace.Writes
	case batch.Parts[0].IsLarge():
		return pace.LargeParts
	}
	return pace.Parts
}

func defaultWait(batch *httpwire.Writes) time.Duration {
	if len(batch.Parts) > 0 {
		return httpwire.DefaultTxnWait
	}
	return httpwire.DefaultWait
}

// submit passes on the writes or parts to which there is no objection, and reuses the memory of
// batch. The caller has taken their credit. Each gets a result within patience, which
// returns its credit whether or not the publisher is still there.
func (s *Server) submit(sub *submission, p *publisher, batch *httpwire.Writes, patience time.Duration) {
	s.senders.took(sub.account)
	sub.slots, sub.undecided = make([]slot, batch.Len()), batch.Len()
	for i := range sub.slots {
		sub.slots[i].bytes = int32(batch.Size(i))
	}
	if sub.proving {
		sub.inquiries = inquiriesOf(batch)
	}
	sub.mu.Lock()
	sub.expiry = time.AfterFunc(patience, sub.expire)
	sub.mu.Unlock()
	to, partsTo := s.cfg.Writer.Submit, s.cfg.Writer.SubmitParts
	if sub.appeal {
		to, partsTo = s.cfg.Writer.Appeal, s.cfg.Writer.AppealParts
	}
	passOn(sub, batch.Writes, p.objection, to)
	passOn(sub, batch.Parts, p.objectionToPart, partsTo)
}

func passOn[W any](sub *submission, writes []W, objection func(*W) wire.Reason, to func([]W, func(int, wire.Result))) {
	allowed, indexes := writes[:0], make([]int32, 0, len(writes))
	for i := range writes {
		if reason := objection(&writes[i]); reason != wire.NoReason {
			sub.decide(i, wire.Result{Outcome: wire.Refused, Reason: reason})
		} else {
			allowed, indexes = append(allowed, writes[i]), append(indexes, int32(i))
		}
	}
	if len(allowed) > 0 {
		to(allowed, func(i int, r wire.Result) { sub.decide(int(indexes[i]), r) })
	}
}

// decide gives a write its result, unless it has one.
func (sub *submission) decide(i int, r wire.Result) {
	sub.mu.Lock()
	bytes := sub.slots[i].bytes
	if bytes == 0 {
		sub.mu.Unlock()
		return
	}
	sub.slots[i] = slot{result: r, fresh: true}
	sub.account.Return(int64(bytes))
	if sub.undecided--; sub.undecided == 0 {
		sub.expiry.Stop()
	}
	sub.fresh++
	first := sub.fresh == 1
	sub.mu.Unlock()
	if first {
		sub.ready(sub)
	}
}

func (sub *submission) expire() {
	for i := range sub.slots {
		sub.decide(i, timedOut)
	}
}

// collect adds to r the results that have come since the last call, and
// returns how many writes still have none.
func (sub *submission) collect(r *report) (undecided int) {
	sub.mu.Lock()
	defer sub.mu.Unlock()
	runs := r.runs
	for i, start := 0, len(runs); sub.fresh > 0; i++ {
		s := &sub.slots[i]
		if !s.fresh {
			continue
		}
		s.fresh, sub.fresh = false, sub.fresh-1
		if sub.proving && s.result.Epoch != 0 {
			r.decided, r.epoch = append(r.decided, sub.inquiries[i]), max(r.epoch, s.result.Epoch)
		}
		if last := len(runs) - 1; last >= start && runs[last].Result == s.result && int(runs[last].First+runs[last].Count) == i {
			runs[last].Count++
		} else {
			runs = append(runs, httpwire.Run{Message: sub.number, First: uint32(i), Count: 1, Result: s.result})
		}
	}
	r.runs = runs
	return sub.undecided
}
