package sealer

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file has a leader give way that the others cannot call, as when its recorded address
// is not yet or no longer right. It dials them itself, and so could lead for ever, but
// the cluster's health and the evidence for operators' changes must be asked of it.

const (
	// A follower calls its leader every callInterval, and complains from the second failure in a row.
	callInterval = 4 * time.Second
	// A complaint counts for cannotCallLife, which outlasts a call that times out.
	cannotCallLife = 30 * time.Second
	// A sealer gives way at most once in giveWayInterval, since the next may be no better.
	giveWayInterval = time.Minute
)

type calling struct {
	callAt      time.Duration
	callRunning bool
	uncalled    wire.Peer // the leader that the last call failed to reach

	cannotCall map[wire.Peer]time.Duration // until when each follower's complaint counts
	wasSilent  map[wire.Peer]bool          // since its last complaint
	giveWayAt  time.Duration
}

// callLeader starts a call, if one is due.
func (s *Sealer) callLeader() {
	leader := s.log.Leader()
	if s.callRunning || s.env.Now() < s.callAt || leader == 0 || leader == s.Self {
		return
	}
	var err error
	s.callRunning = true
	s.background(machine.Urgent, func() { _, err = s.env.Call(leader, &wire.ReadinessRequest{}) }, func() {
		s.callRunning, s.callAt = false, s.env.Now()+callInterval
		if _, answered := errors.AsType[*wire.Failure](err); err == nil || answered {
			s.uncalled = 0
			return
		}
		if s.uncalled == leader {
			s.env.Send(leader, &wire.CannotCall{})
		}
		s.uncalled = leader
	})
}

// discountCalls is told of a sealer that has fallen silent. Calls that fail while nothing of it arrives
// say nothing of this one's address, and the last of them may time out after it is heard again.
func (c *calling) discountCalls(silent wire.Peer) {
	delete(c.cannotCall, silent)
	c.wasSilent[silent] = true
}

// hearCannotCall gives way once every sealer that is heard has complained.
func (s *Sealer) hearCannotCall(from wire.Peer) {
	now := s.env.Now()
	stale := s.wasSilent[from]
	if delete(s.wasSilent, from); stale || s.log.Leading() == 0 || now < s.giveWayAt {
		return
	}
	s.cannotCall[from] = now + cannotCallLife
	for p := range s.heardAt {
		if now > s.cannotCall[p] {
			return
		}
	}
	s.giveWayAt = now + giveWayInterval
	s.log.Resign("the others cannot reach it at its recorded address")
}
