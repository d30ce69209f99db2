package importer

import (
	"context"
	"time"

	"github.com/shardroot/shardroot/client"
)

// This file decides which records are sent again, and under which request id. A record gets a new id only
// once a node has called the old one expired, and it is known not to have been applied under that.

const (
	// maxStall is how long a record that is refused for overload is sent again
	// while no record at all is sealed.
	maxStall = time.Minute

	// idLife is a little longer than any node takes a write under one request id, while epochs pass.
	// Before that, a node that calls an id expired may only have lost its table, or be lying.
	idLife = 2*time.Minute + 15*time.Second
)

// A repeat is a record that is being sent again.
type repeat struct {
	write    client.Write
	failedAt time.Time // first, under its present id
	// doubted is the first id under which an attempt was unresolved, or zero.
	doubted client.RequestID
}

func (p *repeat) inDoubt() bool { return p != nil && p.doubted != client.RequestID{} }

// writeOf returns what is to be sent for a record.
func (r *run) writeOf(record *Record) client.Write {
	if p := r.repeats[string(record.Key)]; p != nil {
		return p.write
	}
	return record.asWrite()
}

func (r *Record) asWrite() client.Write {
	return client.Write{Key: r.Key, Value: r.Value, Delete: r.Delete}
}

// hopeAt keeps the run from giving up until maxStall after that time.
func (r *run) hopeAt(at time.Time) {
	if at.After(r.hopedAt) {
		r.hopedAt = at
	}
}

// isPatient reports whether the run waits out a registry that is down. A feed does, since it gets no line twice.
func (r *run) isPatient() bool { return r.feed != nil && r.err == nil && (!r.atEnd || r.feed.GoesOn) }

// isFinal reports whether no further attempt could end otherwise.
func isFinal(result client.Result) bool {
	switch result.Reason {
	case client.Forbidden, client.BadInput, client.Canceled:
		return true
	}
	return result.Outcome == client.Sealed || result.Outcome == client.Superseded
}

// resend reports whether a record goes on after its attempts have ended. It does so even if a later
// line has the key, since a dishonest primary could apply the refused one after that.
func (r *run) resend(ctx context.Context, e ending) bool {
	if isFinal(e.Result) || e.finding == undecidable {
		return false
	}
	p := r.repeats[string(e.Key)]
	if p == nil {
		p = &repeat{write: r.writeOf(e.Record)}
		r.repeats[string(e.Key)] = p
	}
	if p.write.ResendOf != e.ID || p.failedAt.IsZero() {
		p.failedAt = time.Now()
	}
	if e.Outcome == client.Unknown && !p.inDoubt() {
		p.doubted = e.ID
	}
	var passes bool
	p.write, passes = p.write.Again(e.Result)
	expired := e.Reason == client.IDTooOld
	switch {
	case p.inDoubt() && e.finding == unread && (expired || e.Reason == client.ConditionFailed):
		go r.investigate(ctx, e, p.doubted.Epoch)
		return true
	case e.finding == unapplied:
		r.hopeAt(p.failedAt.Add(idLife))
	case !passes && r.feed == nil:
		return false
	case expired && e.ID.Epoch < r.summary.Epoch:
		// A backlog that outlasts its ids can seal nothing until they are renewed, and that is no stall.
		r.hopeAt(p.failedAt.Add(idLife))
	}
	if time.Since(r.hopedAt) >= maxStall && !r.isPatient() {
		return false
	}
	if expired && time.Since(p.failedAt) > idLife && (!p.inDoubt() || e.finding == unapplied) {
		p.write = e.asWrite()
		if p.inDoubt() {
			// If the earlier copy lands after all, or somebody else's write does, this one changes nothing.
			p.write.IfAbsent, p.write.IfValueHash = !e.latest.Present, client.Unchanged(e.latest).ValueHash
		}
	}
	r.again = append(r.again, *e.Record)
	return true
}
