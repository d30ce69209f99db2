package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/cores"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

type (
	shard = shards.Shard
	peer  = peers.Peer
)

func (n *Node) newCopy(number uint32) *recovery.Copy {
	return n.recovery.Add(replica.New(host{n}, n.config.Self, n.boot, number))
}

// advance takes a shard as far as it can go without waiting.
func (n *Node) advance(s *shard) {
	if !s.Is(recovery.Damaged) {
		n.retire(s)
	}
	damaged := s.Is(recovery.Damaged)
	if n.recovery.Advance(s.Copy) {
		n.readers.Open(s)
	}
	if damaged {
		s.Evict()
		return
	}
	if s.Leads() {
		n.schedule.CloseBatches(s)
	} else {
		s.Evict()
	}
	if n.aids.MayCompute(s) && s.Idle() && !s.Resting(n.env.Now()) {
		need := cores.Spare
		if s.AwaitsCommit() {
			need = cores.ForCommit
		} else if s.Serves() && !s.Mirrored() && !n.aids.StandsBy(s) {
			need = cores.ForSeal
		}
		n.queue.Add(s, need)
	}
	if s.Serves() && n.session.Informed() && n.log.Settled() {
		s.LogOutcomes(n.log.AddOutcomes)
		before := len(n.session.Report().Attestations)
		n.session.Report().Attestations = s.Attest(n.session.Report().Attestations)
		if len(n.session.Report().Attestations) > before {
			n.schedule.Attested(s)
		}
	}
}

// host is the node as its replicas see it.
type host struct{ n *Node }

func (h host) Now() time.Duration { return h.n.env.Now() }

func (h host) OldestID(judged uint64) uint64 { return h.n.ids.Oldest(judged) }

func (h host) BeatOf(epoch uint64) uint64 { return h.n.session.BeatOf(epoch) }

func (h host) WantsIDs(r *replica.Replica) { h.n.ids.Recall(h.n.shards.Get(r.Shard())) }

func (h host) Log(r *replica.Replica, s *replica.Batch) {
	h.n.log.AddBatch(h.n.shards.Get(r.Shard()), s)
}

func (h host) Decide(t replica.Ticket, result wire.Result) { h.n.intake.Decide(t, result) }

func (h host) Readmit(t replica.Ticket, w *wire.Write) { h.n.intake.Readmit(t, w) }

func (h host) ReadmitPart(p *replica.Part) { h.n.intake.ReadmitPart(p) }

func (h host) Standing(signer *wire.Signer, judged uint64) replica.Standing {
	return h.n.signatures.Standing(signer, judged)
}

func (h host) Histories() wire.Histories { return h.n.session.Histories() }

// Accused has the shards reviewed with the next tick, so that the complaint goes out at once.
func (h host) Accused(r *replica.Replica) {
	h.n.env.Log().Error("the primary sent a bad batch", "primary", r.State().Primary, "shard", r.Shard(), "error", r.Accusation())
	h.n.peers.PulseBy(0)
}

// retire sends every sealed cut that a shard has computed on to the store and the readers.
func (n *Node) retire(s *shard) {
	for !n.upkeep.AwaitsNumber(s) {
		r, half := n.commits.Retire(s)
		if r == nil {
			return
		}
		n.ids.Retired(s, r, half)
		n.links.KeepSealed(s, r.Raw)
		if half != nil {
			n.reshapes.Split(s, half)
		}
		n.readers.Offer(s)
	}
}
