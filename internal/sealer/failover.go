package sealer

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps a fault from costing its writes a whole epoch. Nodes are told
// when a sealer falls silent, and for a moment after a fault the leader makes
// interim seals between the regular ones. See journal/failover.md.

const (
	// From standbyNodes on, nodes keep a connection to a second sealer. With fewer
	// their handshakes are quick, and it would only keep them awake.
	standbyNodes = 128

	// Interim seals are 1/interimPart of an epoch from each other and from the regular ones.
	interimPart = 5
	// They go on for an epoch after a fault. Each costs every node a notice, so a run
	// of faults gets them for at most hurryEpochs of every hurryCycleEpochs.
	hurryEpochs, hurryCycleEpochs = 2, 5
	// Epochs shorter than minHurriedEpoch are over before a fault is noticed.
	minHurriedEpoch = time.Second
)

type failover struct {
	standbys map[wire.Peer]wire.Peer // the home of each node that would come here next

	hurryFrom, hurryUntil time.Duration
	interimAt             time.Duration
	reliefRestsUntil      time.Duration

	interim bool // the newest seal was not a regular one
}

// watchSealers tells nodes of a sealer that has fallen silent. They tell their
// peers, and so its own nodes hear of it long before they would miss a notice.
func (s *Sealer) watchSealers() {
	silent := s.presence.Tick(s.env.Now())
	for _, p := range silent {
		m := &wire.SealerDown{Sealer: p}
		for _, node := range s.toTell(p) {
			s.env.Send(node, m)
		}
	}
	if len(silent) > 0 {
		s.hurry()
	}
}

// callLeader starts a call that shows whether the leader can be reached, if one is due.
func (s *Sealer) callLeader() {
	leader := s.log.Leader()
	if !s.presence.StartCall(leader, s.env.Now()) {
		return
	}
	var err error
	s.env.Go(machine.Urgent, func() { _, err = s.env.Call(leader, &wire.ReadinessRequest{}) }, func() {
		if s.presence.EndCall(leader, err, s.env.Now()) {
			s.env.Send(leader, &wire.CannotCall{})
		}
	})
}

// toTell returns the nodes of a silent sealer that stand by here, or if there are none those that are at home here.
func (s *Sealer) toTell(silent wire.Peer) (nodes []wire.Peer) {
	for node, home := range s.standbys {
		if home == silent {
			nodes = append(nodes, node)
		}
	}
	if slices.Sort(nodes); len(nodes) > 0 {
		return nodes
	}
	for _, g := range s.sessionList {
		nodes = append(nodes, g.node)
	}
	return nodes
}

// wantsStandbys reports whether so many nodes are to keep a second connection. They
// are not if those would take the places that first ones need.
func (s *Sealer) wantsStandbys(nodes int) bool {
	return nodes >= standbyNodes && (s.MaxConnections == 0 || 2*nodes/len(s.Seats.Seats()) <= s.MaxConnections*15/16)
}

// noteGrants logs the failovers of an entry that is about to be applied, and hurries for them. It does not for
// those that only end batches which grew too old. That is overload, and interim seals would add to every node's work.
func (s *Sealer) noteGrants(grants []ledger.Grant) {
	var from []wire.Peer
	late := 0
	for _, g := range grants {
		if shard := s.ledger.Shard(g.Shard); shard != nil && shard.Generation == g.Generation && shard.Primary != 0 {
			from = append(from, shard.Primary)
			s.health.Unsettle(shard.Primary)
			if c := s.complaintsByShard[g.Shard]; c != nil && c.generation == g.Generation && c.late {
				late++
			}
		}
	}
	if len(from) == 0 || !s.current {
		return
	}
	if late < len(from) {
		s.hurry()
	}
	if s.term != 0 {
		shards := len(from)
		slices.Sort(from)
		s.env.Log().Info("primaries fail over", "shards", shards, "from", slices.Compact(from), "only_late", late)
	}
}

// hurry asks for interim seals, for the writes that a fault has held up.
func (s *Sealer) hurry() {
	now, interval := s.env.Now(), s.interval()
	if interval < minHurriedEpoch {
		return
	}
	if s.hurryFrom == 0 || now-s.hurryFrom > hurryCycleEpochs*interval {
		s.hurryFrom = now
	}
	if now >= s.hurryUntil {
		s.interimAt = now + interval/interimPart
	}
	s.hurryUntil = min(now+interval, s.hurryFrom+hurryEpochs*interval)
}

func (s *Sealer) interimDue() bool {
	now := s.env.Now()
	return now < s.hurryUntil && now >= s.interimAt && now+s.interval()/interimPart <= s.sealAt
}

// sealInterim seals the cuts that are ready, if any are, and leaves the schedule as it is.
func (s *Sealer) sealInterim() {
	if cuts := s.cuts(); len(cuts) > 0 && s.interimDue() {
		s.propose(&ledger.Seal{Cuts: cuts, Interim: true}, 0)
	}
	s.interimAt = s.env.Now() + checkAheadPause
}

func (s *Sealer) noteSeal(seal *ledger.Seal) {
	s.offers.Sealed(seal.Epoch)
	s.interim, s.interimAt = seal.Interim, max(s.interimAt, s.env.Now()+s.interval()/interimPart)
}

// judgedLag is Settings.JudgedLag, which stands for a time, with the interim seals of that time added.
func (s *Sealer) judgedLag() uint64 {
	lag := s.Settings.JudgedLag()
	return max(lag, s.ledger.Epoch-s.ledger.Interims.Back(s.ledger.Epoch, lag))
}
