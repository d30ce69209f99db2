package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is what a primary does with the parts of transactions (T2, T9).
//
// A part in a batch may be taken in that batch's OfferEpoch, and in no other. Until
// the primary has heard of that epoch it answers none. Then it answers those that are decided, and the
// others are admitted again as if they had just come.

// partEpochs is for how many epochs a part is tried, from its first batch on, unless it is still favoured then.
// A slow shard offers it twice in any case, since its partners may have got theirs just too late for the first time.
const partEpochs = 4

// HeldUntil returns an epoch up to which a primary that has been sent a part is still trying it.
func HeldUntil(id wire.RequestID) uint64 { return id.Epoch + partEpochs }

// GivenUp is the answer to a part that is tried no longer.
var GivenUp = wire.Result{Outcome: wire.Refused, Reason: wire.Conflict}

// A Part is one attempt at a part of a transaction, from its arrival until its answer.
type Part struct {
	Txn    *wire.Txn // valid, and hashed
	Ticket Ticket
	// PassedBy, unless zero, is the member that has passed it on as an appeal (R22). It then goes in every batch with parts.
	PassedBy wire.Peer
	// It goes only into batches that are judged before LastEpoch. That member sets it, and otherwise it is zero until the part has been in a batch.
	LastEpoch uint64

	cameAt time.Duration
	first  bool  // it is that member's turn
	seen   bool  // it was waiting when a batch took parts
	rank   uint8 // of the favour that the seal of that batch gave it (T5)
	turn   Turn
	// satOut says that its turn has kept it from the last batch.
	satOut   bool
	measured Load // zero until it is first needed
}

// A partWaiter awaits the outcome of the part at index in a batch.
type partWaiter struct {
	index int
	*Part
}

// A Load measures some parts.
type Load struct {
	Work  int // by WorkOf
	Bytes int
}

// Plus returns l with sign times o added.
func (l Load) Plus(sign int, o Load) Load { return Load{l.Work + sign*o.Work, l.Bytes + sign*o.Bytes} }

func (p *Part) load() Load {
	if p.measured.Bytes == 0 {
		p.measured = Load{WorkOf(p.Txn), p.Txn.Size()}
	}
	return p.measured
}

// partQueue has a primary's parts.
type partQueue struct {
	waiting []*Part
	pending map[wire.Fingerprint]place // those in the chain that are waited for
	// backlog is the load of the first kind, and ordered that of the second.
	backlog, ordered Load
	turns            Turns
	freeWork         int // of the backlog
	stride           uint64
	cutoff           time.Duration
}

func (q *partQueue) add(p *Part) {
	q.waiting, q.backlog = append(q.waiting, p), q.backlog.Plus(1, p.load())
	if p.turn = q.turns.Of[p.Txn.Fingerprint()]; p.turn == Free {
		q.freeWork += p.load().Work
	}
}

func (q *partQueue) takeAll() (all []*Part) {
	all, q.waiting, q.backlog, q.freeWork = q.waiting, nil, Load{}, 0
	return all
}

// joins has p wait for the outcome of its transaction's part in the chain, and reports whether there is one.
func (q *partQueue) joins(p *Part) bool {
	at, ok := q.pending[p.Txn.Fingerprint()]
	if ok {
		at.batch.partWaiters = append(at.batch.partWaiters, partWaiter{at.index, p})
		q.ordered = q.ordered.Plus(1, p.load())
	}
	return ok
}

// SetRound has the next offers be for the next epoch that is a multiple of stride, and leave out the new parts that came after cutoff, unless that is zero (T10).
func (r *Replica) SetRound(stride uint64, cutoff time.Duration) {
	r.parts.stride, r.parts.cutoff = stride, cutoff
}

// misses reports whether p is new, and has come too late for a round. Its partners have then most likely missed theirs.
func (p *Part) misses(cutoff time.Duration) bool {
	return 0 < cutoff && cutoff < p.cameAt && !p.seen && p.turn == Free && p.PassedBy == 0
}

// Backlog measures the parts that wait for a batch.
func (r *Replica) Backlog() Load { return r.parts.backlog }

// Unanswered measures those, and the parts that wait for a seal.
func (r *Replica) Unanswered() Load { return r.parts.backlog.Plus(1, r.parts.ordered) }

// AdmitPart queues a part that serves the shard's range.
func (r *Replica) AdmitPart(p *Part) {
	// A transaction that is whole and has had no room, or has just become whole, starts its epochs anew at all its shards.
	if turn := r.parts.turns.Of[p.Txn.Fingerprint()]; p.PassedBy == 0 && (turn == Queued || turn == Called && p.satOut) {
		p.LastEpoch = 0
	}
	if p.LastEpoch != 0 && r.epoch >= p.LastEpoch {
		r.host.Decide(p.Ticket, GivenUp)
		return
	}
	if idEpoch := p.Txn.ID.Epoch; idEpoch < r.ids.from && idEpoch >= r.host.OldestID(r.epoch) {
		r.wantIDs(idEpoch) // In the round, that would cost the part its epoch.
	}
	if p.cameAt == 0 {
		p.cameAt = r.host.Now()
	}
	r.parts.add(p)
}

// expireParts refuses the waiting parts that have had their epochs.
func (r *Replica) expireParts() {
	for _, p := range r.parts.takeAll() {
		r.AdmitPart(p)
	}
}

