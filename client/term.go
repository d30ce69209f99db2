package client

import (
	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file chooses the deadlines of signatures. A refusal can be proven only once the highest has closed. So a
// write gets a later one only while there is hope, and one whose shard is down is refused as early as can be.

// slowLinkSpans leaves a message time to cross a link that is known to be slow.
const slowLinkSpans = 2

var foreignID = verdict{outcome: Refused, reason: Forbidden, detail: "another credential made that request id, and only it can send the write again"}

// A term is how long a write or a transaction can be applied.
type term struct {
	deadline uint64 // of its next signature, and no earlier one of this call is higher
	earlier  uint64 // the highest of earlier calls
	// live says that some signature may yet be applied, or may have been. Only a proof clears it.
	live bool
	// repeats says that earlier is only the caller's word, which may be of an older attempt than its last.
	repeats bool
	// given says that the caller has named the id, which then stays.
	given bool
	// foreign says that this client cannot sign it, since its id is bound to another credential.
	foreign bool
	// expiries counts the deadlines that proved too near.
	expiries uint8
}

// begin returns the id and the term of a write or a transaction. fresh is its id unless the caller names one.
func (w *writer) begin(retryOf, resendOf RequestID, fresh wire.RequestID, date outcomes.Date) (wire.RequestID, term) {
	t, given := term{deadline: date.Deadline(1)}, retryOf
	if t.live = given != (RequestID{}); !t.live {
		given = resendOf
	}
	if given == (RequestID{}) {
		return fresh, t
	}
	// An id that has lost its deadline on the way is still bound, or the write could be applied under both.
	id := wire.RequestID{Epoch: given.Epoch, Nonce: given.Nonce, Bound: true}
	owned := w.signer.Owns(id)
	id.Bound = owned || given.Deadline != 0
	t.earlier, t.given, t.repeats, t.foreign = given.Deadline, true, t.live, id.Bound && !owned
	t.pin(date)
	return id, t
}

// refusal returns why a write that has been refused before is not sent again under its id, if it is not.
func (t *term) refusal(id wire.RequestID, date outcomes.Date) verdict {
	switch {
	case t.live:
	case t.foreign:
		return foreignID
	case date.Forgets(id.Epoch):
		return verdict{outcome: Refused, reason: IDTooOld}
	}
	return verdict{}
}

// pin makes earlier cover every attempt that was made before this call, as soon as the date allows.
func (t *term) pin(date outcomes.Date) {
	if t.repeats && date.Fresh {
		t.earlier, t.repeats = max(t.earlier, date.Horizon()), false
	}
}

// extend moves the deadline at least so many spans ahead, unless the id would end before that could close.
func (t *term) extend(id wire.RequestID, date outcomes.Date, spans uint64) {
	if !date.IsAging(id.Epoch) {
		t.deadline = max(t.deadline, date.Deadline(min(max(spans, 1<<min(t.expiries, 8)), outcomes.MostSpans)))
	}
}

// leave returns the deadline of a signature that is about to be sent.
func (t *term) leave(id wire.RequestID, date outcomes.Date, hopeless, slowLink bool) uint64 {
	if t.pin(date); slowLink {
		t.extend(id, date, slowLinkSpans)
	} else if !hopeless {
		t.extend(id, date, 1)
	}
	t.live = true
	return t.deadline
}

// highest returns a deadline that no signature is beyond. It is zero if none is known, since anyone may sign an id that is not bound.
func (t *term) highest(id wire.RequestID) uint64 {
	if !id.Bound || t.repeats {
		return 0
	}
	return max(t.deadline, t.earlier)
}

// publicID returns the id that a Result has.
func (t *term) publicID(id wire.RequestID) RequestID {
	public := RequestID{Epoch: id.Epoch, Nonce: id.Nonce}
	if id.Bound {
		public.Deadline = max(t.deadline, t.earlier)
	}
	return public
}

// isHopeless reports whether an attempt that ended so gives the next no later deadline. A node that could take the write then says Expired.
func (r Reason) isHopeless() bool {
	return r == NoQuorum || r == notPrimary || r == Unreachable || r == timedOut || r == recovering || r == IDTooOld || r.isObjection()
}

// isObjection reports whether an honest node that gives this reason would give it again.
func (r Reason) isObjection() bool { return r == Forbidden || r == BadInput }
