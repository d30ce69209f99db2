// Package relay holds what a sealer has heard from its nodes, on its way to the leader.
package relay

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// interval is the least time between two relays.
	interval = 4 * time.Millisecond
	// maxQueuedItems bounds what waits for a leader, and what is kept to tell the
	// next one. Nodes repeat what is dropped. See items for the unit.
	maxQueuedItems = 1 << 18
	// maxRelayItems is the size at which a Relay is closed.
	maxRelayItems = 4096
)

// An Outbox is not safe for concurrent use. Its zero value is empty.
type Outbox struct {
	waiting queue
	recent  queue // the reports relayed since the last seal
	leader  wire.Peer
	sentAt  time.Duration
}

// Add queues a node's message.
func (o *Outbox) Add(m wire.Relayed) { o.waiting.add(m) }

// Waits reports whether a message has yet to be relayed.
func (o *Outbox) Waits() bool { return o.waiting.items > 0 }

// Sealed forgets the reports that have been relayed.
func (o *Outbox) Sealed() { o.recent = queue{} }

// Flush passes send what is due for the leader, which is zero if there is none. A new leader
// also gets this epoch's earlier reports, so that a failover costs the writes no further epoch.
func (o *Outbox) Flush(leader wire.Peer, now time.Duration, send func(*wire.Relay)) {
	if o.waiting.items+o.recent.items == 0 || now-o.sentAt < interval {
		return
	}
	isNew := leader != o.leader
	if o.leader = leader; leader == 0 {
		return
	} else if isNew {
		sendAll(o.recent.messages, send)
	}
	messages := o.waiting.messages
	if len(messages) == 0 {
		return
	}
	o.waiting, o.sentAt = queue{}, now
	for _, m := range messages {
		if r := m.Report; r != nil && (len(r.Attestations) > 0 || r.HasHealth || r.Backlog != nil) {
			lasting := *r
			lasting.Complaints = nil
			o.recent.add(wire.Relayed{Node: m.Node, Report: &lasting})
		}
	}
	sendAll(messages, send)
}

func sendAll(messages []wire.Relayed, send func(*wire.Relay)) {
	start, size := 0, 0
	for i, m := range messages {
		if size += items(m); size >= maxRelayItems || i == len(messages)-1 {
			send(&wire.Relay{Messages: messages[start : i+1]})
			start, size = i+1, 0
		}
	}
}

// A queue holds nodes' messages, up to maxQueuedItems.
type queue struct {
	messages []wire.Relayed
	items    int
}

func (q *queue) add(m wire.Relayed) {
	if n := items(m); q.items+n <= maxQueuedItems {
		q.messages, q.items = append(q.messages, m), q.items+n
	}
}

// items returns the size of m, in parts of at most a few hundred bytes.
func items(m wire.Relayed) int {
	r := m.Report
	if r == nil {
		return 1
	}
	n := 1 + len(r.Complaints) + len(r.Misses) + len(r.Heat) + len(r.Loads) + len(r.Unready) + len(r.Stalled)
	if r.Backlog != nil {
		n += len(r.Backlog.Parts) / 8
	}
	for i := range r.Attestations {
		a := &r.Attestations[i]
		if n += 1 + len(a.Terms)/8; a.Split != nil {
			n += 1 + len(a.Split.Terms)/8 + len(a.Split.At)/256
		}
		if a.Offers != nil {
			n += len(a.Offers.List) + len(a.Offers.Failed)/16
		}
	}
	return n
}
