package client

import (
	"slices"
	"time"
)

// This file ends a question that is only a shortcut, such as which pages have changed. Any other read waits
// for every node, since a refusal proves nothing. Here a false one only costs the slower way to the same proof,
// and waiting for a node that is away, once for each shard, would take longer than an epoch stays provable.

// awayMemory is for how long a node that gave no reply is not waited for again, unless it answers something else.
const awayMemory = time.Minute

// noteAway notes that the node has left a request without a reply.
func (n *node) noteAway() {
	n.awayAt.Store(int64(now()))
	n.shun()
}

func (n *node) away() bool {
	at := n.awayAt.Load()
	return at > n.heardAt.Load() && now()-time.Duration(at) < awayMemory && !n.sending()
}

// shortcutFailed reports whether the nodes' refusal calls for the slower way, and all that have yet to reply are away.
func (s *asking[T]) shortcutFailed() bool {
	if s.slowerWay == nil || !s.slowerWay(s.failure()) {
		return false
	}
	for _, a := range s.waiting {
		if now()-max(a.sentAt, time.Duration(a.to.heardAt.Load())) >= busyPatience && !a.to.sending() {
			a.to.noteAway()
		}
	}
	return !slices.ContainsFunc(s.waiting, func(a attempt) bool { return !a.to.away() }) &&
		!slices.ContainsFunc(s.queue[s.next:], func(n *node) bool { return !n.away() && s.failures[n].err == nil })
}
