package sealer

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file decides when a silent sealer of three is dead, so that the other two may restart without it (R14).
// Silence is not enough: one that is only cut off must still be able to go on with either of them alone.

// knockInterval is how often a leader calls a silent sealer.
const knockInterval = time.Second

type knocking struct {
	knockAt      time.Duration
	knockRunning bool
	// met has who last spoke to this boot from each seat.
	met map[wire.Peer]holder
}

// A holder is one run of a sealer, with its seat's tenure as it knew that.
type holder struct {
	boot   wire.SealerBoot
	tenure uint32
}

// meet notes the sender of a message that the log has had, unless a later boot has replaced it.
func (s *Sealer) meet(from wire.Peer, m *wire.Consensus) {
	seat := slices.Index(s.group.Sealers, from)
	if m.Boots[seat] != s.group.Boots()[seat] {
		return
	}
	h := holder{m.Boots[seat], s.met[from].tenure}
	if seat < len(m.Tenures) {
		h.tenure = max(h.tenure, m.Tenures[seat])
	}
	s.met[from] = h
}

// hasMet reports whether the present holder of p's seat has spoken to this boot in its newest one. If not, giving
// it up costs nothing: it was named as lost, or has yet to start, or cannot be admitted without this sealer anyway.
func (s *Sealer) hasMet(p wire.Peer) bool {
	h, ok := s.met[p]
	seat := s.ledger.Seat(p)
	return ok && h.boot == s.group.Boots()[seat] && max(h.tenure, s.checkIns[p].Tenure) >= s.ledger.Sealers[seat].Tenure
}

// endable returns a sealer whose boot may be ended, or zero. The two that are left must settle the roll call which follows.
func (s *Sealer) endable() wire.Peer {
	silent, left := s.group.Endable()
	other := s.checkIns[left]
	if !s.whole || !s.isWhole(other) {
		return 0
	}
	// One that reaches either of them would start over at once, and each end costs an election.
	if _, heard := s.heardAt[silent]; heard || slices.Contains(other.Heard, silent) {
		return 0
	}
	return silent
}

// endDeadSealer ends the boot of a silent sealer if it has no part in the log as it is, if a successor
// is invited, or if its machine says that it does not run.
func (s *Sealer) endDeadSealer() {
	if s.knockRunning || s.env.Now() < s.knockAt {
		return
	}
	p := s.endable()
	if p == 0 {
		return
	}
	if !s.hasMet(p) {
		s.endBoot(p, "it has not spoken to this sealer since a start or a change of its seat")
		return
	}
	if s.ledger.SuccessorInvited(p) {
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
