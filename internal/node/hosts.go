package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/ids"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file has the views of the node that its parts are given, where what one needs comes from several others.

// replicaHost is the node as its replicas see it.
type replicaHost struct{ n *Node }

func (h replicaHost) Now() time.Duration { return h.n.env.Now() }

func (h replicaHost) OldestID(judged uint64) uint64 { return h.n.ids.Oldest(judged) }

func (h replicaHost) BeatOf(epoch uint64) uint64 { return h.n.session.BeatOf(epoch) }

func (h replicaHost) JudgedLag() uint64 { return h.n.session.JudgedLag() }

func (h replicaHost) Date(took [2]time.Duration) uint64 { return h.n.schedule.Date(took) }

func (h replicaHost) WantsIDs(r *replica.Replica) { h.n.ids.Recall(h.n.shards.Get(r.Shard())) }

func (h replicaHost) Log(r *replica.Replica, s *replica.Batch) {
	h.n.log.AddBatch(h.n.shards.Get(r.Shard()), s)
}

func (h replicaHost) Decide(t replica.Ticket, result wire.Result) { h.n.intake.Decide(t, result) }

func (h replicaHost) Readmit(t replica.Ticket, w *wire.Write) { h.n.intake.Readmit(t, w) }

func (h replicaHost) ReadmitPart(p *replica.Part) { h.n.intake.ReadmitPart(p) }

func (h replicaHost) Standing(signer *wire.Signer, judged uint64) replica.Standing {
	return h.n.signatures.Standing(signer, judged)
}

func (h replicaHost) Histories() wire.Histories { return h.n.session.Histories() }

// Accused has the shards reviewed with the next tick, so that the complaint goes out at once.
func (h replicaHost) Accused(r *replica.Replica) {
	h.n.env.Log().Error("the primary sent a bad batch", "primary", r.State().Primary, "shard", r.Shard(), "error", r.Accusation())
	h.n.peers.PulseBy(0)
}

// recoveryHost is the node as package recovery sees it.
type recoveryHost struct{ n *Node }

func (h recoveryHost) shard(c *recovery.Copy) *shards.Shard { return h.n.shards.Get(c.Shard()) }

func (h recoveryHost) Sources(c *recovery.Copy) []recovery.Source {
	return h.n.peers.Sources(h.shard(c))
}

func (h recoveryHost) Delivering(c *recovery.Copy, since time.Duration, epoch uint64) bool {
	return h.n.links.Delivering(c.State(), since, epoch)
}

func (h recoveryHost) Provers(c *recovery.Copy) int { return h.n.peers.Provers(h.shard(c)) }

func (h recoveryHost) PeersCheck() bool { return h.n.peers.ManyCheck() }

func (h recoveryHost) MayRepair(c *recovery.Copy) bool {
	return !h.n.upkeep.Dropping() && !h.n.room.Stuck() && (c.Oversized() || !h.n.room.Declines(h.shard(c)))
}

func (h recoveryHost) Reserve(c *recovery.Copy) recovery.Reservation {
	return h.n.room.Reserve(h.shard(c))
}

func (h recoveryHost) OldestID() uint64 { return h.n.ids.Oldest(h.n.session.Epoch()) }

func (h recoveryHost) Touch(c *recovery.Copy) { h.n.shards.Touch(h.shard(c)) }

func (h recoveryHost) Repairing(c *recovery.Copy) { h.n.links.AskResend(h.shard(c), c.State().Cut.Seq) }

func (h recoveryHost) Based(c *recovery.Copy, fresh bool) {
	n, s := h.n, h.shard(c)
	if fresh {
		if s.Prover != nil {
			s.Prover.Close()
		}
		s.Prover = commitment.NewProver(s.Slice(), n.termsBudget)
		n.readers.KeepTerms(s)
	}
	ids.Owe(s)
	n.showCounts()
	if n.peers.ReviewQuorum(s); s.Linked() {
		n.links.AskResend(s, s.Head().Seq)
		n.readers.Offer(s)
	}
}

func (h recoveryHost) Opened(c *recovery.Copy) { h.n.readers.Open(h.shard(c)) }

func (h recoveryHost) Withdrawn(c *recovery.Copy) { h.n.readers.Close(h.shard(c)) }

func (h recoveryHost) Noticed(err error) { h.n.noticed.Add(err) }

func (h recoveryHost) StoreFailed(err error) { h.n.storeFailed(err) }

func (h recoveryHost) Vital(c *recovery.Copy) bool { return h.n.peers.Vital(h.shard(c)) }

// diskHost is the node as package diskfault sees it.
type diskHost struct{ n *Node }

func (h diskHost) Well() bool {
	status := h.n.Status()
	return status.Unready == 0 && !status.Stuck
}

func (h diskHost) Cramped() bool { return h.n.room.Cramped() }

func (h diskHost) Registry() (*wire.Status, error) { return h.n.reads.Status() }
func (h diskHost) Scarce() (*wire.Scarce, error)   { return h.n.reads.Scarce() }

// logHost is the node as its log sees it.
type logHost struct{ n *Node }

func (h logHost) Logged(took time.Duration) {
	h.n.parts.Logged(took)
	h.n.delay.Wait(h.n.log.Waited())
}

func (h logHost) Stuck() bool                    { return h.n.room.Stuck() }
func (h logHost) Notices() []byte                { return h.n.hearsay.ForLog() }
func (h logHost) Trimming()                      { h.n.reads.KeepPastSoon() }
func (h logHost) NeedsMend(s *shards.Shard) bool { return h.n.peers.MayNeedMend(s) }
func (h logHost) Noticed(err error)              { h.n.noticed.Add(err) }

// loadHost is how busy the node is, for the parts that fit their work to that.
type loadHost struct{ n *Node }

func (h loadHost) BatchesWait() bool                { return h.n.queue.Waiting() }
func (h loadHost) Phase() pace.Phase                { return h.n.schedule.Phase() }
func (h loadHost) SealedAt() time.Duration          { return h.n.schedule.SealedAt() }
func (h loadHost) Overrun() bool                    { return h.n.heat.Overrun() }
func (h loadHost) Paced() bool                      { return h.n.heat.Held() }
func (h loadHost) KeepsTerms(s *shards.Shard) bool  { return h.n.terms.Keeps(s) }
func (h loadHost) LacksTerms(s *shards.Shard) bool  { return h.n.terms.Lacks(s) }
func (h loadHost) StartedAt() (time.Duration, bool) { return h.n.recovery.StartedAt() }
func (h loadHost) Rushing() bool                    { return h.n.recovery.Rushing() }
func (h loadHost) Offered() uint64                  { return h.n.intake.Offered() }
func (h loadHost) Behind() bool                     { return h.n.delay.Behind() }
func (h loadHost) SlowDisk() bool                   { return h.n.log.Slow() }
func (h loadHost) BusyPercent() uint8               { return h.n.meter.Pace().BusyPercent }
