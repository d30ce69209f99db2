package client

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file finds the epoch of a transaction's failed condition. Each shard records only its own failure, and two
// may do so in different epochs. The first of those counts, so that every call under one id names the same (T9).

// An inquest is what a call knows of the failures that shards have recorded.
type inquest struct {
	first   uint64 // the first epoch of those that it has heard of, or zero
	claimed uint64 // the same by the word of backups, which no root has borne out yet
	soonest uint64 // no shard can have recorded one before this epoch
	ops     []suspect
}

// A suspect is an operation whose shard may have recorded a failure.
type suspect struct {
	cleared bool // it has no condition, or its shard has told of its failure
	open    int  // attempts whose end is not known
}

func newInquest(whole *wire.Txn) inquest {
	q := inquest{soonest: whole.ID.Epoch + 1, ops: make([]suspect, len(whole.Ops))}
	for i := range q.ops {
		q.ops[i].cleared = whole.Ops[i].Condition == wire.Always
	}
	if whole.ID != (wire.RequestID{}) {
		q.sent(whole) // by an earlier call
	}
	return q
}

func (q *inquest) sent(part *wire.Txn) {
	for i := range part.Own() {
		q.ops[int(part.Before)+i].open++
	}
}

// heard takes the end of one attempt that was sent. A conflict speaks for the earlier ones too, since the shard has looked the id up.
func (q *inquest) heard(part *wire.Txn, v verdict) {
	for i := range part.Own() {
		switch op := &q.ops[int(part.Before)+i]; {
		case v.decides():
			op.cleared = true
		case v.outcome != Refused:
		case v.reason == Conflict:
			op.open = 0
		default:
			op.open = max(0, op.open-1)
		}
	}
}

// failed takes a failure whose epoch is known to be signed.
func (q *inquest) failed(epoch uint64) { q.first = earlier(q.first, epoch) }

// noneBefore reports whether no shard can have recorded a failure before that epoch, of which it has not told.
func (q *inquest) noneBefore(epoch uint64) bool {
	return epoch <= q.soonest || !slices.ContainsFunc(q.ops, suspect.unheard)
}

// closed reports whether the transaction has failed, and first is the epoch.
func (q *inquest) closed() bool { return q.first != 0 && q.noneBefore(q.first) }

// needs reports whether the transaction has failed, and the part's shard has yet to say whether it did so there first.
func (q *inquest) needs(part *wire.Txn) bool {
	return q.first > q.soonest && slices.ContainsFunc(q.ops[part.Before:][:len(part.Own())], suspect.unheard)
}

func (s suspect) unheard() bool { return !s.cleared && s.open > 0 }

// plead notes that some parts of p's transaction, if it has one, go to a backup. It returns what the verdict on each
// means for the whole. A failure is a mere refusal until it is known to be the first.
func (p *pending) plead(parts []wire.Txn) (judge func(i int, v verdict) verdict) {
	if !p.isPart() {
		return func(_ int, v verdict) verdict { return v }
	}
	t, q := p.part.of, &p.part.of.inquest
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range parts {
		q.sent(&parts[i])
	}
	return func(i int, v verdict) verdict {
		if i >= len(parts) || v.outcome != Refused {
			return v
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if q.heard(&parts[i], v); v.fails() {
			q.claimed, v = earlier(q.claimed, v.epoch), verdict{outcome: Refused}
		}
		if first := earlier(q.first, q.claimed); first != 0 && q.noneBefore(first) {
			return failureIn(first)
		}
		return v
	}
}

func failureIn(epoch uint64) verdict {
	return verdict{outcome: Refused, reason: ConditionFailed, epoch: epoch}
}

// earlier returns the earlier of two epochs, of which zero stands for none.
func earlier(a, b uint64) uint64 { return cmp.Or(min(a, b), a, b) }
