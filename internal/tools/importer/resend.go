package importer

import (
	"context"
	"time"

	"github.com/shardroot/shardroot/client"
)

// This file decides which records are sent again, and under which request id. A record gets a new id only once
// it is proven refused, or its id has ended and its key shows that it was not applied.

// maxStall is how long a record that is refused for a reason that may pass is sent again while no record at all is sealed.
const maxStall = time.Minute

// A repeat is a record that is being sent again.
type repeat struct {
	write client.Write
	// lapsed is the first id that has ended with no proof of what became of it, or zero.
	lapsed client.RequestID
}

func (p *repeat) hasLapsed() bool { return p.lapsed != client.RequestID{} }

func (p *repeat) inDoubt() bool {
	return p != nil && (p.hasLapsed() || p.write.RetryOf != client.RequestID{})
}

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

// resend reports whether a record goes on after its attempts have ended.
func (r *run) resend(ctx context.Context, e ending) bool {
	p := r.repeats[string(e.Key)]
	if p != nil && e.Outcome == client.Refused && !e.unsent {
		p.write.RetryOf = client.RequestID{} // The refusal covers every attempt under that id.
	}
	replaced := e.Outcome == client.Refused && !p.inDoubt() && r.busy[string(e.Key)] != nil
	if isFinal(e.Result) || e.finding == undecidable || replaced {
		return false
	}
	if p == nil {
		p = &repeat{write: e.asWrite()}
		r.repeats[string(e.Key)] = p
	}
	lapses := e.Outcome == client.Unknown && e.Reason == client.IDTooOld
	if lapses && !p.hasLapsed() {
		p.lapsed = e.ID
	}
	var passes bool
	p.write, passes = p.write.Again(e.Result)
	switch {
	case e.finding == unread && (lapses || p.hasLapsed() && e.Reason == client.ConditionFailed):
		go r.investigate(ctx, e, p.lapsed.Epoch)
		return true
	case e.finding == unapplied:
		// The read may have been of an old epoch. If the earlier copy or somebody else's write has landed since, this one changes nothing.
		p.write = e.asWrite()
		p.write.IfAbsent, p.write.IfValueHash = !e.latest.Present, client.Unchanged(e.latest).ValueHash
	case !passes && r.feed == nil, time.Since(r.hopedAt) >= maxStall && !r.isPatient():
		return false
	}
	r.again = append(r.again, *e.Record)
	return true
}
