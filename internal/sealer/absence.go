package sealer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file keeps nodes that are down off the roll of R14, so that a roll call need not wait for
// them. In return such a node gets no root before another has kept it, until every log that excuses
// it lacks a root that another has kept. So does a new one. See journal/bugs/two-sealers-of-five-restart-and-roots-stop.md.

const (
	// A node is away if its report is late by awayGrace. A wrong guess delays its notices by one fsync.
	awayGrace = time.Second
	// Over half of the nodes stay on the roll, and at least minRoll, since the others need one of them to return.
	minRoll = 3
	// keptTellers is how many of the nodes that get a notice together are to say at once when they have kept it.
	keptTellers = 3
)

type absences struct {
	// kept is the newest epoch that is known to be on some node's disk.
	kept         uint64
	absenceLogAt time.Duration
}

// learnKept takes word that an epoch is on some node's disk.
func (s *Sealer) learnKept(epoch uint64) {
	if s.shown == nil || min(epoch, s.ledger.Epoch) <= s.kept {
		return
	}
	s.kept = min(epoch, s.ledger.Epoch)
	for _, a := range s.shown.state.Absences {
		if g := s.sessions[a.Node]; g != nil {
			s.markDue(g)
		}
	}
}

func registered(n *ledger.Node) bool { return n != nil && n.Standing != ledger.Gone && n.BootCount > 0 }

// mayNotify reports whether a node may have the shown root. Any may if the whole roll is gone for good.
func (s *Sealer) mayNotify(p wire.Peer) bool {
	state := s.shown.state
	return state.MayShow(p, state.Epoch, s.kept) || !slices.ContainsFunc(state.Nodes, func(n *ledger.Node) bool {
		return registered(n) && state.Absence(n.ID) == nil && !slices.Contains(s.Lost, n.ID)
	})
}

// withheld returns the refusal of a root that the asking node must not be the first to keep, or nil.
func (p *public) withheld(from wire.Peer, epoch uint64) error {
	if from.IsSealer() || epoch > p.shown.state.Epoch || p.shown.state.MayShow(from, epoch, p.kept) {
		return nil
	}
	return wire.Failf(wire.Unavailable, "%v is new or has been away, and no other node has kept epoch %d yet", from, epoch)
}

// rollChange returns what the next seal is to say of absences.
func (s *Sealer) rollChange() (change ledger.RollChange) {
	now, limit := s.env.Now(), s.interval()+awayGrace
	var roll []wire.Peer
	all, waiting := 0, false
	for _, n := range s.ledger.Nodes {
		if !registered(n) {
			continue
		}
		all++
		heard, failed := s.health.Heard(n.ID)
		present := !failed && heard != 0 && now-heard <= limit
		switch a := s.ledger.Absence(n.ID); {
		case a == nil:
			if roll = append(roll, n.ID); !present && n.BootEpoch < s.ledger.Epoch && (failed || now-s.ledSince > limit) {
				change.Away = append(change.Away, n.ID)
			}
		case present && a.Back == 0:
			change.Back = append(change.Back, n.ID)
		case present && a.Back > s.kept && a.Back+1 < s.ledger.Epoch:
			waiting = true
		}
	}
	if waiting && now >= s.absenceLogAt {
		s.absenceLogAt = now + rollCallLogInterval
		s.env.Log().Warn("nodes that are new or were away get no root until another keeps one; start one of the others, or name all with --lost if they are gone for good", "silent", wire.Names(roll))
	}
	change.Away = change.Away[:min(len(change.Away), max(0, len(roll)-max(minRoll, all/2+1)))]
	change.Kept = s.kept
	return change
}

// offRoll reports whether a node can have a root beyond the log only if one on the roll has kept such a root, given the
// newest epoch of the log that any has shown. An old disk may end with a seal that was never committed, so that
// epoch must follow the one that recorded an absence.
func (s *Sealer) offRoll(n *ledger.Node, shown uint64) bool {
	a := s.ledger.Absence(n.ID)
	return n.BootCount == 0 && s.ledger.Epoch > 0 || a != nil && a.Back == 0 && a.Since < shown
}
