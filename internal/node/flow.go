package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file tells flow control, which package pace decides, what the shards and peers hold. A backup gives a
// refund for each batch that it has computed, and a write keeps its place in the primary's
// window until the first comes. Refunds only pace senders: no promise rests on one, and
// the seal frees the place of a write whose refund was lost.

// A shardFlow is where a primary's writes to one shard are on their way.
type shardFlow struct {
	refundSeq     uint64 // the newest batch with a refund
	finishedBytes int64  // of the unsealed batches up to there that this node has computed too
}

// expectRefunds notes a batch that this node has just closed.
func (n *Node) expectRefunds(s *shard, batch *replica.Batch) {
	for _, id := range s.State().Members {
		if p := n.peers.Get(id); p != nil {
			linkTo(p).debt.Add(wire.Refund{Shard: s.Shard(), Seq: batch.Seq}, batch.PlainBytes(), n.env.Now())
		}
	}
}

// owedRefunds wait for the next message to their primary.
type owedRefunds struct {
	list  []wire.Refund
	bytes int // of their batches
}

// giveRefunds follows the computing of another node's batches.
func (n *Node) giveRefunds(s *shard, batches []*replica.Batch) {
	if p := n.peers.Get(s.State().Primary); p != nil && s.Member() && s.Serves() && !n.peers.Silent(p) {
		for _, batch := range batches {
			linkTo(p).refunds.list = append(linkTo(p).refunds.list, wire.Refund{Shard: s.Shard(), Seq: batch.Seq})
			linkTo(p).refunds.bytes += len(batch.Raw)
		}
	}
}

// attachRefunds adds p's refunds to a message that is leaving anyway, or makes one if they
// are for many writes. They are held back while the store is too far behind to take more.
func (n *Node) attachRefunds(p *peer, leaving bool) {
	if (leaving || linkTo(p).refunds.bytes >= peers.MaxMessageBytes/4) && !n.allowance.StoreBehind(n.commits.Bytes(), n.env.Now()) {
		linkTo(p).out.Refunds, linkTo(p).refunds = linkTo(p).refunds.list, owedRefunds{}
	}
}

func (n *Node) onRefunds(p *peer, refunds []wire.Refund) {
	for _, r := range refunds {
		bytes, lag, owed := linkTo(p).debt.Pay(r, n.env.Now())
		if s := n.shards.Get(r.Shard); owed && s != nil && r.Seq > tracked(s).flow.refundSeq {
			tracked(s).flow.refundSeq = r.Seq
			n.allowance.Speed.Finished(bytes, lag)
			n.shards.Touch(s)
		}
	}
}

// inLine reports whether a backup is still working its way to a batch, or its attestation
// to the sealers. Sending the batch again would only add to what holds them up.
func (n *Node) inLine(s *shard, batch *replica.Batch) bool {
	if _, waited := s.Waited(); batch.Seq <= tracked(s).flow.refundSeq && waited < pace.MaxLag {
		return true
	}
	refund := wire.Refund{Shard: s.Shard(), Seq: batch.Seq}
	return slices.ContainsFunc(s.State().Members, func(id wire.Peer) bool {
		return n.peers.Able(id, s.Shard()) && linkTo(n.peers.Get(id)).debt.Nears(refund, n.env.Now())
	})
}

// countFinished brings the allowance up to date with a shard that has advanced.
func (n *Node) countFinished(s *shard) {
	var bytes int64
	if n.parts.Count(s); s.Leads() {
		for _, batch := range s.After(0) {
			if batch.Version != nil && batch.Seq <= tracked(s).flow.refundSeq {
				bytes += int64(batch.PlainBytes())
			}
		}
	}
	n.allowance.FinishedBytes, tracked(s).flow.finishedBytes = n.allowance.FinishedBytes+bytes-tracked(s).flow.finishedBytes, bytes
}

// reviewDebts finds out how much the slowest backup that is worth waiting for is behind.
// One that has failed is not, nor is one whose disk alone is slow.
func (n *Node) reviewDebts() {
	now, debts := n.env.Now(), make([]*pace.Debt, len(n.peers.All()))
	for i, p := range n.peers.All() {
		excused := p.Suspected() || p.Pulse.SlowDisk && !n.log.Slow()
		linkTo(p).debt.Review(now, func(shard uint32) bool { return excused || p.Lacks(shard) })
		debts[i] = &linkTo(p).debt
	}
	n.allowance.OverdueBytes, n.debtsAt = pace.Overdue(debts, min(now-n.debtsAt, peers.PauseThreshold)), now
}
