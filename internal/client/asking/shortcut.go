package asking

import (
	"slices"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file ends a question that is only a shortcut, such as which pages have changed. Any other read waits
// for every node, since a refusal proves nothing. Here a false one only costs the slower way to the same proof,
// and waiting for a node that is away, once for each shard, would take longer than an epoch stays provable.

// shortcutFailed reports whether the nodes' refusal calls for the slower way, and all that have yet to reply are away.
func (s *asking[T]) shortcutFailed() bool {
	if s.SlowerWay == nil || !s.SlowerWay(s.failure()) {
		return false
	}
	for _, a := range s.waiting {
		if remote.Now()-max(a.sentAt, a.to.LastHeard()) >= busyPatience && !a.to.Sending() {
			a.to.NoteAway()
		}
	}
	return !slices.ContainsFunc(s.waiting, func(a attempt) bool { return !a.to.Away() }) &&
		!slices.ContainsFunc(s.queue[s.next:], func(n *remote.Node) bool { return !n.Away() && s.failures[n] == nil })
}
