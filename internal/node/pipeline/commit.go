package pipeline

import (
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/wal"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A checkpoint trims the WAL, and logs the unsealed batches again. It comes once those are
// one part in checkpointShare of a log of MinCheckpointBytes or more. At the latest it comes when the
// log has grown by as much as the node may lead, which a restart can replay in a few epochs, or after checkpointInterval if it has any batch.
const (
	checkpointShare    = 8
	MinCheckpointBytes = 16 << 20
	checkpointInterval = time.Minute
)

// A commit waits for the end of a lull if it is under lullBytes, or under offersLullBytes while offers need the cores.
const lullBytes, offersLullBytes = 1 << 20, 4 << 20

// A light node stores its sealed cuts once in gatherBeats, unless they take gatherBytes. A commit of a
// few writes costs what one of hundreds does, and the WAL has them meanwhile (journal/quiet-nodes.md).
// Archives are given only what is stored, so no node gathers while there are any.
const gatherBeats, gatherBytes = 4, 256 << 10

type retired struct {
	*replica.Retirement
	shard, child *shards.Shard
	prover       *commitment.Prover
	at           time.Duration
}

// CommitterConfig describes a Committer.
type CommitterConfig struct {
	Log       *Log
	Recovery  *recovery.Manager
	Allowance *pace.Allowance
	// MemoryBytes is the node's memory for batches.
	MemoryBytes int64
	// Light, unless nil, reports whether the node has few writes and no trouble.
	Light func() bool
	// Failed is told of a commit that failed. That is tried again.
	Failed func(error)
}

// A Committer moves sealed cuts into the store, in order, and then trims the Log.
type Committer struct {
	env         machine.Env
	session     *session.Session
	shards      *shards.Table
	store       *store.Store
	log         *Log
	recovery    *recovery.Manager
	allowance   *pace.Allowance
	memoryBytes int64
	failed      func(error)
	light       func() bool
	tidier      tidier

	queue, committing []retired
	bytes             int64 // queued or being committed
	// halfBytes is the size of the upper halves that those have to copy.
	halfBytes int64
	running   bool
	retryAt   time.Duration
	// A queue of under lullBelow waits for lullAt. Just after a seal a core has its
	// openings to check, its answers to send, and readers who find nothing cached.
	lullAt    time.Duration
	lullBelow int64

	checkpointAt  time.Duration
	checkpointing bool
	// outstanding counts the retirements that the store lacks, and awaited those among them
	// that came before the checkpoint. Only the old segments have the batches of the latter.
	outstanding, awaited int
}

// NewCommitter returns a Committer for the shards and the store of its Log.
func NewCommitter(c CommitterConfig) *Committer {
	l := c.Log
	return &Committer{
		env: l.env, session: l.session, shards: l.shards, store: l.store, log: l, recovery: c.Recovery,
		allowance: c.Allowance, memoryBytes: c.MemoryBytes, failed: c.Failed, light: c.Light, tidier: tidier{env: l.env, store: l.store},
	}
}

// Bytes returns the memory of the sealed batches that wait for the store.
func (c *Committer) Bytes() int64 { return c.bytes }

// HalfBytes returns the disk that the splits among them will take.
func (c *Committer) HalfBytes() int64 { return c.halfBytes }

// Queued reports whether another commit is to come. Each is followed by Tidy.
func (c *Committer) Queued() bool { return len(c.queue) > 0 }

// Lull has small commits wait until the given time.
func (c *Committer) Lull(until time.Duration, forOffers bool) {
	if c.lullAt, c.lullBelow = until, lullBytes; forOffers && len(c.queue) > 0 {
		c.lullBelow = 0 // Some cuts have waited through a whole gap.
	} else if forOffers {
		c.lullBelow = offersLullBytes
	}
}

// Tidy starts the store's background work.
func (c *Committer) Tidy() { c.tidier.start() }

// Retire queues the next sealed cut that s has computed, and returns it, or nil if there is none.
// If the cut splits s, it also returns the upper half that has started from it, if that has.
func (c *Committer) Retire(s *shards.Shard) (_ *replica.Retirement, half *shards.Shard) {
	r, err := s.Retire()
	if err != nil {
		c.recovery.Damage(s.Copy, err)
	}
	if r == nil {
		return nil, nil
	}
	r.Edits[0].Served = s.Leads()
	q := retired{Retirement: r, shard: s, prover: s.Prover, at: c.env.Now()}
	s.Commits++
	if r.Child != nil {
		if q.child = c.adopt(s, r); q.child != nil {
			c.halfBytes += r.Child.Version.StoredBytes()
		}
	}
	c.queue = append(c.queue, q)
	c.outstanding++
	if q.overdueAt(c.session.Epoch()) {
		c.store.Expect(q.Edits)
	}
	c.bytes += r.Bytes
	c.log.cuts = append(c.log.cuts, shardMark{s.Shard(), r.Mark, r.To})
	if r.Child != nil {
		// Only with this record can a restart that finds the parent behind
		// rebuild the upper half, so it is synced with that half's batches (R1).
		c.log.addCuts()
	}
	return r, q.child
}

// adopt starts the upper half of a split from its parent's result, and returns
// it. A half that has moved on without it is left out of the commit.
func (c *Committer) adopt(parent *shards.Shard, r *replica.Retirement) *shards.Shard {
	child := c.shards.Get(r.Child.Version.Shard())
	if child == nil && !c.session.Informed() {
		// Only a sealer's notice shows that a half is not this node's. A peer's names just the peer's own shards.
		child = c.shards.Add(r.Child.Version.Shard())
		c.shards.Reorder()
	}
	if child == nil || !c.recovery.Adopt(child.Copy, parent.Copy, r) {
		r.Edits = r.Edits[:1]
		return nil
	}
	return child
}

// overdueAt reports whether the read path is about to look for q in the store. It keeps only the newest epochs' versions.
func (q *retired) overdueAt(epoch uint64) bool { return q.Mark.Epoch+1 < epoch }

// ExposeOverdue keeps the cuts provable that the store is late with.
func (c *Committer) ExposeOverdue(epoch uint64) {
	for _, list := range [...][]retired{c.committing, c.queue} {
		for i := range list {
			if list[i].overdueAt(epoch) {
				c.store.Expect(list[i].Edits)
			}
		}
	}
}

// EndEpoch returns the longest that anything has waited for the disk in the epoch, and begins the next measurement.
func (c *Committer) EndEpoch() time.Duration {
	l := c.log
	l.lastWait, l.longestWait = max(l.longestWait, l.Waited(), c.storeWait()), 0
	return l.lastWait
}

// storeWait returns for how long sealed cuts have waited for a store that hangs or crawls. It is zero until they
// take so much room that writers are held up, since a long compaction or the copy of a split's half harms nobody before.
func (c *Committer) storeWait() time.Duration {
	if len(c.committing) == 0 {
		return 0
	}
	if waited := c.env.Now() - c.committing[0].at; waited > c.session.Settings().BatchLife() && c.bytes > c.allowance.HeldLimit()/2 {
		return waited
	}
	return 0
}

// Start begins whatever is due: the end of a checkpoint, a commit, and the next checkpoint.
func (c *Committer) Start() {
	c.trim()
	if c.commit(); !c.checkpointing && c.session.Informed() && !c.recovery.Loading() && c.checkpointDue() {
		c.checkpoint()
	}
}

// gathers reports whether the queue is to wait for more. Nodes take different beats, since they may share a disk.
func (c *Committer) gathers() bool {
	if c.light == nil || !c.light() || c.session.Archived() || c.bytes >= gatherBytes || c.halfBytes > 0 || c.awaited > 0 {
		return false
	}
	turn := func(epoch uint64) uint64 {
		return (c.session.BeatOf(epoch) + uint64(c.session.Self().Number())) / gatherBeats
	}
	return c.env.Now()-c.queue[0].at < gatherBeats*c.session.Interval() && turn(min(c.queue[0].Mark.Epoch, c.session.Epoch())) == turn(c.session.Epoch())
}

// commit stores what is queued.
func (c *Committer) commit() {
	if c.running || len(c.queue) == 0 || c.env.Now() < c.retryAt || c.bytes < c.lullBelow && c.env.Now() < c.lullAt || c.gathers() {
		return
	}
	queue := c.queue
	c.queue, c.committing, c.running = nil, queue, true
	var err error
	c.env.Go(machine.ClassFor(c.bytes+c.halfBytes), func() {
		var edits []store.VersionEdit
		for _, q := range queue {
			edits = append(edits, q.Edits...)
			q.prover.Sealed(q.Edits[0].To.Seq())
		}
		// A crash in here leaves each shard at one of its cuts, position included,
		// and the WAL still has the batches after it (R9).
		err = c.store.Commit(edits)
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
func (c *Committer) settle(q retired) {
	c.outstanding--
	c.bytes -= q.Bytes
	q.shard.Commits--
	c.settleHalf(q)
	assert.That(c.outstanding >= 0 && c.bytes >= 0 && q.shard.Commits >= 0, "each retirement is counted out once")
}

func (c *Committer) settleHalf(q retired) {
	if q.child != nil {
		c.halfBytes -= q.Child.Version.StoredBytes()
		q.child.Commits--
	}
}

// Deletable reports whether no job uses s, and Withdraw would leave none to come. Cuts that wait for
// room must not keep a shard whose deletion makes it. An upper half that is read from s does, and goes first.
func (c *Committer) Deletable(s *shards.Shard) bool {
	return s.AtRest() || s.Idle() && !c.running &&
		!slices.ContainsFunc(c.queue, func(q retired) bool { return q.shard == s && q.child != nil })
}

// Withdraw takes the cuts of a deletable shard out of the queue. The WAL still waits for all others (R9).
func (c *Committer) Withdraw(s *shards.Shard) {
	assert.That(s.Commits == 0 || !c.running, "no cut is withdrawn during a commit")
	for i := len(c.queue) - 1; s.Commits > 0; i-- {
		switch q := &c.queue[i]; s {
		case q.child:
			c.settleHalf(*q)
			q.child, q.Edits = nil, q.Edits[:1]
		case q.shard:
			if c.settle(*q); i < c.awaited {
				c.awaited--
			}
			c.queue = slices.Delete(c.queue, i, i+1)
		}
	}
}

// trim ends a checkpoint, once its records are durable and the store has all that was retired before it (R9).
func (c *Committer) trim() {
	remove := c.log.removeOld
	if remove == nil || c.awaited > 0 {
		return
	}
	assert.That(c.checkpointing, "only a checkpoint lets segments of the WAL go (R9)")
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
func (c *Committer) checkpointDue() bool {
	limitBytes := min(max(checkpointShare*c.allowance.HeldBytes, MinCheckpointBytes), c.memoryBytes, c.allowance.Limit())
	return c.log.lost || c.log.bytes >= limitBytes || c.log.written && c.env.Now()-c.checkpointAt >= checkpointInterval
}

// checkpoint begins a checkpoint. Each logged batch is in the store, on its way there, or
// still held by its replica. The last kind is logged again in a new segment, so that a shard
// that lags holds no old segment back. Neither does a store that is never idle.
func (c *Committer) checkpoint() {
	c.checkpointing, c.checkpointAt, c.log.next.checkpoint = true, c.env.Now(), true
	c.awaited, c.log.written = c.outstanding, false
	c.log.host.Trimming()
	for _, s := range c.shards.All() {
		s.Batches(func(batch *replica.Batch) {
			if batch.Logged {
				c.log.add(batchRecord, batch.Raw)
				c.log.written = true
			}
		})
		s.RepeatOutcomes(c.log.AddOutcomes)
	}
	c.log.AddEpoch()
	c.log.bytes, c.log.lost = 0, false
}
