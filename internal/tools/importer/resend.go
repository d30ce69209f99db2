package importer

import (
	"time"

	"github.com/shardroot/shardroot/client"
)

// This file decides which refused records are sent again, and under which request id.

const (
	// maxStall is how long a record that is refused for overload is sent again
	// while no record at all is sealed.
	maxStall = time.Minute

	// idLife is a little longer than any node takes a write under one request id. A
	// refused record keeps its id for so long, so that at most one copy is applied.
	idLife = 2*time.Minute + 15*time.Second
)

// A refusal is the first one under a request id.
type refusal struct {
	id client.RequestID
	at time.Time
}

// hopeAt keeps the run from giving up until maxStall after that time.
func (r *run) hopeAt(at time.Time) {
	if at.After(r.hopedAt) {
		r.hopedAt = at
	}
}

// mayPass reports whether a failure is worth another try. A feed waits out a registry that is down, since it gets no line twice.
func (r *run) mayPass(result client.Result) bool {
	why := result.Reason
	if r.isFeed && (result.Outcome == client.Refused || result.Outcome == client.Unknown) {
		return why != client.Forbidden && why != client.BadInput && why != client.Canceled
	}
	return result.Outcome == client.Refused && (why == client.Overloaded || why == client.RateLimited || why == client.IDTooOld)
}

// resend queues a record again if its refusal may pass. It does so even if a later
// line has the key, since a dishonest primary could apply the refused one after that.
func (r *run) resend(e ending) bool {
	if !r.mayPass(e.Result) {
		return false
	}
	first, again := r.refused[string(e.Key)]
	if !again {
		first = refusal{e.ID, time.Now()}
	}
	// A backlog that outlasts its ids can seal nothing until they are renewed, and that is no stall.
	if e.Reason == client.IDTooOld && e.ID.Epoch < r.summary.Epoch {
		r.hopeAt(first.at.Add(idLife))
	}
	if time.Since(r.hopedAt) >= maxStall && (!r.isFeed || !r.reading()) {
		return false
	}
	if r.refused[string(e.Key)] = first; time.Since(first.at) > idLife {
		delete(r.refused, string(e.Key))
	}
	r.ready = append(r.ready, *e.Record)
	return true
}
