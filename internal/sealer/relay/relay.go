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
	// An item takes about itemBytes. An attestation takes attestationBytes more, and so does its report.
	itemBytes, attestationBytes = 96, 512
	// unitItemBytes of a unit count as one more.
	unitItemBytes = 128
)

// An Outbox is not safe for concurrent use. Its zero value is empty.
type Outbox struct {
	// MemoryBytes, unless zero, is about the most that each of its two queues holds.
	MemoryBytes int64

	waiting queue
	recent  queue // the reports relayed since the last seal
	leader  wire.Peer
	sentAt  time.Duration
}

// Add queues a node's message.
func (o *Outbox) Add(m wire.Relayed) { o.waiting.add(m, o.MemoryBytes) }

// Waits reports whether a message has yet to be relayed.
func (o *Outbox) Waits() bool { return o.waiting.items > 0 }

// HeldBytes returns about how much its queues hold.
func (o *Outbox) HeldBytes() int64 { return o.waiting.bytes + o.recent.bytes }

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
			o.recent.add(wire.Relayed{Node: m.Node, Report: &lasting}, o.MemoryBytes)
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
	bytes    int64
}

func (q *queue) add(m wire.Relayed, mostBytes int64) {
	n := items(m)
	if q.items+n > maxQueuedItems || mostBytes > 0 && q.bytes >= mostBytes {
		return
	}
	q.messages, q.items, q.bytes = append(q.messages, m), q.items+n, q.bytes+int64(n)*itemBytes
	if m.Report != nil {
		q.bytes += int64(1+len(m.Report.Attestations)) * attestationBytes
	}
}

// items returns the size of m, in parts of at most a few hundred bytes.
func items(m wire.Relayed) int {
	r := m.Report
	if r == nil {
		return 1
	}
	n := 1 + len(r.Complaints) + len(r.Misses) + len(r.Heat) + len(r.Loads) + len(r.Unready) + len(r.Stalled)
	if r.Hold != nil {
		n += 1 + len(r.Hold.Leftovers)/4
	}
	if r.Watch != nil {
		n += len(r.Watch.Shards) / 64
	}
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
			for _, unit := range a.Offers.Units {
				n += 1 + len(unit)/unitItemBytes
			}
		}
	}
	return n
}
