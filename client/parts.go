package client

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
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
	// These are as in a pending, for all the parts together.
	left, inDoubt bool
	term          term
	fingerprint   wire.Fingerprint // under id
	verdicts      []verify.Verdict // what is proven, for each operation
	// stalled is one more than the index of an operation whose last attempt was hopeless, or zero. The other parts then keep the deadline too.
	stalled int
	// rounds, once there has been a conflict, has for each operation the round of its next or present attempt, if that follows one.
	rounds     []int
	unfinished int // parts
	heard      int // parts whose first attempt has ended
	overloaded int // parts whose last attempt was refused for load
	attempts   int // the most of any part
	// over is set once a part has finished. The others are then not sent again: either the outcome is
	// known, or they would wait in vain for that one. Only an appeal moves the deadline from then on.
	over, delivered bool
	speaker         *pending // the part that is pursued for the whole, if any
	failure         verdict  // of a part that was given up
	failedKey       []byte   // of that part
	movedAt         time.Duration
}

// A part is what a pending sends in place of its Write, whose Key is only for routing.
type part struct {
	wire.Txn
	of *transaction
	// kept says that its attempt did not get a later deadline.
	kept bool
	// overloaded says that its last attempt was refused for load.
	overloaded bool
}

func newTransaction(whole wire.Txn, id wire.RequestID, term term) *transaction {
	t := &transaction{
		whole: whole, bare: whole.Bare(), term: term, left: term.given, inDoubt: term.live,
		failedKey: whole.Ops[0].Key, verdicts: make([]verify.Verdict, len(whole.Ops)),
	}
	t.name(id)
	return t
}

func (t *transaction) name(id wire.RequestID) {
	named := t.bare
	named.ID = id
	t.id, t.fingerprint = id, named.Fingerprint()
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
		s.deliver(0, t.result(""))
		return
	}
	if w.underWay.Add(int64(len(parts))); t.term.foreign {
		for _, p := range parts {
			p.last = foreignID
		}
		w.finish(parts)
		return
	}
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
// One that would only wait in vain, for a shard that is down or for a part that is out of step, waits here instead.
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
		case p.last.reason == Conflict && (p.part.isAhead() || p.part.of.hasShardDown(routes)) && !w.abandoned(p) &&
			remote.Now() < p.giveUpAt(w.client.options.WritePatience):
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
	return t.over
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

// comparePlaces puts parts in the order in which their transactions were released, and those that are shed last.
func comparePlaces(a, b *pending) int {
	switch {
	case a.shed == b.shed:
		return cmp.Compare(a.place, b.place)
	case a.shed:
		return 1
	}
	return -1
}

// recordPart is what record does for a part alone. It reports whether the attempt expired only because it kept a deadline that can now move.
func (p *pending) recordPart() (revived bool) {
	t, v := p.part.of, &p.last
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.attempts == 1 {
		t.heard++
	}
	if overloaded := v.reason == Overloaded; overloaded && !p.part.overloaded {
		t.overloaded, p.part.overloaded = t.overloaded+1, true
	} else if !overloaded && p.part.overloaded {
		t.overloaded, p.part.overloaded = t.overloaded-1, false
	}
	p.shed = p.part.overloaded && t.overloaded >= t.unfinished
	if v.reason.isHopeless() {
		t.stalled = int(p.part.Before) + 1
	} else if first := int(p.part.Before); first < t.stalled && t.stalled <= first+len(p.part.Own()) {
		t.stalled = 0
	}
	if v.reason == Expired && t.stalled != 0 {
		*v = verdict{outcome: Refused, reason: Conflict} // It waits for the other shard.
	}
	p.part.countRound(v.reason == Conflict)
	revived = v.reason == Expired && p.part.kept
	t.inDoubt = t.inDoubt || !p.decided() && v.outcome != Refused && v.reason != IDTooOld
	p.inDoubt = p.inDoubt || t.inDoubt
	return revived
}

// countRound follows each attempt, with the transaction's lock held. A first conflict joins the newest round, and a further one begins the next.
func (p *part) countRound(conflicted bool) {
	t, round := p.of, 0
	if conflicted && t.rounds == nil {
		t.rounds = make([]int, len(t.whole.Ops))
	}
	if len(t.rounds) == 0 {
		return
	}
	own := t.rounds[p.Before : len(t.rounds)-int(p.After)]
	if conflicted {
		round = max(own[0]+1, slices.Max(t.rounds))
	}
	for i := range own {
		own[i] = round
	}
}

// isAhead reports whether another part is still in an earlier round. A shard holds a part for only a few epochs,
// so parts that were each sent again by themselves could miss each other for ever.
func (p *part) isAhead() bool {
	t := p.of
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.rounds, func(round int) bool { return 0 < round && round < t.rounds[p.Before] })
}

// lastMove notes when a part met a change of primary, unless that is zero, and returns when one last did.
// The others can only wait for its shard.
func (t *transaction) lastMove(at time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.movedAt = cmp.Or(at, t.movedAt)
	return t.movedAt
}

// leave is pending.leave for a part. The first to leave may renew the id.
// A conflict may come of a shard whose silence has not been noticed yet, and then earns no later deadline.
func (p *part) leave(date outcomes.Date, slow, conflicted bool) uint64 {
	t := p.of
	t.mu.Lock()
	defer t.mu.Unlock()
	if id := t.id; !t.left && id.Epoch+maxIDEpochLag < date.Epoch {
		id.Epoch = date.Epoch
		t.name(id)
	}
	p.ID, t.left, p.kept = t.id, true, t.stalled != 0 || t.over || conflicted && t.heard < t.unfinished
	return t.term.leave(t.id, date, p.kept, slow && !t.over)
}

// finishPart takes the end of one part, and returns the room that this frees. A proof from any shard can speak for the
// transaction. Failing that, one part stays under way and is pursued for it: the first whose condition fails, or else the last.
func (w *writer) finishPart(p *pending) (weight int64, pursued bool) {
	t := p.part.of
	t.mu.Lock()
	t.over, t.attempts = true, max(t.attempts, p.attempts)
	// A conflict or an expiry is what the other shards see of any trouble at one.
	if !p.decided() && p.last.reason != "" && (t.failure.reason == "" || t.failure.reason == Conflict || t.failure.reason == Expired) {
		t.failure, t.failedKey = p.last, p.Key
	}
	final := t.verdict().Final()
	if t.speaker == nil && (t.unfinished == 1 || p.decided()) {
		t.speaker, p.attempts, p.inDoubt = p, t.attempts, p.inDoubt || t.inDoubt
	}
	speaks, key, why := t.speaker == p, t.failedKey, t.failure.reason
	t.mu.Unlock()
	if speaks && !final && w.pursue(p, key, why) {
		return 0, true
	}
	t.mu.Lock()
	if t.unfinished--; t.unfinished == 0 {
		weight = t.weight
	}
	deliver, result := !t.delivered && (final || speaks), t.result(p.doubt)
	t.delivered = t.delivered || deliver
	t.mu.Unlock()
	if deliver {
		p.from.deliver(0, result)
	}
	return weight, false
}