// Offering reports whether a coming seal may take parts of the head. No batch follows it until then (T4).
func (r *Replica) Offering() bool {
	head := r.Head()
	return head != nil && len(head.Body.Parts()) > 0 && head.Body.OfferEpoch() > r.epoch
}

// closeParts moves the waiting parts into b, or as many as make so much work.
func (r *Replica) closeParts(b *Batch, requests *wire.Requests, proofs *wire.ProofMeter, work int) (size int) {
	q, oldest := &r.parts, r.host.OldestID(r.epoch)
	if q.pending == nil {
		q.pending = make(map[wire.Fingerprint]place, min(len(q.waiting), wire.MaxParts))
	}
	waiting := q.takeAll()
	for _, p := range waiting {
		if p.seen = p.seen || p.turn != Free; p.PassedBy != 0 {
			p.seen, p.first = true, r.GoesFirst(p.PassedBy, r.epoch)
		}
	}
	slices.SortStableFunc(waiting, comparePriority)
	waiting = slices.DeleteFunc(waiting, func(p *Part) bool {
		if p.misses(q.cutoff) {
			q.add(p)
			return true
		} else if p.seen = true; q.joins(p) {
			return true
		}
		verdict := r.screen(p.Txn.Fingerprint(), p.Txn.ID.Epoch, oldest, &p.Txn.Proof, p.Ticket)
		if verdict == accepted && r.sitsOut(p) {
			verdict, p.rank, p.satOut = heldBack, 0, true
		}
		if verdict == heldBack {
			q.add(p)
		}
		return verdict != accepted
	})
	chosen, most := choose(waiting, work), min(len(waiting), wire.MaxParts)
	requests.Parts, b.partWaiters = slices.Grow(requests.Parts, most), slices.Grow(b.partWaiters, most)
	for i, p := range waiting {
		switch {
		case q.joins(p):
		case !chosen[i] && p.PassedBy == 0 || len(requests.Parts) >= wire.MaxParts || size >= 2*MaxBatchBytes || proofs.Bytes >= 2*maxProofBytes:
			p.rank = 0 // Its favour ends with this epoch.
			q.add(p)
		default:
			q.pending[p.Txn.Fingerprint()] = place{b, len(requests.Parts)}
			q.joins(p)
			requests.Parts, requests.CutSeq = append(requests.Parts, *p.Txn), r.base.Seq
			if size += p.load().Bytes; p.rank > 0 {
				requests.Favoured = uint16(len(requests.Parts))
			}
			proofs.Add(&p.Txn.Proof)
		}
	}
	if requests.Provisional = len(requests.Parts) > 0; !requests.Provisional {
		requests.Parts = nil
	}
	return size
}

// Lapse readmits the parts of batches that have missed their epoch. Such a batch may still be
// sealed, so the parts that failed their conditions in it go on waiting for that.
func (r *Replica) Lapse() {
	if len(r.parts.pending) == 0 || !r.linked {
		return
	}
	for _, b := range r.After(r.state.Cut.Seq) {
		if b.Body.OfferEpoch() <= r.epoch && b.computed() {
			r.answerParts(b, func(w partWaiter) (done bool) {
				if b.Met[w.index] {
					r.retry(w.Part, b, 0)
				}
				return b.Met[w.index]
			})
		}
	}
}

// decideParts answers the parts of one of a sealed cut's batches, or has them tried again.
func (r *Replica) decideParts(b *Batch, cut *cutIDs) {
	var favoured wire.Ranks
	var doomed wire.Bitmap
	if s := &r.state; s.CutEpoch == cut.epoch && b.Body.OfferEpoch() == cut.epoch {
		favoured, doomed = s.Favoured, s.Doomed
	}
	r.answerParts(b, func(w partWaiter) bool {
		if result, ok := cut.find(w.Txn.Fingerprint()); ok {
			r.host.Decide(w.Ticket, result)
		} else if doomed.Has(w.index) {
			// Its condition has failed in another shard, and here it would only block its keys.
			r.host.Decide(w.Ticket, GivenUp)
		} else {
			r.retry(w.Part, b, favoured.Of(w.index))
		}
		return true
	})
}

// releaseParts is release for the parts of b.
func (r *Replica) releaseParts(b *Batch, dead bool) {
	r.answerParts(b, func(w partWaiter) bool {
		if dead {
			r.retry(w.Part, b, 0)
		} else {
			r.host.Decide(w.Ticket, mayBeSealed)
		}
		return true
	})
}

func (r *Replica) retry(p *Part, b *Batch, rank uint8) {
	p.LastEpoch, p.satOut = cmp.Or(p.LastEpoch, b.Body.Judged+max(partEpochs, 2*r.parts.stride)), false
	if p.rank = rank; rank > 0 && p.PassedBy == 0 {
		// Giving it up here would drop all that come after it in its other shards.
		p.LastEpoch = max(p.LastEpoch, r.epoch+1)
	}
	r.host.ReadmitPart(p)
}

// answerParts calls f for each part of b that is waited for, and forgets those that f is done with.
func (r *Replica) answerParts(b *Batch, f func(partWaiter) (done bool)) {
	b.partWaiters = slices.DeleteFunc(b.partWaiters, func(w partWaiter) bool {
		done := f(w)
		if done {
			delete(r.parts.pending, w.Txn.Fingerprint())
			r.parts.ordered = r.parts.ordered.Plus(-1, w.load())
		}
		return done
	})
	if len(r.parts.pending) == 0 {
		r.parts.pending = nil
	}
}
