package intake

import (
	"cmp"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file decides whether a valid write or part is taken.

// sealSilence is how long past an epoch's time writes are still taken. It
// covers the election of a new leading sealer.
const sealSilence = 6 * time.Second

// longestLag is more than any node is behind the sealers.
const longestLag = 365 * 24 * time.Hour

// take admits or refuses the valid writes of requests.
func (in *Intake) take(requests []*request) {
	busy := in.busyReason()
	for _, r := range requests {
		in.allowance.Arrived(r.bytes)
		in.admitAll(r, busy)
		r.writes, r.parts, r.valid = nil, nil, nil
	}
	in.allowance.SizeWindow(in.unstoredBytes())
}

// admitAll admits or refuses the valid writes or parts of one request.
func (in *Intake) admitAll(r *request, busy wire.Reason) {
	if r.parts != nil {
		for _, i := range r.valid {
			in.admitPart(detachPart(&r.parts[i], replica.Ticket{Request: r, Index: i}), busy, false)
		}
		return
	}
	taken := r.valid[:0]
	for _, i := range r.valid {
		if in.admit(&r.writes[i], replica.Ticket{Request: r, Index: i}, busy, false) {
			taken = append(taken, i)
		}
	}
	if 0 < len(taken) && len(taken) < len(r.writes)*3/4 {
		detach(r.writes, taken)
	}
}

// admit gives a write to its shard, or refuses it. Busy is why the node as a whole takes none, if so, and
// again says that a shard has taken this one before. It reports whether the write's bytes are still in use.
func (in *Intake) admit(w *wire.Write, t replica.Ticket, busy wire.Reason, again bool) (taken bool) {
	history := in.session.Histories().Of(w.Key, in.session.Epoch())
	if history != nil {
		busy = cmp.Or(history.Objection(w.Key, in.session.Epoch()), busy)
	}
	s := in.shards.Route(w.Key)
	if in.isAppeal(s, t) {
		return in.isAhead(w.ID, busy) && in.waitsForEpoch(readmission{ticket: t, write: w, again: again}, w.ID, w.Size()) ||
			in.appealed(Appeal{Shard: s, Part: w.AsPart(), Ticket: t, Busy: busy})
	}
	if in.refuses(s, w.ID, !w.Delete, t, busy) {
		return false
	}
	if in.waitsForEpoch(readmission{ticket: t, write: w, again: again}, w.ID, w.Size()) {
		return true
	}
	if history != nil {
		s.AdmitKept(w, t, sourceOf(t) == fromBackup)
	} else {
		s.Admit(w, t)
	}
	in.count(s, 1, again)
	in.allowance.Speed.Took(w.Size())
	in.schedule.Took(s, w.Size())
	return true
}

// refuses answers a write or a part that s does not take, and reports whether it did.
func (in *Intake) refuses(s *shards.Shard, id wire.RequestID, puts bool, t replica.Ticket, busy wire.Reason) bool {
	if s != nil && s.Asleep {
		in.shards.Touch(s) // If it takes the write, that wakes it.
	}
	reason := in.refusal(s, id, puts, busy)
	if reason == wire.Overloaded && sourceOf(t) == fromBackup {
		return false
	}
	if reason != wire.NoReason {
		in.refused++
		refuse(t, reason)
	}
	return reason != wire.NoReason
}

// isAhead reports whether an appeal is to wait, because its publisher has heard of an epoch just before this node.
func (in *Intake) isAhead(id wire.RequestID, busy wire.Reason) bool {
	return busy == wire.NoReason && id.Epoch == in.session.Epoch()+1
}

// waitsForEpoch counts a write or a part in, and reports whether it has to wait for its id's epoch. A retry is
// looked for only in the cuts after that (R7), and a batch is sealed after the epoch in which it was closed.
func (in *Intake) waitsForEpoch(r readmission, id wire.RequestID, sizeBytes int) bool {
	if in.allowance.OwnBytes += int64(sizeBytes); id.Epoch <= in.session.Epoch() {
		return false
	}
	in.early = append(in.early, r)
	in.earlyBytes += int64(sizeBytes)
	return true
}

// refusal returns why a write or a part is not taken, if it is not.
func (in *Intake) refusal(s *shards.Shard, id wire.RequestID, puts bool, busy wire.Reason) wire.Reason {
	switch {
	case !in.session.Informed():
		return wire.Recovering
	case s == nil:
		return wire.NotPrimary
	case s.Lack != wire.NoReason && (puts || !s.Quorum):
		return s.Lack
	case !s.Quorum:
		return wire.NoQuorum
	case !s.Leads():
		return wire.NotPrimary
	case busy != wire.NoReason:
		return busy
	case in.room.Declines(s):
		return wire.MemoryFull
	case !s.Ready() || !s.Linked():
		return wire.Recovering
	case id.Epoch > in.session.Epoch()+in.session.EpochsIn(longestLag):
		return wire.BadInput
	case id.Epoch > in.session.Epoch()+in.session.EpochsIn(sealSilence+in.session.Settings().BatchLife()):
		return wire.Recovering // The epoch may be sealed: after a pause, a notice that has just come is old.
	case in.allowance.OwnBytes >= in.allowance.OwnLimit(), s.Lags() && s.LifeSpent(in.session.Settings()) > 0.5:
		return wire.Overloaded
	}
	return wire.NoReason
}

// busyReason returns why the node as a whole takes no writes now, if it does not.
func (in *Intake) busyReason() wire.Reason {
	if in.session.SinceNotice() > in.session.Interval()+sealSilence {
		return wire.NoQuorum
	}
	reason := in.room.Refusal()
	if reason == wire.NoReason && in.unstoredBytes() > in.allowance.HeldLimit() {
		return wire.Overloaded
	}
	return reason
}

// isAppeal reports whether something has been brought to this node as a backup of s, which may be nil.
func (in *Intake) isAppeal(s *shards.Shard, t replica.Ticket) bool {
	return sourceOf(t) == fromAppellant && s != nil && s.Member() && !s.Leads() && in.session.Informed()
}

// admitPart is admit for a part.
func (in *Intake) admitPart(p *replica.Part, busy wire.Reason, again bool) {
	own, size := p.Txn.Own(), p.Txn.Size()
	s := in.shards.Route(own[0].Key)
	if s != nil && !p.Txn.Serves(s.State().Lo, s.State().Hi) {
		s = nil
	}
	busy = cmp.Or(in.session.Histories().ObjectionTo(p.Txn, in.session.Epoch()), busy)
	if p.PassedBy == 0 { // A primary must order what a backup with more memory has taken.
		busy = cmp.Or(in.tooWide(p.Txn), busy)
	}
	if s != nil && s.Sheds(p) {
		busy = cmp.Or(busy, wire.Overloaded)
	}
	if in.isAppeal(s, p.Ticket) {
		if !in.isAhead(p.Txn.ID, busy) || !in.waitsForEpoch(readmission{part: p, again: again}, p.Txn.ID, size) {
			in.appealed(Appeal{Shard: s, Part: p.Txn, Ticket: p.Ticket, Offered: true, Busy: busy})
		}
		return
	}
	if in.refuses(s, p.Txn.ID, HasPut(p.Txn), p.Ticket, busy) || in.waitsForEpoch(readmission{part: p, again: again}, p.Txn.ID, size) {
		return
	}
	s.AdmitPart(p)
	in.schedule.TookPart(s)
	in.count(s, uint64(len(own)), again)
	work := replica.WorkOf(p.Txn)
	for range work {
		in.allowance.Speed.Took(size / work)
	}
}
