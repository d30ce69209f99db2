package aids

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file gives aids to the backups that ask for them, and take.go takes them (R19, R20).
//
//	primary ── batch, then multiproof ──> backup ── attests
//	   │                                    │ state diff
//	   └───── batch, then state diff ────> backup that stands by

// A backup that was sent a state diff gets pulses as from a primary for relianceEpochs, since it must soon notice a failure.
const relianceEpochs = 8

// promises are what a primary has said will follow its newest batch. It closes no other until that is computed.
type promises struct {
	batch wire.Position
	to    []promised
	// standby is the backup that was last promised state diffs, for the batch standbySeq of standbyIn, a generation.
	standby               wire.Peer
	standbySeq, standbyIn uint64
}

type promised struct {
	peer wire.Peer
	wire.Promise
}

// An outgoing gathers the aids for one peer until the end of the loop's pass.
type outgoing struct {
	list  []wire.Aid
	bytes int
}

// Promise returns what to tell a peer with a batch.
func (x *Exchange) Promise(p *peers.Peer, s *shards.Shard, batch *replica.Batch) wire.Promise {
	if !s.Leads() || batch != s.Head() || batch.Version != nil || len(batch.Body.Writes()) == 0 {
		return 0
	}
	if promisesOf(s).batch != batch.Position {
		x.choosePromises(s, batch)
	}
	if i := slices.IndexFunc(promisesOf(s).to, func(to promised) bool { return to.peer == p.ID }); i >= 0 {
		return promisesOf(s).to[i].Promise
	}
	return 0
}

func (x *Exchange) choosePromises(s *shards.Shard, batch *replica.Batch) {
	ps, standby := promisesOf(s), x.chooseStandby(s, batch)
	if ps.batch, ps.to = batch.Position, ps.to[:0]; standby != 0 {
		ps.standby, ps.standbySeq, ps.standbyIn = standby, batch.Seq, batch.Body.Generation
	}
	for _, id := range s.State().Members {
		var promise wire.Promise
		if p := x.peers.Get(id); p == nil {
			continue
		} else if peers.Lists(p.Pulse.WantsMultiproofs, s.Shard()) && !x.peers.Silent(p) {
			promise = wire.MultiproofFollows
		}
		if id == standby {
			promise = wire.StateDiffsFollow
		} else if standby != 0 {
			promise |= wire.StateDiffIsOwed
		}
		if promise != 0 {
			ps.to = append(ps.to, promised{id, promise})
		}
	}
}

// chooseStandby returns the backup that is to get state diffs of a batch, or zero. That one attests nothing more
// until the batch is sealed, so the other must be fit to. Parts are tried on whole pages, and
// the sizes of large pages count against a node's memory, so a state diff would not do for those.
func (x *Exchange) chooseStandby(s *shards.Shard, batch *replica.Batch) wire.Peer {
	state, ps := s.State(), promisesOf(s)
	asks := func(id wire.Peer) bool {
		p := x.peers.Get(id)
		return p != nil && peers.Lists(p.Pulse.WantsStateDiffs, s.Shard())
	}
	i := slices.IndexFunc(state.Members, asks)
	if i < 0 || len(batch.Body.Parts()) > 0 || x.store.LargestPageBytes(s.Shard()) > 0 {
		return 0
	}
	id := state.Members[i]
	other := thirdMember(state, x.session.Self(), id)
	if !x.peers.Able(id, s.Shard()) || !x.attestsInTime(other, s) || asks(other) ||
		ps.standby == other && ps.standbyIn == state.Generation && ps.standbySeq > state.Cut.Seq {
		return 0
	}
	return id
}

// attestsInTime reports whether nothing is known to keep a peer from attesting a shard's batches at once.
func (x *Exchange) attestsInTime(id wire.Peer, s *shards.Shard) bool {
	if !x.peers.Able(id, s.Shard()) {
		return false
	}
	pulse := &x.peers.Get(id).Pulse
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
func (x *Exchange) owedAids(s *shards.Shard, batch *replica.Batch) []promised {
	if promisesOf(s).batch == batch.Position {
		return promisesOf(s).to
	} else if batch.Promise.Has(wire.StateDiffIsOwed) {
		return []promised{{x.otherBackup(s), wire.StateDiffsFollow}}
	}
	return nil
}

// send follows the computing of a shard's batches.
func (x *Exchange) send(s *shards.Shard, batches []*replica.Batch, uses []Use) {
	for i, batch := range batches {
		owed, given := x.owedAids(s, batch), false
		for _, to := range owed {
			p, aid := x.peers.Get(to.peer), wire.Aid{Shard: s.Shard(), Batch: batch.Position, Data: uses[i].Multiproof}
			// Each aid has bytes of its own, since Flush gives them away.
			switch {
			case p == nil || !to.Has(wire.MultiproofFollows|wire.StateDiffsFollow):
				continue
			case to.Has(wire.StateDiffsFollow):
				aid.IsStateDiff, aid.Data, aid.Result = true, spare.Copy(uses[i].StateDiff), batch.Data
				p.RelyUntil(x.env.Now() + relianceEpochs*x.session.Interval())
			case given:
				aid.Data = spare.Copy(aid.Data)
			default:
				given = true
			}
			linkTo(p).out.list, linkTo(p).out.bytes = append(linkTo(p).out.list, aid), linkTo(p).out.bytes+len(aid.Data)
		}
		for _, to := range owed {
			if p := x.peers.Get(to.peer); p != nil && linkTo(p).out.bytes >= peers.MaxMessageBytes {
				x.Flush(p)
			}
		}
		spare.Give(uses[i].StateDiff)
	}
}

// Flush sends p the aids that have gathered for it.
func (x *Exchange) Flush(p *peers.Peer) {
	if list := linkTo(p).out.list; len(list) > 0 {
		linkTo(p).out = outgoing{}
		x.env.Send(p.ID, &wire.Aids{Pulses: x.peers.Pulses(), List: list})
		for _, aid := range list {
			spare.Give(aid.Data)
		}
	}
}
