package client

import (
	"slices"
	"time"
)

// This file keeps a transaction's parts together when nodes are busy. A shard tries a part for only a few
// epochs, so parts that left long queues at different times would never meet. A transaction therefore
// waits whole, until each of its nodes has few parts waiting for credit.

const (
	// The parts that wait in a lane may be 1/partBacklogShare of its credit more than it has room for.
	partBacklogShare = 8
	// assumedCreditBytes stands for the credit of a node that has yet to name one.
	assumedCreditBytes = 256 << 10
	// A transaction may pass up to maxPassed that wait for other nodes.
	maxPassed = 4096
)

// An unsentTxn is a transaction whose parts are in no lane yet.
type unsentTxn struct {
	parts []*pending
	since time.Duration
}

func (l *lane) countPart(p *pending, sign int64) {
	if p.isPart() {
		l.partBytes += sign * int64(p.Size())
	}
}

// partRoom returns how many more bytes of parts may wait in l, which may be nil.
func (l *lane) partRoom() int64 {
	switch {
	case l == nil:
		return assumedCreditBytes
	case l.stream == nil || !l.stream.open():
		return assumedCreditBytes - l.partBytes
	}
	window := l.stream.window()
	return max(0, window-l.stream.unansweredBytes) + max(1, window/partBacklogShare) - l.partBytes
}

// releaseTxns routes the transactions for which there is room, and ends those that are to wait no longer.
// With sweep, some may have been abandoned.
func (w *writer) releaseTxns(routes *table, sweep bool) {
	var released, ended []*pending
	added, passed, at := map[string]int64{}, 0, now()
	lacksRoom := func(p *pending) bool { url := p.target(routes); return added[url] >= w.lanes[url].partRoom() }
	end := func(parts []*pending, v verdict) {
		for _, p := range parts {
			p.last, ended = v, append(ended, p)
		}
	}
	w.mu.Lock()
	w.unsent = slices.DeleteFunc(w.unsent, func(t unsentTxn) bool {
		switch limit := w.client.options.MaxCreditWait; {
		case passed >= maxPassed && !sweep:
			return false
		case w.abandoned(t.parts[0]):
			end(t.parts, verdict{reason: Canceled})
		case !slices.ContainsFunc(t.parts, lacksRoom):
			for _, p := range t.parts {
				added[p.target(routes)] += int64(p.Size())
				p.startedAt, released = at, append(released, p)
			}
		case limit > 0 && at-t.since > limit:
			end(t.parts, noCredit)
		default:
			passed++
			return false
		}
		return true
	})
	if len(w.unsent) > 0 {
		w.wakeBy(at + minLinger)
	}
	w.mu.Unlock()
	if len(released) > 0 {
		w.route(released)
	}
	if len(ended) > 0 {
		go w.finish(ended)
	}
}
