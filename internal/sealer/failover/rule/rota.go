package rule

import "time"

// This file paces the changes of primaries that have had excuses (R21). In a backlog that may be all of them, and
// no change helps. So their shards go one at a time, and by turns, since a censor's may be any of them.

// The turns are so far apart that they use at most one part in rotaPart of the budget. The rest is left for faults.
const rotaPart = 2

// A rota gives turns to the shards that ask, in the order of their numbers and round again.
type rota struct {
	// last has had the last turn. next is the first after it that has asked since, which it last did at askedAt.
	last, next     uint32
	askedAt, dueAt time.Duration
}

// hasTurn takes the request of a shard that could be moved now. It keeps its place only while it goes on asking.
func (r *Rule) hasTurn(shard uint32, now time.Duration) bool {
	t, hearing := &r.rota, r.batchLife/4 // Every shard that waits asks within that time.
	if now-t.askedAt > hearing {
		t.next, t.dueAt = shard, max(t.dueAt, now+hearing)
	} else if shard-t.last-1 < t.next-t.last-1 { // These wrap around.
		t.next = shard
	}
	if shard != t.next {
		return false
	}
	t.askedAt = now
	return now >= t.dueAt
}

// endTurn follows the change of the shard whose turn it was.
func (r *Rule) endTurn(now time.Duration) {
	r.rota.last, r.rota.dueAt = r.rota.next, now+rotaPart*r.budget.span/time.Duration(r.budget.size())
}
