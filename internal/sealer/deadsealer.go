package sealer

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file decides when a silent sealer of three is dead, so that the other two may restart without it (R14).
// Silence is not enough: one that is only cut off must still be able to go on with either of them alone.

// knockInterval is how often a leader calls a silent sealer.
const knockInterval = time.Second

type knocking struct {
	knockAt      time.Duration
	knockRunning bool
}

// endable returns a sealer whose boot may be ended, or zero. The two that are left must settle the roll call which follows.
func (s *Sealer) endable() wire.Peer {
	silent, left := s.group.Endable()
	if _, heard := s.heardAt[silent]; heard || !s.whole || !s.checkIns[left].Whole || s.checkIns[left].Asked < s.calledAt {
		return 0
	}
	return silent
}

// endDeadSealer ends the boot of a silent sealer if a successor is invited, or if its machine says that it does not run.
func (s *Sealer) endDeadSealer() {
	if s.knockRunning || s.env.Now() < s.knockAt {
		return
	}
	p := s.endable()
	if p == 0 {
		return
	}
	if slices.ContainsFunc(s.ledger.Invitations, func(i ledger.Invitation) bool { return i.Place.ID == p && i.Place.Key == wire.Hash{} }) {
		s.endBoot(p, "a successor is invited")
		return
	}
	var err error
	s.knockRunning = true
	s.background(machine.Urgent, func() { _, err = s.env.Call(p, &wire.ReadinessRequest{}) }, func() {
		s.knockRunning, s.knockAt = false, s.env.Now()+knockInterval
		if errors.Is(err, syscall.ECONNREFUSED) && s.endable() == p {
			s.endBoot(p, "its port is closed")
		}
	})
}

func (s *Sealer) endBoot(p wire.Peer, why string) {
	s.env.Log().Info("a silent sealer counts as stopped, so the other two may restart one at a time", "sealer", p.String(), "why", why)
	s.group.End(p)
}
