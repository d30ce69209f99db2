package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file gives aids to the backups that ask for them, and aided.go takes them (R19, R20).
//
//	primary ── batch, then extract ──> backup ── attests
//	   │                                 │ brief
//	   └────── batch, then brief ────> backup that stands by

// A backup that was sent a brief gets pulses as from a primary for relianceEpochs, since it must soon notice a failure.
const relianceEpochs = 8

// promises are what a primary has said will follow its newest batch. It closes no other until that is computed.
type promises struct {
	batch wire.Position
	to    []promised
	// briefed is the backup that was last promised briefs, for the batch briefedSeq of briefedIn, a generation.
	briefed               wire.Peer
	briefedSeq, briefedIn uint64
}

type promised struct {
	peer wire.Peer
	wire.Promise
}

// An outgoingAids gathers the aids for one peer until the end of the loop's pass.
type outgoingAids struct {
	list  []wire.Aid
	bytes int
}

// promise returns what to tell a peer with a batch.
func (n *Node) promise(p *peer, s *shard, batch *replica.Batch) wire.Promise {
	if !s.Leads() || batch != s.Head() || batch.Version != nil || len(batch.Body.Writes()) == 0 {
		return 0
	}
	if tracked(s).promises.batch != batch.Position {
		n.choosePromises(s, batch)
	}
	if i := slices.IndexFunc(tracked(s).promises.to, func(to promised) bool { return to.peer == p.ID }); i >= 0 {
		return tracked(s).promises.to[i].Promise
	}
	return 0
}

func (n *Node) choosePromises(s *shard, batch *replica.Batch) {
	ps, briefed := &tracked(s).promises, n.chooseBriefed(s, batch)
	if ps.batch, ps.to = batch.Position, ps.to[:0]; briefed != 0 {
		ps.briefed, ps.briefedSeq, ps.briefedIn = briefed, batch.Seq, batch.Body.Generation
	}
	for _, id := range s.State().Members {
		var promise wire.Promise
		if p := n.peers.Get(id); p == nil {
			continue
		} else if peers.Lists(p.Pulse.WantsExtracts, s.Shard()) && !n.peers.Silent(p) {
			promise = wire.ExtractFollows
		}
		if id == briefed {
			promise = wire.BriefsFollow
		} else if briefed != 0 {
			promise |= wire.BriefIsOwed
		}
		if promise != 0 {
			ps.to = append(ps.to, promised{id, promise})
		}
	}
}

// chooseBriefed returns the backup that is to get briefs of a batch, or zero. That one attests nothing more
// until the batch is sealed, so the other must be fit to. Parts are tried on whole pages, and
// the sizes of large pages count against a node's memory, so a brief would not do for those.
func (n *Node) chooseBriefed(s *shard, batch *replica.Batch) wire.Peer {
	state, ps := s.State(), &tracked(s).promises
	asks := func(id wire.Peer) bool {
		p := n.peers.Get(id)
		return p != nil && peers.Lists(p.Pulse.WantsBriefs, s.Shard())
	}
	i := slices.IndexFunc(state.Members, asks)
	if i < 0 || len(batch.Body.Parts()) > 0 || n.store.LargestPageBytes(s.Shard()) > 0 {
		return 0
	}
	id := state.Members[i]
	other := thirdMember(state, n.config.Self, id)
	if !n.peers.Able(id, s.Shard()) || !n.attestsInTime(other, s) || asks(other) ||
		ps.briefed == other && ps.briefedIn == state.Generation && ps.briefedSeq > state.Cut.Seq {
		return 0
	}
	return id
}

// attestsInTime reports whether nothing is known to keep a peer from attesting a shard's batches at once.
func (n *Node) attestsInTime(id wire.Peer, s *shard) bool {
	if !n.peers.Able(id, s.Shard()) {
		return false
	}
	pulse := &n.peers.Get(id).Pulse
	return !pulse.SlowDisk && !pulse.Stuck && !pulse.Deaf
}

// thirdMember returns the first member of a shard that is neither of two, or zero.
func thirdMember(state *wire.ShardState, a, b wire.Peer) wire.Peer {
	if i := slices.IndexFunc(state.Members, func(id wire.Peer) bool { return id != a && id != b }); i >= 0 {
		return state.Members[i]
	}
	return 0
}

// owedAids returns who waits for aids from this node for a batch, and for which.
func (n *Node) owedAids(s *shard, batch *replica.Batch) []promised {
	if tracked(s).promises.batch == batch.Position {
		return tracked(s).promises.to
	} else if batch.Promise.Has(wire.BriefIsOwed) {
		return []promised{{n.otherBackup(s), wire.BriefsFollow}}
	}
	return nil
}

// sendAids follows the computing of a shard's batches.
func (n *Node) sendAids(t *task) {
	for i, batch := range t.batches {
		owed, given := n.owedAids(t.shard, batch), false
		for _, to := range owed {
			p, aid := n.peers.Get(to.peer), wire.Aid{Shard: t.shard.Shard(), Batch: batch.Position, Data: t.aids[i].Extract}
			// Each aid has bytes of its own, since flushAids gives them away.
			switch {
			case p == nil || !to.Has(wire.ExtractFollows|wire.BriefsFollow):
				continue
			case to.Has(wire.BriefsFollow):
				aid.IsBrief, aid.Data = true, spare.Copy(t.aids[i].Brief)
				p.RelyUntil(n.env.Now() + relianceEpochs*n.config.Settings.EpochInterval)
			case given:
				aid.Data = spare.Copy(aid.Data)
			default:
				given = true
			}
			linkTo(p).aids.list, linkTo(p).aids.bytes = append(linkTo(p).aids.list, aid), linkTo(p).aids.bytes+len(aid.Data)
		}
		for _, to := range owed {
			if p := n.peers.Get(to.peer); p != nil && linkTo(p).aids.bytes >= peers.MaxMessageBytes {
				n.flushAids(p)
			}
		}
		spare.Give(t.aids[i].Brief)
	}
}

func (n *Node) flushAids(p *peer) {
	if list := linkTo(p).aids.list; len(list) > 0 {
		linkTo(p).aids = outgoingAids{}
		n.env.Send(p.ID, &wire.Aids{Pulses: n.peers.Pulses(), List: list})
		for _, aid := range list {
			spare.Give(aid.Data)
		}
	}
}
