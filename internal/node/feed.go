package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file decides who sends a follower its batches. A primary that sent them to
// every mirror would spend its core on that, so it sends to one mirror of each
// group, which passes them on.

const groupMirrors = 8

// feeder returns the node that should send id the batches of a shard.
func feeder(state *wire.ShardState, id wire.Peer) wire.Peer {
	if i := slices.Index(state.Mirrors, id); i > 0 && i%groupMirrors > 0 {
		return state.Mirrors[i-i%groupMirrors]
	}
	return state.Primary
}

// neighbours reports whether two followers of a shard have anything to tell each other.
func neighbours(state *wire.ShardState, a, b wire.Peer) bool {
	return !slices.Contains(state.Mirrors, a) || !slices.Contains(state.Mirrors, b) || feeder(state, a) == b || feeder(state, b) == a
}

// liveFeeder is feeder, with the primary in place of a mirror that is silent.
func (n *Node) liveFeeder(state *wire.ShardState, id wire.Peer) wire.Peer {
	from := feeder(state, id)
	if p := n.peers.byID[from]; p != nil && n.silent(p) {
		return state.Primary
	}
	return from
}

// feed sends a batch, unless it is nil, to the followers that get theirs from this node.
func (n *Node) feed(s *shard, step *replica.Step) {
	if step == nil || !s.Leads() && !n.mirrors(s) {
		return
	}
	for _, id := range s.State().Followers() {
		if p := n.peers.byID[id]; p != nil && n.liveFeeder(s.State(), id) == n.config.Self {
			n.sendBatch(p, s, step)
		}
	}
}

// resend sends a follower the batches after seq, if it may ask this node for them.
func (n *Node) resend(s *shard, p *peer, seq uint64) {
	switch {
	case s.Leads() && s.State().Follows(p.id):
		for _, step := range s.After(seq) {
			n.sendBatch(p, s, step)
		}
	case n.mirrors(s) && feeder(s.State(), p.id) == n.config.Self:
		// A mirror that is still copying has batches, but no chain.
		s.Steps(func(step *replica.Step) {
			if step.Seq > seq {
				n.sendBatch(p, s, step)
			}
		})
	}
}

// askResend asks for a shard's batches after seq.
func (n *Node) askResend(s *shard, seq uint64) {
	if p := n.peers.byID[n.liveFeeder(s.State(), n.config.Self)]; p != nil {
		p.out.Resends = append(p.out.Resends, wire.Resend{Shard: s.Shard(), Seq: seq})
	}
}

// A newcomer is a learner or mirror of a shard that has just got a feeder, or another.
type newcomer struct {
	shard *shard
	id    wire.Peer
}

func appendNewcomers(all []newcomer, s *shard, next *wire.ShardState) []newcomer {
	for _, id := range slices.Concat(next.Learners, next.Mirrors) {
		if was := s.State(); !was.Follows(id) || feeder(was, id) != feeder(next, id) {
			all = append(all, newcomer{s, id})
		}
	}
	return all
}

// welcome gets newcomers the unsealed batches. Whichever of the two hears of the other
// first speaks in vain, so both do. A batch that was missed would cost another repair.
func (n *Node) welcome(newcomers []newcomer) {
	for _, c := range newcomers {
		state := c.shard.State()
		if p := n.peers.byID[c.id]; p != nil && feeder(state, c.id) == n.config.Self {
			n.resend(c.shard, p, state.Cut.Seq)
		} else if c.id == n.config.Self && c.shard.life != absent {
			n.askResend(c.shard, state.Cut.Seq)
		}
	}
}
