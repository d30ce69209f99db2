package client

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
)

// This file holds a transaction back, whole, while its parts could not all be taken. A shard tries a part
// for only a few epochs, so parts that left long queues at different times would never meet. And while
// one of its shards is down, the other parts would only take the room of transactions that can commit.

const (
	// The parts that wait in a lane may be 1/partBacklogShare of its credit more than it has room for.
	partBacklogShare = 8
	// assumedCreditBytes stands for the credit of a node that has yet to name one.
	assumedCreditBytes = 256 << 10
)

// An unsentTxn is a transaction whose parts are in no lane yet.
type unsentTxn struct {
	parts []*pending
	since time.Duration
	held  time.Duration // by a shard that was down, which counts as one change of primary
}

// An unsentQueue is a heap with the oldest first. A transaction may wait behind one full lane after another,
// and would never leave if it went to the end each time.
type unsentQueue []unsentTxn

func (q unsentQueue) Len() int           { return len(q) }
func (q unsentQueue) Less(i, j int) bool { return q[i].since < q[j].since }
func (q unsentQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *unsentQueue) Push(t any)        { *q = append(*q, t.(unsentTxn)) }

func (q *unsentQueue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = unsentTxn{}, (*q)[:last]
	return t
}

// An obstacle is a shard that is down, or else a lane without room. The zero value is none.
type obstacle struct {
	shard *routing.History
	lane  string
}

func (l *lane) countPart(p *pending, sign int64) {
	if p.isPart() && !p.shed {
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
	if l.stream.narrowBytes > 0 {
		return window - l.stream.unansweredBytes - l.partBytes
	}
	return max(0, window-l.stream.unansweredBytes) + max(1, window/partBacklogShare) - l.partBytes
}

// A release is one look at the unsent transactions, with writer.mu held.
type release struct {
	*writer
	routes      *routing.Table
	at          time.Duration
	fresh       bool                          // roots are coming
	added       map[string]int64              // bytes, to each lane
	suspects    map[string][]*routing.History // of each full lane
	sent, ended []*pending
}

// releaseTxns routes the transactions that nothing holds up, and ends those that are to wait no longer.
// With sweep, some may have been abandoned.
func (w *writer) releaseTxns(routes *routing.Table, sweep bool) {
	r := release{writer: w, routes: routes, at: remote.Now(), fresh: w.statements.Date().Fresh, added: map[string]int64{}, suspects: map[string][]*routing.History{}}
	w.mu.Lock()
	r.look(sweep)
	if len(w.unsent) > 0 {
		w.wakeBy(r.at + minLinger)
	}
	w.mu.Unlock()
	if len(r.sent) > 0 {
		w.route(r.sent)
	}
	if len(r.ended) > 0 {
		go w.finish(r.ended)
	}
}

// look goes through the queues, first the one with the oldest transaction. New ones are under no obstacle, and come last.
func (r *release) look(sweep bool) {
	oldestFirst := func(a, b obstacle) int { return cmp.Compare(r.unsent[a][0].since, r.unsent[b][0].since) }
	fresh := r.unsent[obstacle{}]
	delete(r.unsent, obstacle{})
	for _, o := range slices.SortedFunc(maps.Keys(r.unsent), oldestFirst) {
		queue := r.unsent[o]
		if sweep {
			queue = slices.DeleteFunc(queue, r.endIfAbandoned)
			heap.Init(&queue)
		}
		for len(queue) > 0 && r.leaves(queue[0], o) {
			heap.Pop(&queue)
		}
		if r.unsent[o] = queue; len(queue) == 0 {
			delete(r.unsent, o)
		}
	}
	for _, t := range fresh {
		r.leaves(t, obstacle{})
	}
}

// leaves sends t, ends it or queues it behind another obstacle, unless it must stay behind that one.
func (r *release) leaves(t unsentTxn, behind obstacle) bool {
	if r.endIfAbandoned(t) {
		return true
	}
	options := &r.client.options
	if behind.shard != nil {
		t.held = min(r.at-t.since, options.WritePatience)
	}
	switch o := r.obstacleOf(t); {
	case !r.fresh && r.at-t.since > max(options.WritePatience, watchInterval):
		r.end(t, noRoot)
	case o == obstacle{}:
		r.released++
		for _, p := range t.parts {
			r.added[p.laneIn(r.routes)] += int64(p.Size())
			p.route.NoteTransaction(r.at)
			p.patience, p.place, r.sent = patience{startedAt: r.at, renewed: t.held}, r.released, append(r.sent, p)
		}
	case o.shard != nil && r.at-t.since > options.WritePatience:
		why := o.shard.LastCause()
		r.end(t, verdict{reason: Reason(why.Reason), detail: why.Detail})
	case o.shard == nil && options.MaxCreditWait > 0 && r.at-t.since > options.MaxCreditWait:
		r.end(t, noCredit)
	case o == behind:
		return false
	default:
		queue := r.unsent[o]
		heap.Push(&queue, t)
		r.unsent[o] = queue
	}
	return true
}

func (r *release) obstacleOf(t unsentTxn) obstacle {
	for _, p := range t.parts {
		if h := p.routeIn(r.routes).History; h.HoldsBack(r.at) {
			return obstacle{shard: h}
		}
	}
	r.chooseLanes(t)
	for _, p := range t.parts {
		if name := p.laneIn(r.routes); r.added[name] >= r.lanes[name].partRoom() {
			return obstacle{lane: name}
		}
	}
	return obstacle{}
}

func (r *release) endIfAbandoned(t unsentTxn) bool {
	abandoned := r.abandoned(t.parts[0])
	if abandoned {
		r.end(t, verdict{reason: Canceled})
	}
	return abandoned
}

func (r *release) end(t unsentTxn, v verdict) {
	for _, p := range t.parts {
		p.last, r.ended = v, append(r.ended, p)
	}
}
