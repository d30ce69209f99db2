package node

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// This file carries flow control from a primary to its backups' stores. A backup gives a
// refund for each batch that it has computed, and a write keeps its place in the primary's
// window until the first comes. Refunds only pace senders: no promise rests on one, and
// the seal frees the place of a write whose refund was lost.

const (
	// A batch that the other backup has owed for maxLag takes a place in the window again, so
	// that senders slow down before that backup must drop batches. One that owes a batch for
	// hopelessLag is too slow to wait for, until it has caught up by itself.
	maxLag      = 2 * time.Second
	hopelessLag = 3 * maxLag
	// Nor is a backup waited for that alone has held senders up for maxStrain, since it may be
	// doing so on purpose. It must then keep up for strainRelief times as long.
	maxStrain    = 30 * time.Second
	strainRelief = 4
)

// A shardFlow is where a primary's writes to one shard are on their way.
type shardFlow struct {
	refundSeq     uint64 // the newest batch with a refund
	finishedBytes int64  // of the unsealed batches up to there that this node has computed too
}

// A debt is the batches for which a backup has yet to give refunds.
type debt struct {
	batches  map[wire.Refund]sentBatch
	hopeless bool
	overdue  int64         // bytes, at the last review
	strain   time.Duration // for which it alone has been overdue, less its relief
	wearying bool          // its strain has reached maxStrain, and not yet gone
	// The last refund came at paidAt, for a batch that was sent at paidUpTo.
	paidAt, paidUpTo time.Duration
}

type sentBatch struct {
	at    time.Duration
	bytes int
}

func (d *debt) add(batch *replica.Batch, now time.Duration) {
	if d.batches == nil {
		d.batches = map[wire.Refund]sentBatch{}
	}
	d.batches[wire.Refund{Shard: batch.Body.Shard, Seq: batch.Seq}] = sentBatch{now, batch.PlainBytes()}
}

// expectRefunds notes a batch that this node has just closed.
func (n *Node) expectRefunds(s *shard, batch *replica.Batch) {
	for _, id := range s.State().Members {
		if p := n.peers.byID[id]; p != nil {
			p.debt.add(batch, n.env.Now())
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
	if p := n.peers.byID[s.State().Primary]; p != nil && s.Member() && s.Serves() && !n.silent(p) {
		for _, batch := range batches {
			p.refunds.list = append(p.refunds.list, wire.Refund{Shard: s.Shard(), Seq: batch.Seq})
			p.refunds.bytes += len(batch.Raw)
		}
	}
}

// attachRefunds adds p's refunds to a message that is leaving anyway, or makes one if they
// are for many writes. They are held back while the store is too far behind to take more.
func (n *Node) attachRefunds(p *peer, leaving bool) {
	if (leaving || p.refunds.bytes >= maxReplicateBytes/4) && !n.storeBehind() {
		p.out.Refunds, p.refunds = p.refunds.list, owedRefunds{}
	}
}

// storeBehind reports whether much has waited for the store for long. A seal brings it a whole epoch's writes at once.
func (n *Node) storeBehind() bool {
	if n.commits.bytes < n.writes.heldLimit()/4 {
		n.commits.caughtUpAt = n.env.Now()
	}
	return n.env.Now()-n.commits.caughtUpAt > n.config.Settings.EpochInterval/2
}

func (n *Node) onRefunds(p *peer, refunds []wire.Refund) {
	for _, r := range refunds {
		b, owed := p.debt.batches[r]
		if !owed {
			continue
		}
		p.debt.paidAt, p.debt.paidUpTo = n.env.Now(), b.at
		if s := n.shards[r.Shard]; s != nil && r.Seq > s.flow.refundSeq {
			s.flow.refundSeq = r.Seq
			n.writes.speed.Finished(b.bytes, n.env.Now()-b.at < maxLag)
			n.touch(s)
		}
		delete(p.debt.batches, r)
	}
}

// inLine reports whether a backup is still working its way to a batch, or its attestation
// to the sealers. Sending the batch again would only add to what holds them up.
func (n *Node) inLine(s *shard, batch *replica.Batch) bool {
	if _, waited := s.Waited(); batch.Seq <= s.flow.refundSeq && waited < maxLag {
		return true
	}
	return slices.ContainsFunc(s.State().Members, func(id wire.Peer) bool {
		if !n.able(id, s.Shard()) {
			return false
		}
		d := &n.peers.byID[id].debt
		b, owed := d.batches[wire.Refund{Shard: s.Shard(), Seq: batch.Seq}]
		return owed && b.at >= d.paidUpTo && n.env.Now()-max(b.at, d.paidAt) < hopelessLag/2
	})
}

// countFinished brings the allowance up to date with a shard that has advanced.
func (n *Node) countFinished(s *shard) {
	var bytes int64
	if n.countParts(s); s.Leads() {
		for _, batch := range s.After(0) {
			if batch.Version != nil && batch.Seq <= s.flow.refundSeq {
				bytes += int64(batch.PlainBytes())
			}
		}
	}
	n.writes.finishedBytes, s.flow.finishedBytes = n.writes.finishedBytes+bytes-s.flow.finishedBytes, bytes
}

// reviewDebts finds out how much the slowest backup that is worth waiting for is behind.
// One that has failed is not, nor is one whose disk alone is slow.
func (n *Node) reviewDebts() {
	now := n.env.Now()
	elapsed, owing := min(now-n.peers.debtsAt, pauseThreshold), 0
	n.writes.overdueBytes, n.peers.debtsAt = 0, now
	for _, p := range n.peers.ordered {
		var overdue int64
		excused := p.suspected || p.pulse.SlowDisk && !n.slowDisk()
		maps.DeleteFunc(p.debt.batches, func(r wire.Refund, b sentBatch) bool {
			if now-b.at < maxLag {
				return false
			}
			if excused || p.lacks(r.Shard) {
				return true
			}
			overdue += int64(b.bytes)
			p.debt.hopeless = p.debt.hopeless || now-b.at >= hopelessLag
			return now-b.at >= hopelessLag
		})
		if p.debt.overdue, p.debt.hopeless = overdue, p.debt.hopeless && overdue > 0; overdue > 0 {
			owing++
		}
	}
	for _, p := range n.peers.ordered {
		d := &p.debt
		if d.overdue == 0 {
			d.strain = max(0, d.strain-elapsed/strainRelief)
		} else if owing == 1 { // If several are overdue, the load is too much for them.
			d.strain = min(d.strain+elapsed, maxStrain)
		}
		if d.wearying = d.strain == maxStrain || d.wearying && d.strain > 0; !d.hopeless && !d.wearying {
			n.writes.overdueBytes = max(n.writes.overdueBytes, d.overdue)
		}
	}
}
