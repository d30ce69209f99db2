package client

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file sends a transaction as one pending write for each of its shards. The parts are routed
// and retried as any writes are. They share an id and their doubt, and end in one result (T9).

// A transaction is one call of Commit.
type transaction struct {
	whole  wire.Txn // without its id
	bare   wire.Txn // the same with all values withheld, so that each is hashed once for all parts
	weight int64    // of the writer's room
	// keys has one of each part, as it was first cut, and large those of the large parts.
	keys, large [][]byte
	passes      bool // by the spare lanes; it is settled before any part leaves

	mu sync.Mutex
	id wire.RequestID
	// left and inDoubt are as in a pending, for all the parts together (R6).
	left, inDoubt bool
	unfinished    int // parts
	attempts      int // the most of any part
	// over is set once a part has finished. The others are then not sent again: either the
	// outcome is known, or they would wait in vain for that one. Only the inquest may still need them.
	over, delivered bool
	failure         verdict // of a part that was given up
	failedKey       []byte  // of that part
	inquest         inquest
	movedAt         time.Duration
}

// A part is what a pending sends in place of its Write, whose Key is only for routing.
type part struct {
	wire.Txn
	of *transaction
	// away says that its attempt has left. One that ends before that tells nothing of its shard.
	away bool
}

func newTransaction(whole wire.Txn, inDoubt bool) *transaction {
	return &transaction{
		whole: whole, bare: whole.Bare(), id: whole.ID, left: whole.ID != wire.RequestID{}, inDoubt: inDoubt,
		failedKey: whole.Ops[0].Key, inquest: newInquest(&whole),
	}
}

// cut returns the part for a shard in which t has keys.
func (t *transaction) cut(r *routing.Route) *part {
	p := &part{Txn: t.bare.Part(r.Lo, r.Hi), of: t}
	copy(p.Own(), t.whole.In(r.Lo, r.Hi))
	return p
}

// commit admits a transaction, once there is room for all of it.
func (w *writer) commit(s *submission, t *transaction) {
	w.follow(s, 1)
	p := &pending{from: s, part: &part{Txn: t.whole, of: t}}
	p.Key, t.unfinished = t.whole.Ops[0].Key, 1
	parts := p.divide(nil, w.client.router.Table())
	for _, p := range parts {
		t.weight += int64(p.Size()) + pendingOverheadBytes
		if t.keys = append(t.keys, p.Key); p.part.IsLarge() {
			t.large = append(t.large, p.Key)
		}
	}
	t.weight = min(t.weight, w.client.options.MaxPendingBytes)
	if w.room.Acquire(s.ctx, t.weight) != nil {
		t.failure = verdict{reason: Canceled}
		s.deliver(0, t.result(t.failure))
		return
	}
	w.underWay.Add(int64(len(parts)))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unsent[obstacle{}] = append(w.unsent[obstacle{}], unsentTxn{parts: parts, since: remote.Now()})
	w.wakeToFlush()
}

// divide appends p, which is a part, as the parts for the shards that have its keys now.
func (p *pending) divide(parts []*pending, routes *routing.Table) []*pending {
	t := p.part.of
	if r := p.routeIn(routes); p.part.Serves(r.Lo, r.Hi) {
		return append(parts, p)
	}
	added := -1
	for next, end := int(p.part.Before), len(t.whole.Ops)-int(p.part.After); next < end; added++ {
		q := *p
		q.Key = t.whole.Ops[next].Key
		q.route = routes.Find(q.Key)
		q.part = t.cut(q.route)
		parts, next = append(parts, &q), len(t.whole.Ops)-int(q.part.After)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unfinished += added
	return parts
}

// fitParts returns writes with the parts among them divided by the map, or finished if they are no longer needed.
// One that would only wait in vain for a shard that is down waits here instead.
func (w *writer) fitParts(writes []*pending, routes *routing.Table) []*pending {
	if !slices.ContainsFunc(writes, (*pending).isPart) {
		return writes
	}
	var fitted, needless, idle []*pending
	for _, p := range writes {
		switch {
		case !p.isPart():
			fitted = append(fitted, p)
		case p.part.isNeedless():
			needless = append(needless, p)
		case p.last.reason == Conflict && p.part.of.hasShardDown(routes) && !w.abandoned(p) &&
			remote.Now() < p.deadline(w.client.options.WritePatience):
			idle = append(idle, p)
		default:
			fitted = p.divide(fitted, routes)
		}
	}
	w.underWay.Add(int64(len(fitted) + len(needless) + len(idle) - len(writes)))
	if len(idle) > 0 {
		w.retryLater(idle, maxDoublings)
	}
	w.finish(needless)
	return fitted
}

func (p *pending) isPart() bool { return p.part != nil }

// isLargeAt reports whether a large part of t goes to a node. Its small ones for that node then go with it,
// so that they come together, and wait on no stream of the small transactions.
func (t *transaction) isLargeAt(url string, routes *routing.Table) bool {
	return slices.ContainsFunc(t.large, func(key []byte) bool { return routes.Find(key).WriteURL == url })
}

func (t *transaction) hasShardDown(routes *routing.Table) bool {
	return slices.ContainsFunc(t.whole.Ops, func(op wire.Op) bool { return routes.Find(op.Key).Down(remote.Now()) })
}

func (t *transaction) wasRefused() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failure.outcome == Refused
}

