package node

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file passes each event to the parts that it concerns. Those mark what there is to do, and pass.go does it.

// Receive implements machine.Machine.
func (n *Node) Receive(from wire.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.SealerDown:
		n.onSealerDown(from, m)
		return
	case *wire.Doubt:
		n.peers.Doubt(from, m)
		return
	}
	if !from.IsSealer() {
		n.hearsay.NoteCaller(from)
		switch m := m.(type) {
		case *wire.Replicate:
			n.session.HearPulse(m.Pulse)
			n.links.Receive(from, m)
		case *wire.WantPages, *wire.SuppliedPages, *wire.Upcoming:
			n.cache.Receive(from, m)
		case *wire.Aids:
			n.aids.Receive(from, m)
		case *wire.Appeal:
			n.appeals.Passed(from, m)
		case *wire.Terms:
			n.terms.Receive(from, m)
		case *wire.WantHearsay:
			n.hearsay.Tell(from, m)
		case *wire.Hearsay:
			n.hearsay.Hear(from, m)
		}
		return
	}
	switch m := m.(type) {
	case *wire.CheckInRequest:
		n.env.Send(from, &wire.CheckIn{Asked: m.Asked, UnixMilli: n.env.Wall().UnixMilli()})
	case *wire.BootIs:
		n.hearsay.NoteBootIs(m)
		if err := n.session.BootIs(m); err != nil {
			n.env.Fail(err)
			return
		}
		n.shards.Soon()
	case *wire.Notice:
		n.onNotice(from, m)
	case *wire.Revoked:
		n.session.Revoked(m)
		n.shards.Soon()
	case *wire.Assignment:
		n.onAssignment(m)
	case *wire.Turns:
		n.parts.Called(from, m)
	case *wire.Receipts:
		n.appeals.Received(from, m)
	case *wire.Reuses:
		n.upkeep.LearnReuses(m)
	}
}

// onSealerDown passes a sealer's word on to the peers, one of which may have its home there.
func (n *Node) onSealerDown(from wire.Peer, m *wire.SealerDown) {
	if from.IsSealer() {
		for _, p := range n.peers.All() {
			n.env.Send(p.ID, m)
		}
	}
	if n.session.SealerDown(m.Sealer) {
		n.reattest()
	}
}

// PeerDown implements machine.Machine.
func (n *Node) PeerDown(id wire.Peer) {
	n.cache.PeerDown(id)
	if n.peers.Down(id) {
		n.review()
	} else if n.session.PeerDown(id) {
		n.reattest()
	}
	n.shards.Soon()
}

// reattest has a new home told of everything that is not sealed.
func (n *Node) reattest() {
	n.peers.Wake()
	for _, s := range n.shards.All() {
		s.Reattest()
		n.shards.Touch(s)
	}
	n.review()
	n.shards.Soon()
}

// Tick implements machine.Machine.
func (n *Node) Tick() {
	now := n.env.Now()
	if gap := now - n.lastTick; n.peers.Ticked(gap) {
		n.log.Excuse(gap)
	}
	n.lastTick = now
	if n.session.Tick() {
		n.reattest()
	}
	if n.session.TurnedLate() {
		n.peers.Wake()
		n.log.LogNewest()
		n.reads.KeepPastSoon()
	}
	n.hearsay.Tick()
	n.cache.Tick()
	n.heat.Tick(n.intake.Taken())
	if n.intake.Tick(); !n.intake.Idle() {
		n.peers.Stir()
	}
	n.schedule.Tick()
	n.tickPeers()
	n.schedule.TickRescue()
	n.room.Measure()
	n.disk.Tick()
	if n.allowance.SealLate {
		n.upkeep.SealIsLate(n.recovered.FailedRecoveries)
	}
	n.run(n.recovery.Tick(n.room.FitsPastCuts()))
	n.readers.Start()
	n.shards.Soon()
}

// TickDue implements machine.Sleeper. Retries and upkeep are not urgent, and
// ride on the ticks that review the shards.
func (n *Node) TickDue() time.Duration {
	return min(n.peers.Due(), n.schedule.Due(), n.session.Due(), n.cache.Due(), n.heat.Due())
}

// Answer implements machine.Machine. A node answers other nodes' repairs and recalls.
func (n *Node) Answer(_ wire.Peer, request wire.Message) (wire.Message, error) {
	switch r := request.(type) {
	case *wire.WantIDs:
		return n.ids.Answer(r), nil
	case *wire.MapRequest, *wire.TileRequest:
		return n.reads.AnswerPeer(request)
	case *wire.RepairRequest:
		return n.recovery.Answer(r)
	}
	return nil, wire.Failf(wire.Invalid, "a node does not answer a %T", request)
}

// onChecked follows the check of a peer's batch.
func (n *Node) onChecked(a *intake.Arrival) {
	if n.links.Checked(a) {
		n.appeals.ChargeRates(a.From.ID, a.Batch, a.Rated)
	}
}

// computed follows the computing of some batches of a shard, before they are attested.
func (n *Node) computed(s *shards.Shard, batches []*replica.Batch) {
	last := batches[len(batches)-1]
	n.appeals.Computed(s, batches)
	n.links.GiveRefunds(s, batches)
	n.terms.Computed(s, last)
	likelyCut := n.schedule.OfRound(s, batches[0].Seq, last.Seq)
	n.heat.OpenAhead(s, batches, s.Leads() && !likelyCut && n.schedule.RoundToCome())
	n.cache.Computed(s, last, likelyCut)
}

// published is called when more epochs are readable.
func (n *Node) published() {
	if !n.session.Interim() {
		select {
		case n.config.Sealed <- struct{}{}:
		default:
		}
	}
	n.intake.CountHeld()
	n.allowance.SizeWindow(n.commits.Bytes()) // The answers make senders fill it again.
	n.releaseAnswers()
}

// storeFailed ends the process (R13), unless the store only lacks room or descriptors.
func (n *Node) storeFailed(err error) {
	if errors.Is(err, store.ErrDiskFull) {
		n.room.NoteDiskFull()
	} else if !durable.IsShortage(err) {
		n.env.Fail(err)
	}
}

// reportDamage and reportFailedRead are for callers off the loop. The store has them before
// there is a recovery to tell, so they look for that only on the loop.
func (n *Node) reportDamage(number uint32, err error) {
	n.env.Post(func() { n.recovery.FoundDamaged(number, err) })
}

func (n *Node) reportFailedRead(number uint32, seq uint64) {
	n.env.Post(func() { n.recovery.DoubtPin(number, seq) })
}

func (n *Node) reportChecked(epoch uint64, err error) {
	if err != nil {
		n.env.Log().Error("an epoch has failed its check", "epoch", epoch, "error", err)
	}
	n.env.Post(func() {
		if n.log.Dormant() {
			n.peers.Stir()
		}
		n.log.NeedEpoch()
	})
}
