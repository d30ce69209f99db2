package replica

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file deals with the dated batches that miss their date (H7).
//
//	cut ── plain ── dated 8 ── dated 8 ── rollback ── plain ── dated 9
//	         ^                               │
//	         └───────── has the state of ────┘
//
// A chain only ever grows (R9), so they stay in it. They count for nothing in any cut, and what follows
// the rollback does not depend on them. So it can be sealed whenever it is ready.

var (
	errFalseRollback = errors.New("it rolls back a batch that has not missed its date")
	errMisdated      = errors.New("it would have a dated batch sealed in another epoch")
	errKeptTwice     = errors.New("it writes a key whose history is kept twice in one epoch")
)

// InEffect returns a run of batches without those that one of them rolls back.
func InEffect(batches []*Batch) []*Batch {
	if !slices.ContainsFunc(batches, func(b *Batch) bool { return b.Body.Rollback() != nil }) {
		return batches
	}
	var left []*Batch
	for _, b := range batches {
		if rollback := b.Body.Rollback(); rollback != nil {
			left = slices.DeleteFunc(left, func(earlier *Batch) bool { return earlier.Seq > rollback.To })
		}
		left = append(left, b)
	}
	return left
}

// rollbackOf returns the batch of the chain that rolls b back, or nil.
func (r *Replica) rollbackOf(b *Batch) *Batch {
	if b.Body.Date() == 0 {
		return nil
	}
	for _, later := range r.After(b.Seq) {
		if rollback := later.Body.Rollback(); rollback != nil && rollback.To < b.Seq {
			return later
		}
	}
	return nil
}

func (r *Replica) rolledBack(b *Batch) bool { return r.rollbackOf(b) != nil }

// missed reports whether committed state shows that a batch of the chain has missed its own date.
func (r *Replica) missed(b *Batch) bool {
	return r.known && r.linked && b.Seq > r.state.Cut.Seq && b.Body.Date() != 0 && b.Body.Date() <= r.epoch
}

// firstMissed returns the first such batch that has not been rolled back, or nil.
func (r *Replica) firstMissed() *Batch {
	for _, b := range r.chain {
		if r.missed(b) && !r.rolledBack(b) {
			return b
		}
	}
	return nil
}

// Void reports whether a batch of the chain is certain never to take effect, so that it need not be computed.
// A primary's rollback shows that only once it is sealed.
func (r *Replica) Void(b *Batch) bool {
	rollback := r.rollbackOf(b)
	if rollback == nil {
		return r.missed(b)
	}
	return !r.linked || rollback.Seq <= r.state.Cut.Seq || r.missed(r.After(rollback.Body.Rollback().To)[0])
}

// At returns the base or the batch of the chain that has a seq, or nil.
func (r *Replica) At(seq uint64) *Batch {
	if seq == r.base.Seq {
		return r.base
	} else if from := r.After(seq - 1); seq > r.base.Seq && len(from) > 0 {
		return from[0]
	}
	return nil
}

// mayRollBack reports whether b, which follows the head, undoes only unsealed dated batches, of which the
// first was due by its judged epoch.
func (r *Replica) mayRollBack(b *Batch) bool {
	to := b.Body.Rollback().To
	undone := r.After(to)
	return to >= r.state.Cut.Seq && len(undone) > 0 && undone[0].Body.Date() <= b.Body.Judged &&
		!slices.ContainsFunc(undone, func(b *Batch) bool { return b.Body.Date() == 0 })
}

// keepsDate reports whether a cut can end in b, given the date of the unsealed batches before it, or zero.
// One with a later date can once those are sealed.
func (r *Replica) keepsDate(b *Batch, before uint64) bool {
	return (before == 0 || b.Body.Date() == before) && !r.missed(b)
}

// vetDates accuses a primary that has gone on from an unsealed dated batch with an earlier date, or with none.
// An honest one has then heard of that batch's seal. The replica must hold the sealed cut.
func (r *Replica) vetDates() {
	for i, b := range r.chain[1:] {
		if b.Body.Date() < r.chain[i].Body.Date() && b.Body.Rollback() == nil && b.Body.Judged <= r.epoch {
			r.Accuse(b.from, b.Seq, errMisdated)
		}
	}
}

// rollBack closes a rollback if some batches have missed their date, and queues their writes again.
func (r *Replica) rollBack() *Batch {
	first := r.firstMissed()
	if first == nil || !r.Holds() {
		return nil
	}
	var again []queued
	for _, b := range r.After(first.Seq - 1) {
		b.answer(func(w waiter) { again = append(again, queued{write: &b.Body.Writes()[w.index], ticket: w.ticket}) })
		r.releaseParts(b, true)
	}
	r.kept.addFirst(again)
	r.missedDate(first)
	return r.extend(&Batch{Body: wire.Batch{Action: &wire.Rollback{To: first.Seq - 1}}}, 0)
}

// Resume is for a primary, before it closes anything in an epoch. It returns the rollback that it has had to
// close, if any, and the size of the writes that have come back for a batch, from those or after being put off.
func (r *Replica) Resume() (rollback *Batch, bytes int) {
	before := r.IntakeBytes()
	if r.resumedIn != r.epoch {
		r.resumedIn, r.keys.waiting = r.epoch, nil
		r.plain.resume()
		r.kept.resume()
		if r.keys.date <= r.epoch {
			r.keys = keyTurns{}
		}
	}
	rollback = r.rollBack()
	return rollback, r.IntakeBytes() - before
}
