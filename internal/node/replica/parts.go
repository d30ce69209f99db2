package replica

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is what a primary does with the parts of transactions (T2, T9).
//
// A part in a batch may be taken in the epoch after that batch's judged epoch, and never later. Until
// the primary has heard of that epoch it answers none. Then it answers those that are decided, and the
// others are admitted again as if they had just come.

// partEpochs is for how many epochs a part is tried, from its first batch on, unless it is still favoured then.
const partEpochs = 4

var conflict = wire.Result{Outcome: wire.Refused, Reason: wire.Conflict}

// GivenUp is the answer to a part that is tried no longer. The senders of plain writes know no conflicts (H1).
func GivenUp(part *wire.Txn) wire.Result {
	if part.IsWrite {
		return wire.Result{Outcome: wire.Refused, Reason: wire.Overloaded}
	}
	return conflict
}

// A Part is one attempt at a part of a transaction, from its arrival until its answer.
type Part struct {
	Txn    *wire.Txn // valid, and hashed
	Ticket Ticket
	// PassedBy, unless zero, is the member that has passed it on as an appeal (R22). It then goes in every batch with parts.
	PassedBy wire.Peer
	// LastEpoch is the last that may take it. That member sets it, and otherwise it is zero until the part has been in a batch.
	LastEpoch uint64

	first bool  // it is that member's turn
	seen  bool  // it was waiting when a batch took parts
	rank  uint8 // of the favour that the seal of that batch gave it (T5)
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

func (p *Part) load() Load { return Load{WorkOf(p.Txn), p.Txn.Size()} }

// partQueue has a primary's parts.
type partQueue struct {
	waiting []*Part
	writes  int                        // among those
	pending map[wire.Fingerprint]place // those in the chain that are waited for
	// backlog is the load of the first kind, and ordered that of the second.
	backlog, ordered Load
}

func (q *partQueue) add(p *Part) {
	q.waiting, q.backlog = append(q.waiting, p), q.backlog.Plus(1, p.load())
	if p.Txn.IsWrite {
		q.writes++
	}
}

func (q *partQueue) takeAll() (all []*Part) {
	all, q.waiting, q.backlog, q.writes = q.waiting, nil, Load{}, 0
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

// Backlog measures the parts that wait for a batch.
func (r *Replica) Backlog() Load { return r.parts.backlog }

// Unanswered measures those, and the parts that wait for a seal.
func (r *Replica) Unanswered() Load { return r.parts.backlog.Plus(1, r.parts.ordered) }

// AdmitPart queues a part that serves the shard's range.
func (r *Replica) AdmitPart(p *Part) {
	if p.LastEpoch != 0 && r.epoch >= p.LastEpoch {
		r.host.Decide(p.Ticket, GivenUp(p.Txn))
		return
	}
	if idEpoch := p.Txn.ID.Epoch; idEpoch < r.ids.from && idEpoch >= r.host.OldestID(r.epoch) {
		r.wantIDs(idEpoch) // In the main round, that would cost the part its epoch.
	}
	r.parts.add(p)
}

// expireParts refuses the waiting parts that have had their epochs.
func (r *Replica) expireParts() {
	for _, p := range r.parts.takeAll() {
		r.AdmitPart(p)
	}
}

// Offering reports whether the next seal may take parts of the head. No batch follows it until then (T4).
func (r *Replica) Offering() bool {
	head := r.Head()
	return head != nil && len(head.Body.Parts()) > 0 && head.Body.Judged >= r.epoch
}

// closeParts moves the waiting parts into b, or as many as make so much work.
func (r *Replica) closeParts(b *Batch, requests *wire.Requests, proofs *wire.ProofMeter, work int) (size int) {
	q, oldest := &r.parts, r.host.OldestID(r.epoch)
	if q.pending == nil {
		q.pending = map[wire.Fingerprint]place{}
	}
	waiting := q.takeAll()
	for _, p := range waiting {
		if p.PassedBy != 0 {
			p.seen, p.first = true, r.GoesFirst(p.PassedBy, r.epoch)
		}
	}
	slices.SortStableFunc(waiting, comparePriority)
	waiting = slices.DeleteFunc(waiting, func(p *Part) bool {
		if p.seen = true; q.joins(p) {
			return true
		}
		verdict := r.screen(p.Txn.Fingerprint(), p.Txn.ID.Epoch, oldest, &p.Txn.Proof, p.Ticket)
		if verdict == heldBack {
			q.add(p)
		}
		return verdict != accepted
	})
	chosen := choose(waiting, work)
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
			size += p.Txn.Size()
			proofs.Add(&p.Txn.Proof)
		}
	}
	requests.Kept = r.host.Histories().KeptFor(requests.Parts, r.epoch)
	requests.Provisional = len(requests.Parts) > 0 && release.InUse() >= release.Five
	return size
}

