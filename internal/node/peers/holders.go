package peers

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file says which of a shard's other holders this node can count on, and for what.

// ReviewQuorum sets s.Quorum, by whether another member could attest beside this node.
func (ps *Set) ReviewQuorum(s *shards.Shard) {
	s.Quorum = slices.ContainsFunc(s.State().Members, func(id wire.Peer) bool { return ps.Able(id, s.Shard()) })
}

// AbleMembers counts the others that are known to have the sealed cut.
func (ps *Set) AbleMembers(s *shards.Shard) (able int) {
	for _, id := range s.State().Members {
		if ps.Able(id, s.Shard()) {
			able++
		}
	}
	return able
}

// Provers counts those of them that have checked it.
func (ps *Set) Provers(s *shards.Shard) (provers int) {
	for _, id := range s.State().Members {
		if ps.Proves(id, s.Shard()) {
			provers++
		}
	}
	return provers
}

// ManyCheck reports whether over a quarter of the peers say that they have copies to check, as after a power cut.
func (ps *Set) ManyCheck() bool {
	checking := 0
	for _, p := range ps.ordered {
		if len(p.Pulse.Unchecked) > 0 && !ps.Silent(p) {
			checking++
		}
	}
	return checking*4 > len(ps.ordered)
}

// Vital reports whether s has no quorum without this node's copy.
//
// It takes a member that has yet to be heard from to be well, or all shards would be vital at a start.
// A learner is vital too, so that a shard's last copy is copied ahead of all others. To a learner,
// a member that is starting counts as able, since it will be ready long before.
func (ps *Set) Vital(s *shards.Shard) bool {
	able := 0
	for _, id := range s.State().Members {
		if p := ps.byID[id]; p != nil && !ps.Silent(p) && (!p.Lacks(s.Shard()) || Lists(p.Pulse.Unchecked, s.Shard()) && !s.Member()) {
			able++
		}
	}
	return able < 2 && s.Follows()
}

// Sources lists the nodes to repair a shard from, best first: those known to
// hold it, and among them backups before the primary, which is usually busier. A replica that is only behind
// turns to learners after the members, since a new copy cannot tell what has changed.
func (ps *Set) Sources(s *shards.Shard) (sources []recovery.Source) {
	state := s.State()
	var best, primary, copies, rest, stuck []wire.Peer
	for _, id := range slices.Concat(state.Followers(), state.Leaving) {
		switch p := ps.byID[id]; {
		case id == ps.session.Self():
		case p != nil && ps.Silent(p):
			if p.Pulse.Stuck && p.Unheard(ps.env.Now()) < liveness.Silence {
				stuck = append(stuck, id)
			}
		// A new learner has had no pulse yet, and takes the members to be well.
		case !ps.Able(id, s.Shard()) && (p == nil || p.Pulse.Boot != 0 || !slices.Contains(state.Members, id)):
			rest = append(rest, id)
		case id == state.Primary:
			primary = append(primary, id)
		case !s.Is(recovery.Absent) && !slices.Contains(state.Members, id):
			copies = append(copies, id)
		case p != nil && ps.busierThan(p, state.Primary):
			copies = append(copies, id)
		default:
			best = append(best, id)
		}
	}
	// Nodes that copy one shard at the same time share its holders.
	first := ps.session.Self().Number() % max(1, len(best))
	for _, id := range slices.Concat(best[first:], best[:first], primary, copies, rest) {
		source := recovery.Source{ID: id}
		if p := ps.byID[id]; p != nil { // One that only keeps old epochs is no peer.
			source.Gone = &p.gone
		}
		sources = append(sources, source)
	}
	// A full disk can still be read. A hung one would hold the repair up, so they are the last hope.
	if len(best)+len(primary)+len(copies) == 0 {
		for _, id := range stuck {
			sources = append(sources, recovery.Source{ID: id})
		}
	}
	return sources
}

// busierThan reports whether p has said that it has far less time than another peer.
func (ps *Set) busierThan(p *Peer, id wire.Peer) bool {
	const farPercent = 25
	other := ps.byID[id]
	return other != nil && !other.Pulse.Behind && (p.Pulse.Behind || int(p.Pulse.BusyPercent) > int(other.Pulse.BusyPercent)+farPercent)
}

// CopyStalled reports whether this node has nobody to copy s from, or has just failed to.
func (ps *Set) CopyStalled(s *shards.Shard) bool {
	return s.FailedSince(ps.env.Now()-ps.session.Interval()) || len(ps.Sources(s)) == 0
}

// MayNeedMend reports whether s lacks the sealed cut here or has yet to check it, and is not known to have it on both
// other members. One alone may find its damage only as it is copied.
func (ps *Set) MayNeedMend(s *shards.Shard) bool {
	return s.Member() && (!s.Whole() || !s.Linked()) && ps.Provers(s) < 2
}

// AllWell reports whether no peer is failing, has a slow disk, or has yet to recover or check some shard.
func (ps *Set) AllWell() bool {
	return !slices.ContainsFunc(ps.ordered, func(p *Peer) bool {
		return p.suspected || p.Pulse.SlowDisk || len(p.Pulse.Unready)+len(p.Pulse.Unchecked) > 0
	})
}

// Nodes that are behind are few while they are at most one in behindPart, or only one.
const behindPart = 4

// FewBehind reports whether few of this node and its peers are behind with their batches, given whether it is itself.
// The fault is then theirs, and the others do without them. Otherwise the load is too great, and its senders must slow down.
func (ps *Set) FewBehind(self bool) bool {
	behind := 0
	for _, p := range ps.ordered {
		if p.Pulse.Behind && !ps.Silent(p) {
			behind++
		}
	}
	if self {
		behind++
	}
	return behind <= max(1, (len(ps.ordered)+1)/behindPart)
}
