package node

import "time"

// This file notices a node that cannot keep its replicas current, whatever the cause. Behind a thin
// link its processor and disk are idle, so nothing else shows it.

const (
	// An epoch counts against the node if it has lost over one in laggingPart of its shards.
	laggingPart = 8
	// It is lagging once those epochs come to laggingTime. The others take half their length off.
	laggingTime = 30 * time.Second
)

type lagMeter struct {
	sum, measuredAt time.Duration
	lagging         bool
}

// measureLag sets wire.Pace.Lagging. Shards that it has yet to get after a start do not count,
// nor those that it cannot copy at all, since the sealers wait for each of these in its own way.
func (n *Node) measureLag() bool {
	members, lost := 0, 0
	for _, s := range n.shards.All() {
		member, holds := s.Listed() && s.Member(), s.Ready() && s.Linked()
		if tracked(s).hasHeld = member && (tracked(s).hasHeld || holds); member {
			members++
		}
		if tracked(s).hasHeld && !holds && !n.peers.CopyStalled(s) {
			lost++
		}
	}
	m := &n.lag
	elapsed := min(n.env.Now()-m.measuredAt, n.config.Settings.EpochInterval)
	if m.measuredAt = n.env.Now(); lost*laggingPart > members {
		m.sum = min(m.sum+elapsed, laggingTime)
	} else {
		m.sum = max(m.sum-elapsed/2, 0)
	}
	m.lagging = m.sum == laggingTime || m.lagging && m.sum > laggingTime/2
	return m.lagging
}
