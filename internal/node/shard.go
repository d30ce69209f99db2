package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
)

// A shard is a replica with what the node tracks about it.
type shard struct {
	*replica.Replica
	slice  *commitment.Slice // set with the first base, as is prover
	prover *commitment.Prover

	listed  bool // the newest notice names this node for it
	stored  bool // the store has it
	loaded  bool // the store was tried, so only a peer or a split can give it a base
	serving bool // its prover is offered to the read path
	damaged bool // it is to be reset as soon as no job uses it
	touched bool
	busy    bool // a job is loading, computing, repairing or dropping it
	outrun  bool // its repair has given up the batches since its cut, and takes no more
	commits int  // its retirements that have not reached the store
	retryAt time.Duration

	behindSince time.Duration // when it lost its link to the sealed cut, or zero
	behindEpoch uint64
	askAt       time.Duration // when to ask the primary for missing batches, or zero
	idsAt       time.Duration // when it may next ask for request ids
	idTries     int

	quorum   bool // another member can attest
	due      bool // its intake is to be closed as soon as it can be
	focus    focus
	splitAt  []byte
	splitDue bool
	choosing bool // a job is choosing splitAt
	warm     bool // it is read enough to keep opening terms ready

	start *stages // of a mirror that does not serve yet

	expectedSeq uint64 // the batch that the next seal should take, or zero

	writes uint64      // since the last report
	aging  []wire.Mark // its base now and then, to tell which terms have left the window
}

// shard returns the given shard, adding it if need be.
func (n *Node) shard(number uint32) *shard {
	s := n.shards[number]
	if s == nil {
		s = &shard{Replica: replica.New(host{n}, n.config.Self, n.boot, number)}
		n.shards[number] = s
	}
	return s
}

// stateOf returns the sealers' record of a shard that lists this node, or nil.
func (n *Node) stateOf(number uint32) *wire.ShardState {
	if s := n.shards[number]; s != nil && s.listed {
		return s.State()
	}
	return nil
}

// touch has the next pass advance s.
func (n *Node) touch(s *shard) {
	if !s.touched {
		s.touched = true
		n.touched = append(n.touched, s)
		n.soon()
	}
}

// ready reports whether s can take the next batch.
func (s *shard) ready() bool { return s.serving && s.Base() != nil && !s.damaged }

// advance takes a shard as far as it can go without waiting.
func (n *Node) advance(s *shard) {
	if !s.damaged {
		n.retire(s)
	}
	if s.damaged {
		if !s.busy && s.commits == 0 {
			s.Reset()
			s.damaged = false
		}
		s.Evict()
		return
	}
	// A replica serves once it has reproduced the sealed commitment (R10). One
	// that is leaving is no longer told of it, and is checked read by read.
	if !s.serving && s.listed && (s.Holds() || !s.Follows() && s.Base() != nil) {
		s.serving = true
		n.provers.Store(s.Shard(), s.prover)
		n.logStart(s)
		if s.Holds() {
			n.reads.Offer(s.Base().Version)
		}
	}
	if s.Leads() {
		n.closeBatches(s)
	} else {
		s.Evict()
	}
	n.queueCompute(s)
	n.session.report.Attestations = s.Attest(n.session.report.Attestations)
}

// damage takes a replica out of service until it is repaired.
func (n *Node) damage(s *shard, err error) {
	if s.damaged {
		return
	}
	n.env.Log().Warn("a replica is damaged, and will be repaired", "shard", s.Shard(), "error", err)
	n.counts.Damaged++
	s.damaged, s.serving = true, false
	n.provers.Delete(s.Shard())
	n.touch(s)
}

// reportDamage is damage for callers off the loop.
func (n *Node) reportDamage(number uint32, err error) {
	n.env.Post(func() {
		if s := n.shards[number]; s != nil && s.serving {
			n.damage(s, err)
		}
	})
}

// host is the node as its replicas see it.
type host struct{ n *Node }

func (h host) Now() time.Duration { return h.n.env.Now() }

func (h host) Log(r *replica.Replica, s *replica.Step) { h.n.logStep(h.n.shards[r.Shard()], s) }

func (h host) Decide(t replica.Ticket, result wire.Result) { h.n.decide(t, result) }

func (h host) Readmit(t replica.Ticket, w *wire.Write) {
	h.n.writes.readmitted = append(h.n.writes.readmitted, readmission{t, w})
	h.n.soon()
}
