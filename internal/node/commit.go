package node

import (
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/wal"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A checkpoint trims the WAL, and logs the unsealed batches again. It comes once those are
// one part in checkpointShare of a log of minCheckpointBytes or more. At the latest it comes when the
// log has grown by as much as the node may lead, which a restart can replay in a few epochs, or after checkpointInterval.
const (
	checkpointShare    = 8
	minCheckpointBytes = 16 << 20
	checkpointInterval = time.Minute
)

const lullBytes = 1 << 20

type retired struct {
	*replica.Retirement
	shard, child *shard
	prover       *commitment.Prover
	at           time.Duration
}

// committer moves sealed cuts into the store, in order.
type committer struct {
	env    machine.Env
	shards *shards.Table
	store  *store.Store
	tidier tidier
	log    *writeAhead
	failed func(error)

	queue, committing []retired
	bytes             int64 // queued or being committed
	// halfBytes is the size of the upper halves that those have to copy.
	halfBytes int64
	running   bool
	retryAt   time.Duration
	// A queue of under lullBytes waits for lullAt. Just after a seal a core has its
	// openings to check, its answers to send, and readers who find nothing cached.
	lullAt time.Duration

	checkpointAt  time.Duration
	checkpointing bool
	// outstanding counts the retirements that the store lacks, and awaited those among them
	// that came before the checkpoint. Only the old segments have the batches of the latter.
	outstanding, awaited int
}

// retire takes every sealed cut that a shard has computed.
func (n *Node) retire(s *shard) {
	for !n.awaitsNumber(s) {
		r, err := s.Retire()
		if err != nil {
			n.recovery.Damage(s.Copy, err)
		}
		if r == nil {
			return
		}
		if r.Steps[0].Served = s.Leads(); r.Steps[0].Note == nil {
			oweIDs(s)
		}
		n.keepSealed(s, r.Raw)
		q := retired{Retirement: r, shard: s, prover: s.Prover, at: n.env.Now()}
		s.Commits++
		if r.Child != nil {
			if q.child = n.adopt(s, r); q.child != nil {
				tracked(q.child).focus = tracked(s).focus // Appends go on in the upper half.
				tracked(q.child).idDebt.owed = tracked(s).idDebt.owed
				n.commits.halfBytes += r.Child.Version.StoredBytes()
			}
		}
		n.commits.queue = append(n.commits.queue, q)
		n.commits.outstanding++
		if q.overdueAt(n.session.Epoch()) {
			n.store.Expect(q.Steps)
		}
		n.commits.bytes += r.Bytes
		n.log.cuts = append(n.log.cuts, shardMark{s.Shard(), r.Mark, r.To})
		if r.Child != nil {
			// Only with this record can a restart that finds the parent behind
			// rebuild the upper half, so it is synced with that half's batches (R1).
			n.logCuts()
		}
		n.readers.offer(s)
	}
}

// adopt starts the upper half of a split from its parent's result, and returns
// it. A half that has moved on without it is left out of the commit.
func (n *Node) adopt(parent *shard, r *replica.Retirement) *shard {
	child := n.shards.Get(r.Child.Version.Shard())
	if child == nil && !n.session.Informed() {
		// Only a sealer's notice shows that a half is not this node's. A peer's names just the peer's own shards.
		child = n.shards.Add(r.Child.Version.Shard())
		n.shards.Reorder()
	}
	if child == nil || !n.recovery.Adopt(child.Copy, parent.Copy, r) {
		r.Steps = r.Steps[:1]
		return nil
	}
	return child
}

// overdueAt reports whether the read path is about to look for q in the store. It keeps only the newest epochs' versions.
func (q *retired) overdueAt(epoch uint64) bool { return q.Mark.Epoch+1 < epoch }

// exposeOverdue keeps the cuts provable that the store is late with.
func (c *committer) exposeOverdue(epoch uint64) {
	for _, list := range [...][]retired{c.committing, c.queue} {
		for i := range list {
			if list[i].overdueAt(epoch) {
				c.store.Expect(list[i].Steps)
			}
		}
	}
}

// waited returns for how long the oldest sealed cut has been waiting for the store.
func (c *committer) waited() time.Duration {
	if len(c.committing) == 0 {
		return 0
	}
	return c.env.Now() - c.committing[0].at
}

// start commits what is queued.
func (c *committer) start() {
	if c.running || len(c.queue) == 0 || c.env.Now() < c.retryAt || c.bytes < lullBytes && c.env.Now() < c.lullAt {
		return
	}
	queue := c.queue
	c.queue, c.committing, c.running = nil, queue, true
	var err error
	c.env.Go(machine.ClassFor(c.bytes+c.halfBytes), func() {
		var steps []store.Step
		for _, q := range queue {
			steps = append(steps, q.Steps...)
			q.prover.Sealed(q.Steps[0].To.Seq())
		}
		// A crash in here leaves each shard at one of its cuts, position included,
		// and the WAL still has the batches after it (R9).
		err = c.store.Commit(steps)
	}, func() {
		c.committing, c.running = nil, false
		if err != nil {
			c.queue, c.retryAt = append(queue, c.queue...), c.env.Now()+retryWait
			c.failed(err)
			return
		}
		c.tidier.start()
		c.awaited = max(0, c.awaited-len(queue))
		for _, q := range queue {
			c.settle(q)
			if c.shards.Touch(q.shard); q.child != nil {
				c.shards.Touch(q.child)
			}
		}
	})
}

// settle counts a retirement out.
func (c *committer) settle(q retired) {
	c.outstanding--
	c.bytes -= q.Bytes
	q.shard.Commits--
	c.settleHalf(q)
}

func (c *committer) settleHalf(q retired) {
	if q.child != nil {
		c.halfBytes -= q.Child.Version.StoredBytes()
		q.child.Commits--
	}
}

// deletable reports whether no job uses s, and withdraw would leave none to come. Cuts that wait for
// room must not keep a shard whose deletion makes it. An upper half that is read from s does, and goes first.
func (c *committer) deletable(s *shard) bool {
	return s.AtRest() || s.Idle() && !c.running &&
		!slices.ContainsFunc(c.queue, func(q retired) bool { return q.shard == s && q.child != nil })
}

// withdraw takes the cuts of a deletable shard out of the queue. The WAL still waits for all others (R9).
func (c *committer) withdraw(s *shard) {
	for i := len(c.queue) - 1; s.Commits > 0; i-- {
		switch q := &c.queue[i]; s {
		case q.child:
			c.settleHalf(*q)
			q.child, q.Steps = nil, q.Steps[:1]
		case q.shard:
			if c.settle(*q); i < c.awaited {
				c.awaited--
			}
			c.queue = slices.Delete(c.queue, i, i+1)
		}
	}
}

// trim ends a checkpoint, once its records are durable and the store has all that was retired before it (R9).
func (c *committer) trim() {
	remove := c.log.removeOld
	if remove == nil || c.awaited > 0 {
		return
	}
	c.log.removeOld = nil
	var err error
	// A crash in here leaves some old segments, whose batches the store has and the replay skips.
	c.env.Go(machine.Urgent, func() {
		if err = c.store.Settle(); err == nil {
			err = remove()
		}
	}, func() {
		if errors.Is(err, wal.ErrUnsynced) {
			c.env.Fail(err)
		} else if err != nil {
			c.env.Log().Warn("an old WAL segment stays until the next start", "error", err)
		}
		c.checkpointing = false
	})
}

// checkpointDue reports whether the log has grown enough, has grown old, or has lost records.
func (n *Node) checkpointDue() bool {
	limitBytes := min(max(checkpointShare*n.allowance.HeldBytes, minCheckpointBytes), n.memory(batchMemoryPercent), n.allowance.Limit())
	return n.log.lost || n.log.bytes >= limitBytes || n.env.Now()-n.commits.checkpointAt >= checkpointInterval
}

// checkpoint begins a checkpoint. Each logged batch is in the store, on its way there, or
// still held by its replica. The last kind is logged again in a new segment, so that a shard
// that lags holds no old segment back. Neither does a store that is never idle.
func (n *Node) checkpoint() {
	n.commits.checkpointing, n.commits.checkpointAt, n.log.next.checkpoint = true, n.env.Now(), true
	n.commits.awaited = n.commits.outstanding
	for _, s := range n.shards.All() {
		s.Batches(func(batch *replica.Batch) {
			if batch.Logged {
				n.log.add(batchRecord, batch.Raw)
			}
		})
		s.RepeatOutcomes(n.log.addOutcomes)
	}
	n.logEpoch()
	n.log.bytes, n.log.lost = 0, false
}