func (p *part) isNeedless() bool {
	t := p.of
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.over && (t.delivered || !t.inquest.needs(&p.Txn))
}

// dropNeedless takes out the parts whose transactions have been refused elsewhere while they waited for credit.
// They would hold that for epochs, and keep out the parts that other nodes are waiting for.
func dropNeedless(departures []departure) (_ []departure, needless []*pending) {
	for i, d := range departures {
		if !d.writes[0].isPart() {
			continue
		}
		departures[i].writes = slices.DeleteFunc(d.writes, func(p *pending) bool {
			drop := p.part.of.wasRefused() && p.part.isNeedless()
			if drop {
				needless = append(needless, p)
			}
			return drop
		})
	}
	return slices.DeleteFunc(departures, func(d departure) bool { return len(d.writes) == 0 }), needless
}

// comparePlaces puts parts in the order in which their transactions were released.
func comparePlaces(a, b *pending) int { return cmp.Compare(a.place, b.place) }

// recordPart is what record does for a part alone.
func (p *pending) recordPart() {
	t, v := p.part.of, &p.last
	inDoubt := !p.decided() && v.outcome != Refused && v.reason != IDTooOld
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inDoubt = t.inDoubt || inDoubt
	p.inDoubt = t.inDoubt
	if p.part.away {
		t.inquest.heard(&p.part.Txn, p.last)
	}
	if p.part.away = false; p.last.fails() {
		t.inquest.failed(p.last.epoch)
	}
}

// lastMove notes when a part met a change of primary, unless that is zero, and returns when one last did.
// The others can only wait for its shard.
func (t *transaction) lastMove(at time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.movedAt = cmp.Or(at, t.movedAt)
	return t.movedAt
}

// leave gives p the id under which it is about to be signed. The first to leave may renew that.
func (p *part) leave(sealedEpoch uint64) {
	t := p.of
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.left && t.id.Epoch+maxIDEpochLag < sealedEpoch {
		t.id.Epoch = sealedEpoch
	}
	if !t.left {
		t.inquest.soonest = max(t.id.Epoch, sealedEpoch) + 1
	}
	p.ID, t.left, p.away = t.id, true, true
	t.inquest.sent(&p.Txn)
}

// finishPart takes the end of one part, and returns the room that this frees. The first part that
// is sealed speaks for the transaction, and so does the first failure once the inquest is closed.
// Otherwise the result must wait for every attempt, and the last part may stay under way to appeal them all.
func (w *writer) finishPart(p *pending) (weight int64, appealed bool) {
	t := p.part.of
	t.mu.Lock()
	t.over, t.inDoubt = true, t.inDoubt || p.inDoubt
	t.attempts = max(t.attempts, p.attempts)
	// A conflict is what the other shards see of any trouble at one.
	if p.last.fails() {
		t.inquest.failed(p.last.epoch) // It may come from an appeal.
	} else if p.last.reason != "" && cmp.Or(t.failure.reason, Conflict) == Conflict {
		t.failure, t.failedKey = p.last, p.Key
	}
	if t.unfinished == 1 && !t.delivered && !t.inquest.closed() && t.attempts > 0 && w.startAppeal(p, t.failedKey, t.failure.reason) {
		t.mu.Unlock()
		return 0, true
	}
	if t.unfinished--; t.unfinished == 0 {
		weight = t.weight
	}
	deliver, result := !t.delivered && (p.decided() && !p.last.fails() || t.inquest.closed() || t.unfinished == 0), t.result(p.last)
	t.delivered = t.delivered || deliver
	t.mu.Unlock()
	if deliver {
		p.from.deliver(0, result)
	}
	return weight, false
}

func (t *transaction) result(last verdict) Result {
	switch {
	case last.decides() && !last.fails():
	case t.inquest.closed():
		last = failureIn(t.inquest.first)
	default:
		last = t.failure
	}
	return last.result(t.id, t.attempts, t.inDoubt)
}
