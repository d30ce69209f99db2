package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file is a node's part in a quick failover: it leaves a silent sealer, and
// gets the writes of a failed primary into the sealers' interim seals.

// A peer whose pulse is quietAfter late will send no more batches in time.
const quietAfter = 100 * time.Millisecond

// givesWay reports whether this node has only just got s, and leaves it to a preferred member that had it
// before. That one cannot offer to lead until a pulse has told it of its quorum.
func (n *Node) givesWay(s *shard) bool {
	return n.env.Now()-s.OpenedAt() < 4*peers.PulseInterval && n.peers.Able(s.State().Members[0], s.Shard())
}

// lastSealed has a backup's copy of the batches that were sealed a moment ago, for as long as a
// primary may be silent unnoticed. One that dies may have sent them to only one backup. The shard
// then has no quorum until the other has them, and a repair would take far longer than passing them on.
type lastSealed struct {
	batches [][]byte
	seq     uint64 // of the last of them
	until   time.Duration
	asked   uint64 // the first batch of the last gap that this node has asked to have filled
	// The other backup asks only once, and may have heard of the seal first.
	early struct {
		by         *peer
		seq, epoch uint64
	}
}

// answerResend sends p the batches after seq. If p knew of a later epoch, it gets those that it sealed when this node does too.
func (n *Node) answerResend(s *shard, p *peer, seq, epoch uint64) {
	if early := &tracked(s).lastSealed.early; epoch > n.session.Epoch() && !s.Leads() {
		early.by, early.seq, early.epoch = p, seq, epoch
	}
	n.resend(s, p, seq)
}

func (n *Node) keepSealed(s *shard, batches [][]byte) {
	if k := &tracked(s).lastSealed; s.Member() && !s.Leads() && !n.memory.Short() {
		k.batches, k.seq, k.until = batches, s.Base().Seq, n.env.Now()+liveness.Silence
	}
}

// reviewLastSealed lets old batches go, and asks the other backup for those that a quiet
// primary owes, or that were sealed while this node was starting.
func (n *Node) reviewLastSealed(s *shard) {
	k, now, state := &tracked(s).lastSealed, n.env.Now(), s.State()
	if now >= k.until {
		k.batches = nil
	}
	if k.early.by != nil && n.session.Epoch() >= k.early.epoch {
		n.resendSealed(s, k.early.by, k.early.seq)
		k.early.by = nil
	}
	if !s.Listed() || !s.Member() || s.Base() == nil || s.Linked() || k.asked == s.Head().Seq+1 {
		return
	}
	quiet := func(id wire.Peer) bool {
		p := n.peers.Get(id)
		return p != nil && p.Pulse.Boot != 0 && (p.Broken() || p.Unheard(now) > p.Pulse.Next+quietAfter)
	}
	if s.Serves() && !slices.ContainsFunc(state.Members, quiet) {
		return
	}
	// The wait before a repair starts again, but only once for each gap, or it might never end.
	k.asked = s.Head().Seq + 1
	s.ExpectBatches()
	for _, id := range state.Members {
		if p := n.peers.Get(id); p != nil && !quiet(id) {
			linkTo(p).out.Resends = append(linkTo(p).out.Resends, wire.Resend{Shard: s.Shard(), Seq: s.Base().Seq})
		}
	}
}

// resendSealed sends a member the sealed batches after seq that resend would not. They
// need no proofs, since the cut's hash vouches for them.
func (n *Node) resendSealed(s *shard, p *peer, seq uint64) {
	if !slices.Contains(s.State().Members, p.ID) {
		return
	}
	k := &tracked(s).lastSealed
	for i, raw := range k.batches {
		if k.seq+uint64(i+1) > seq+uint64(len(k.batches)) {
			n.sendBatch(p, s, &replica.Batch{Raw: raw})
		}
	}
	for _, batch := range s.After(seq) {
		if !s.Leads() && batch.Seq <= s.State().Cut.Seq {
			n.sendBatch(p, s, batch)
		}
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
