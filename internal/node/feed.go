package node

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file sends each follower its batches, from the node that peers.Feeder names.

// askForFeeds runs at each pulse. Only a mirror knows that it is cut off, since the
// primary may well hear both it and its feeder.
func (n *Node) askForFeeds() {
	wanted := map[wire.Peer][]uint32{}
	for _, s := range n.shards.All() {
		if !s.Listed() || !s.Mirrored() {
			continue
		}
		if id := n.peers.LiveFeeder(s.State()); id != peers.Feeder(s.State(), n.config.Self) {
			wanted[id] = append(wanted[id], s.Shard())
		}
	}
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		n.env.Send(id, &wire.WantFeed{Shards: wanted[id]})
	}
}

// onWantFeed feeds a mirror until it has stopped asking, starting with the unsealed batches.
func (n *Node) onWantFeed(from wire.Peer, m *wire.WantFeed) {
	p := n.peers.Get(from)
	if p == nil {
		return
	}
	var begun []*shard
	for _, number := range m.Shards {
		if s := n.shards.Get(number); s != nil && s.Listed() && !n.feeds(s, p) {
			begun = append(begun, s)
		}
	}
	linkTo(p).wantsFeed, linkTo(p).wantsUntil = m.Shards, n.env.Now()+liveness.Silence
	for _, s := range begun {
		n.resend(s, p, s.State().Cut.Seq)
	}
	n.shards.Soon()
}

// feeds reports whether this node is to send p the batches of s.
func (n *Node) feeds(s *shard, p *peer) bool {
	state := s.State()
	if peers.Feeder(state, p.ID) == n.config.Self {
		return state.Follows(p.ID) && (s.Leads() || s.Mirrored())
	}
	return n.env.Now() < linkTo(p).wantsUntil && slices.Contains(linkTo(p).wantsFeed, s.Shard()) && slices.Contains(state.Mirrors, p.ID)
}

// feed sends a batch, unless it is nil, to the followers that get theirs from this node.
func (n *Node) feed(s *shard, batch *replica.Batch) {
	if batch == nil || !s.Leads() && len(s.State().Mirrors) == 0 {
		return
	}
	for _, id := range s.State().Followers() {
		if p := n.peers.Get(id); p != nil && n.feeds(s, p) {
			n.sendBatch(p, s, batch)
		}
	}
}

// resend sends a follower the batches after seq, if it may ask this node for them.
func (n *Node) resend(s *shard, p *peer, seq uint64) {
	n.resendSealed(s, p, seq)
	switch {
	case s.Leads() && s.State().Follows(p.ID):
		for _, batch := range s.After(seq) {
			n.sendBatch(p, s, batch)
		}
	case n.feeds(s, p):
		// A mirror that is still copying has batches, but no chain.
		s.Batches(func(batch *replica.Batch) {
			if batch.Seq > seq {
				n.sendBatch(p, s, batch)
			}
		})
	}
}

// askResend asks for a shard's batches after seq.
func (n *Node) askResend(s *shard, seq uint64) {
	if p := n.peers.Get(n.peers.LiveFeeder(s.State())); p != nil {
		linkTo(p).out.Resends = append(linkTo(p).out.Resends, wire.Resend{Shard: s.Shard(), Seq: seq})
	}
}

// A newcomer is a learner or mirror of a shard that has just got a feeder, or another.
type newcomer struct {
	shard *shard
	id    wire.Peer
}

func appendNewcomers(all []newcomer, s *shard, was, next *wire.ShardState) []newcomer {
	for _, id := range slices.Concat(next.Learners, next.Mirrors) {
		if !was.Follows(id) || peers.Feeder(was, id) != peers.Feeder(next, id) {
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
		if p := n.peers.Get(c.id); p != nil && peers.Feeder(state, c.id) == n.config.Self {
			n.resend(c.shard, p, state.Cut.Seq)
		} else if c.id == n.config.Self && !c.shard.Is(recovery.Absent) {
			n.askResend(c.shard, state.Cut.Seq)
		}
	}
}

// followers is the node as its schedule sees it.
type followers struct{ n *Node }

func (f followers) ExpectRefunds(s *shard, batch *replica.Batch) { f.n.expectRefunds(s, batch) }
func (f followers) Feed(s *shard, batch *replica.Batch)          { f.n.feed(s, batch) }
