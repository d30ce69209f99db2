package replication

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file tells flow control, which package pace decides, what the shards and peers hold. A backup gives a
// refund for each batch that it has computed, and a write keeps its place in the primary's
// window until the first comes. Refunds only pace senders: no promise rests on one, and
// the seal frees the place of a write whose refund was lost.

// A flow is where a primary's writes to one shard are on their way.
type flow struct {
	refundSeq     uint64 // the newest batch with a refund
	finishedBytes int64  // of the unsealed batches up to there that this node has computed too
}

var flowOf = shards.NewLocal[flow]()

// NewGeneration forgets the refunds of s, since the new primary numbers its batches from the sealed cut.
func (ls *Links) NewGeneration(s *shards.Shard) { flowOf(s).refundSeq = 0 }

// ExpectRefunds notes a batch that this node has just closed.
func (ls *Links) ExpectRefunds(s *shards.Shard, batch *replica.Batch) {
	for _, id := range s.State().Members {
		if p := ls.peers.Get(id); p != nil {
			linkTo(p).debt.Add(wire.Refund{Shard: s.Shard(), Seq: batch.Seq}, batch.PlainBytes(), ls.env.Now())
		}
	}
}

// owedRefunds wait for the next message to their primary.
type owedRefunds struct {
	list  []wire.Refund
	bytes int // of their batches
}

// GiveRefunds follows the computing of another node's batches.
func (ls *Links) GiveRefunds(s *shards.Shard, batches []*replica.Batch) {
	if p := ls.peers.Get(s.State().Primary); p != nil && s.Member() && s.Active() && !ls.peers.Silent(p) {
		for _, batch := range batches {
			linkTo(p).refunds.list = append(linkTo(p).refunds.list, wire.Refund{Shard: s.Shard(), Seq: batch.Seq})
			linkTo(p).refunds.bytes += len(batch.Raw)
		}
	}
}

// attachRefunds adds a link's refunds to a message that is leaving anyway, or makes one if they
// are for many writes. They are held back while the store is too far behind to take more.
func (ls *Links) attachRefunds(l *link, leaving bool) {
	if (leaving || l.refunds.bytes >= peers.MaxMessageBytes/4) && !ls.allowance.StoreBehind(ls.unstoredBytes(), ls.env.Now()) {
		l.out.Refunds, l.refunds = l.refunds.list, owedRefunds{}
	}
}

func (ls *Links) onRefunds(p *peers.Peer, refunds []wire.Refund) {
	for _, r := range refunds {
		bytes, lag, owed := linkTo(p).debt.Pay(r, ls.env.Now())
		if s := ls.shards.Get(r.Shard); owed && s != nil && r.Seq > flowOf(s).refundSeq {
			flowOf(s).refundSeq = r.Seq
			ls.allowance.Speed.Finished(bytes, lag)
			ls.shards.Touch(s)
		}
	}
}

// inLine reports whether a backup is still working its way to a batch, or its attestation
// to the sealers. Sending the batch again would only add to what holds them up.
func (ls *Links) inLine(s *shards.Shard, batch *replica.Batch) bool {
	if _, waited := s.Waited(); batch.Seq <= flowOf(s).refundSeq && waited < pace.MaxLag {
		return true
	}
	refund := wire.Refund{Shard: s.Shard(), Seq: batch.Seq}
	return slices.ContainsFunc(s.State().Members, func(id wire.Peer) bool {
		return ls.peers.Able(id, s.Shard()) && linkTo(ls.peers.Get(id)).debt.Nears(refund, ls.env.Now())
	})
}

// CountFinished brings the allowance up to date with a shard that has advanced.
func (ls *Links) CountFinished(s *shards.Shard) {
	var bytes int64
	if s.Leads() {
		for _, batch := range s.After(0) {
			if batch.Version != nil && batch.Seq <= flowOf(s).refundSeq {
				bytes += int64(batch.PlainBytes())
			}
		}
	}
	ls.allowance.FinishedBytes, flowOf(s).finishedBytes = ls.allowance.FinishedBytes+bytes-flowOf(s).finishedBytes, bytes
	assert.That(ls.allowance.FinishedBytes >= 0, "the finished bytes are the sum of the shards'")
}

// reviewDebts finds out how much the slowest backup that is worth waiting for is behind.
// One that has failed is not, nor is one whose disk alone is slow, or one of few that are behind.
func (ls *Links) reviewDebts() {
	now, debts := ls.env.Now(), make([]*pace.Debt, len(ls.peers.All()))
	ofFew := ls.peers.FewBehind(ls.behind())
	for i, p := range ls.peers.All() {
		excused := p.Suspected() || p.Pulse.SlowDisk && !ls.slowDisk() || p.Pulse.Behind && ofFew
		linkTo(p).debt.Review(now, func(shard uint32) bool { return excused || p.Lacks(shard) })
		debts[i] = &linkTo(p).debt
	}
	ls.allowance.OverdueBytes, ls.debtsAt = pace.Overdue(debts, min(now-ls.debtsAt, peers.PauseThreshold)), now
}