// A share is how much of a batch's room for parts some of them take.
type share struct {
	Load
	parts int
}

func (s share) plus(p *Part) share { return share{s.Plus(1, p.load()), s.parts + 1} }

// of returns the share of whichever limit is nearest, if the parts may make so much work.
func (s share) of(work int) float64 {
	return max(float64(s.Work)/float64(work), float64(s.Bytes)/MaxBatchBytes, float64(s.parts)/wire.MaxParts)
}

// choose says which parts go in a batch. Each publisher gets an equal share, for the first of its own, and
// another for its large ones. Otherwise those that wait in vain for a dead shard would keep all others out.
func choose(parts []*Part, work int) (chosen []bool) {
	ahead, order := make([]float64, len(parts)), make([]int, len(parts))
	small, large := map[string]*share{}, map[string]*share{} // by certificate
	for i, p := range parts {
		certificate, shares := p.Txn.Proof.Group.Signer.Certificate, small
		if p.Txn.IsLarge() {
			shares = large
		}
		own := shares[string(certificate)]
		if own == nil {
			own = new(share)
			shares[string(certificate)] = own
		}
		order[i], ahead[i] = i, own.of(work)
		*own = own.plus(p)
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(ahead[i], ahead[j]) })
	chosen = make([]bool, len(parts))
	for all := (share{}); len(order) > 0 && all.of(work) < 1; order = order[1:] {
		chosen[order[0]], all = true, all.plus(parts[order[0]])
	}
	return chosen
}

// comparePriority puts parts in the same order on all primaries, so that transactions which meet in several
// shards cannot go on blocking each other (T2). Only new parts keep their order of arrival, after the rest.
// The last to come may have missed another shard's round, and would take down all the offers that need them.
func comparePriority(a, b *Part) int {
	switch {
	case !a.seen && !b.seen:
		return 0
	case !a.seen:
		return 1
	case !b.seen:
		return -1
	case a.rank == b.rank && a.first && !b.first:
		return -1
	case a.rank == b.rank && b.first && !a.first:
		return 1
	}
	if c := cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.Txn.ID.Epoch, b.Txn.ID.Epoch)); c != 0 {
		return c
	}
	return wire.CompareFingerprints(a.Txn.Fingerprint(), b.Txn.Fingerprint())
}

// Lapse readmits the parts of batches that have missed their epoch. Such a batch may still be
// sealed, so the parts that failed their conditions in it go on waiting for that.
func (r *Replica) Lapse() {
	if len(r.parts.pending) == 0 || !r.linked {
		return
	}
	for _, b := range r.After(r.state.Cut.Seq) {
		if b.Body.Judged < r.epoch && b.computed() {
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
	if s := &r.state; s.CutEpoch == cut.epoch && b.Body.Judged+1 == cut.epoch {
		favoured, doomed = s.Favoured, s.Doomed
	}
	r.answerParts(b, func(w partWaiter) bool {
		if result, ok := cut.find(w.Txn.Fingerprint()); ok {
			r.host.Decide(w.Ticket, result)
		} else if doomed.Has(w.index) {
			// Its condition has failed in another shard, and here it would only block its keys.
			r.host.Decide(w.Ticket, GivenUp(w.Txn))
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
	p.LastEpoch = cmp.Or(p.LastEpoch, b.Body.Judged+partEpochs)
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
