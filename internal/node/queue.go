package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file decides which shards are computed when.

const (
	// A job takes shards until it has jobWrites, which fill the curve kernel's
	// lanes.
	jobWrites = 768
	// Making a shard's terms from nothing costs a write's work for coldSlotsPerWrite slots.
	coldSlotsPerWrite = 3
	// maxYield is for how long spare work gives way to what a seal needs, before the main round.
	maxYield = 1200 * time.Millisecond
)

// A computer applies batches and moves commitments. It keeps one job under way for
// each core, so that under load the shards behind them gather into larger ones.
type computer struct {
	env        machine.Env
	shards     *shards.Table
	store      *store.Store
	keys       *setup.Folder
	terms      *commitment.Budget
	keepsTerms func(*shard) bool
	class      func() machine.Class
	planAids   func(*task)
	finished   func(*task)

	// A seal needs two of a shard's replicas. The third's work is spare, as are a mirror's and a replay.
	// Commit batches go ahead of both, since an epoch's readers and answers wait for them.
	sealed, needed, spare []waitingShard
	running               int           // jobs
	yield                 time.Duration // for which spare work gives way just now

	// Work that grows with a shard's size, and not with its writes, would keep a core from all the shards behind
	// it. So it has a queue and jobs of its own, which share the cores with the others.
	long        []*shard
	runningLong int
}

type waitingShard struct {
	shard  *shard
	since  time.Duration
	replay bool
}

// enqueue has the new batches of an idle shard computed.
func (c *computer) enqueue(s *shard, needed bool) {
	s.BeginComputing()
	tracked(s).enqueuedAt = c.env.Now()
	queue := &c.spare
	if s.AwaitsCommit() {
		queue = &c.sealed
	} else if needed {
		queue = &c.needed
	}
	*queue = append(*queue, waitingShard{s, c.env.Now(), !s.Serves()})
}

// delay returns for how long the oldest shard has been waiting for a core, replays aside.
func (c *computer) delay() time.Duration { return max(c.delayOf(c.needed), c.delayOf(c.spare)) }

func (c *computer) delayOf(queue []waitingShard) time.Duration {
	for _, w := range queue {
		if !w.replay {
			return c.env.Now() - w.since
		}
	}
	return 0
}

// setPhase has spare work catch up early in an epoch, and wait in the main round until it is overdue.
func (c *computer) setPhase(phase pace.Phase) {
	c.yield = [...]time.Duration{pace.Opening: 0, pace.Midway: maxYield, pace.Closing: pace.MaxLag}[phase]
}

// next takes the shard to compute next off its queue.
func (c *computer) next() (s *shard) {
	queue := &c.spare
	if len(c.sealed) > 0 {
		queue = &c.sealed
	} else if len(c.needed) > 0 && (len(c.spare) == 0 || c.spare[0].since+c.yield > c.needed[0].since) {
		queue = &c.needed
	}
	s, *queue = (*queue)[0].shard, (*queue)[1:]
	return s
}

func (c *computer) waiting() bool { return len(c.sealed)+len(c.needed)+len(c.spare) > 0 }

// takesLong reports whether s is about to split or merge, for which it may have to fetch a slice of the
// opening key too, or is a mirror or a learner that starts from nothing.
func (c *computer) takesLong(s *shard) bool {
	_, batches := s.Uncomputed()
	return len(batches) > 0 && (reshapes(batches[0]) || s.Follows() && !s.Member() && (!s.Serves() || c.keepsTerms(s) && !s.Prover.Ready(true)))
}

func (c *computer) start() {
	for c.waiting() && c.running < c.env.Cores() {
		var tasks []*task
		for writes := 0; c.waiting() && writes < jobWrites; {
			if s := c.next(); c.takesLong(s) {
				c.long = append(c.long, s)
			} else if t := c.taskOf(s); t != nil {
				tasks, writes = append(tasks, t), writes+t.writes
			}
		}
		if len(tasks) > 0 {
			c.run(c.class(), &c.running, tasks)
		}
	}
	for ; len(c.long) > 0 && c.runningLong < c.env.Cores(); c.long = c.long[1:] {
		if t := c.taskOf(c.long[0]); t != nil {
			t.long = true
			class := c.class()
			if class == machine.Bulk {
				class = machine.Patient
			}
			c.run(class, &c.runningLong, []*task{t})
		}
	}
}

// taskOf returns the work of a shard that has left its queue, or releases it and returns nil.
func (c *computer) taskOf(s *shard) *task {
	t := newTask(c.store, s, c.keepsTerms(s))
	if t == nil {
		c.release(s)
	} else {
		c.planAids(t)
	}
	return t
}

// run starts a job, and counts it in running until it ends.
func (c *computer) run(class machine.Class, running *int, tasks []*task) {
	*running++
	c.env.Go(class, func() { c.compute(tasks) }, func() {
		*running--
		for _, t := range tasks {
			c.release(t.shard)
			c.finished(t)
		}
		c.shards.Soon()
	})
}

func (c *computer) release(s *shard) {
	s.EndComputing()
	c.shards.Touch(s)
}
