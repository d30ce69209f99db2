package node

import (
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tells the sealers what a member sees of its primary. It decides nothing: see docs/failover.md.

// complain adds a complaint to the next report, if s seems to need a new generation (R8).
func (n *Node) complain(s *shard) {
	state, fails := s.State(), n.primaryFails(s)
	c := wire.Complaint{Shard: s.Shard(), Generation: state.Generation, Holds: state.Cut, Accuses: s.Accusation() != nil}
	c.Ignored, c.Unserved = n.appeals.FailedIn(s)
	if c.Late = !fails && !c.Accuses && !c.Ignored && !c.Unserved; c.Late && !n.hopeless(s) {
		if c.Late, c.Bypassed = false, n.appeals.Bypassed(s); !c.Bypassed {
			return
		}
	}
	behind := c.Late && n.behind(s)
	c.Behind = behind || n.strain.Late() || n.peers.Stutters()
	c.Able = s.Ready() && s.Holds() && !n.room.StuckIn(s) && s.Quorum && (s.Leads() || !behind) && !n.givesWay(s)
	if p := n.peers.Get(state.Primary); p != nil {
		c.Gone, c.Heard = p.Broken() || p.Lacks(s.Shard()), p.Heard(n.env.Now())
	} else {
		c.Gone = !s.Leads() || !s.Ready() || n.room.Full() || n.room.Declines(s)
	}
	if n.primaryStutters(s) {
		c.Gone, c.Able = true, c.Able && !s.Leads()
	}
	n.session.Report().Complaints = append(n.session.Report().Complaints, c)
}

// hopeless reports whether a batch has waited so long that only a new generation lets the shard go on.
func (n *Node) hopeless(s *shard) bool {
	return s.LifeSpent(n.session.Settings()) >= 1 || s.Stale(n.session.JudgedLag())
}

// behind reports whether this node is too late with its own computing to do better than a late primary.
// It would have the shard's terms to make too, so the new generation goes to the same primary.
func (n *Node) behind(s *shard) bool {
	unsealed := s.After(s.State().Cut.Seq)
	return len(unsealed) > 0 && unsealed[0].Version == nil || n.queue.Delay() > n.config.Settings.EpochInterval
}

// primaryFails reports whether the primary of s seems unable to lead it.
func (n *Node) primaryFails(s *shard) bool {
	state := s.State()
	if n.primaryStutters(s) {
		return true
	}
	if state.Primary == n.config.Self {
		return !s.Leads() || n.room.StuckIn(s) || !s.Quorum
	}
	p := n.peers.Get(state.Primary)
	// A primary that hears no backup refuses writes, however well it is heard.
	return p == nil || n.peers.Failing(p) || p.Lacks(s.Shard()) || p.Pulse.Boot != 0 && p.Pulse.Boot != state.PrimaryBoot
}

// primaryStutters reports whether the primary of s says that it runs too seldom. A backup that
// stutters too would do no better, as when the two share a host.
func (n *Node) primaryStutters(s *shard) bool {
	if p := n.peers.Get(s.State().Primary); p != nil {
		return p.Pulse.Stutters && n.peers.Steady()
	}
	return s.Leads() && n.peers.Stutters()
}
