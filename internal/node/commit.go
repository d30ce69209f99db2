package node

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A checkpoint flushes the store and trims the WAL. It comes when the log has
// grown by a share of the memory budget, which a restart must replay, or after
// checkpointInterval.
const (
	checkpointMemoryPercent = 8
	maxCheckpointBytes      = 512 << 20
	checkpointInterval      = time.Minute
)

type retired struct {
	*replica.Retirement
	shard, child *shard
	prover       *commitment.Prover
}

// committer moves sealed cuts into the store, in order.
type committer struct {
	queue   []retired
	bytes   int64 // queued or being committed
	running bool
	retryAt time.Duration

	checkpointAt  time.Duration
	checkpointing bool
	removeLog     func() error // deletes the segments that the checkpoint frees
}

// retire takes every sealed cut that a shard has computed.
func (n *Node) retire(s *shard) {
	for {
		r, err := s.Retire()
		if err != nil {
			n.damage(s, err)
		}
		if r == nil {
			return
		}
		r.Steps[0].Served = s.Leads()
		q := retired{Retirement: r, shard: s, prover: s.prover}
		s.commits++
		if r.Child != nil {
			if q.child = n.adopt(r); q.child != nil {
				q.child.focus = s.focus // Appends go on in the upper half.
			}
		}
		n.commits.queue = append(n.commits.queue, q)
		n.commits.bytes += int64(r.Bytes)
		n.log.cuts = append(n.log.cuts, shardMark{s.Shard(), r.Mark, r.To})
		if r.Child != nil {
			// Only with this record can a restart that finds the parent behind
			// rebuild the upper half, so it is synced with that half's batches (R1).
			n.logCuts()
		}
		if s.serving && s.Holds() {
			n.reads.Offer(s.Base().Version)
		}
	}
}

// adopt starts the upper half of a split from its parent's result, and returns
// it. A half that has moved on without it is left out of the commit.
func (n *Node) adopt(r *replica.Retirement) *shard {
	child := n.shards[r.Child.Version.Shard()]
	if child == nil || child.stored || child.busy || child.Base() != nil {
		r.Steps = r.Steps[:1]
		return nil
	}
	child.commits++
	n.setBase(child, r.Child, r.ChildIDs)
	return child
}

func (n *Node) startCommit() {
	c := &n.commits
	if c.running || n.env.Now() < c.retryAt {
		return
	}
	if len(c.queue) == 0 {
		n.startCheckpoint()
		return
	}
	queue := c.queue
	c.queue, c.running = nil, true
	var err error
	n.env.Go(machine.Urgent, func() {
		var steps []store.Step
		for _, q := range queue {
			steps = append(steps, q.Steps...)
			q.prover.Sealed(q.Steps[0].To.Seq())
		}
		// A crash before the next flush loses this commit, position included,
		// and the WAL still has its batches (R9).
		err = n.store.Commit(steps)
	}, func() {
		c.running = false
		if err != nil {
			c.queue, c.retryAt = append(queue, c.queue...), n.env.Now()+fullRetry
			n.storeFailed(err)
			return
		}
		for _, q := range queue {
			c.bytes -= int64(q.Bytes)
			for _, s := range []*shard{q.shard, q.child} {
				if s != nil {
					s.commits--
					n.touch(s)
				}
			}
		}
	})
}

// storeFailed ends the process (R13), unless the store only lacks room.
func (n *Node) storeFailed(err error) {
	if errors.Is(err, store.ErrDiskFull) {
		n.upkeep.diskFull = true
	} else {
		n.env.Fail(err)
	}
}

// startCheckpoint takes the next step of a checkpoint. It runs only while no
// commit is outstanding, so each logged batch is either in the store or still
// held by its replica. The latter are logged again in a new segment, so that a
// shard that lags holds no old segment back.
func (n *Node) startCheckpoint() {
	c, now := &n.commits, n.env.Now()
	if remove := c.removeLog; remove != nil {
		c.removeLog = nil
		var flushErr, removeErr error
		n.env.Go(machine.Urgent, func() {
			// A crash before the flush ends finds the old segments. A crash after it
			// finds some of them, whose batches the store has and the replay skips.
			if flushErr = n.store.Flush(); flushErr == nil {
				removeErr = remove()
			}
		}, func() {
			if flushErr != nil {
				c.removeLog, c.retryAt = remove, n.env.Now()+fullRetry
				n.storeFailed(flushErr)
				return
			}
			if removeErr != nil {
				n.env.Log().Warn("an old WAL segment stays until the next start", "error", removeErr)
			}
			c.checkpointing = false
		})
		return
	}
	grown := n.log.bytes >= min(maxCheckpointBytes, n.memory(checkpointMemoryPercent))
	if c.checkpointing || !n.session.informed || n.recovery.loading > 0 || !grown && now-c.checkpointAt < checkpointInterval {
		return
	}
	c.checkpointing, c.checkpointAt, n.log.next.checkpoint = true, now, true
	for _, s := range n.ordered {
		s.Steps(func(step *replica.Step) {
			if step.Logged {
				n.logRecord(batchRecord, step.Raw)
			}
		})
	}
	n.logEpoch()
	n.log.bytes = 0
}
