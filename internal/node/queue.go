package node

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file decides which shards are computed when.

const (
	// A job takes shards until it has jobWrites, which fill the curve kernel's
	// lanes and share one pairing check.
	jobWrites = 768
	// Making a shard's terms from nothing costs a write's work for coldSlotsPerWrite slots.
	coldSlotsPerWrite = 3
	// maxComputeDelay is the backlog of curve work at which writes are refused.
	maxComputeDelay = 1200 * time.Millisecond
	// maxYield is for how long spare work gives way to what a seal needs.
	maxYield = 600 * time.Millisecond
)

// computer gathers tasks into jobs. It keeps one job under way for each core, so
// that under load the tasks behind them gather into larger ones.
type computer struct {
	// A seal needs two of a shard's replicas. The third's work is spare, as is a replay.
	needed, spare   []waitingShard
	running, urgent int // jobs, and those of them with needed work
}

type waitingShard struct {
	shard  *shard
	since  time.Duration
	replay bool
}

func (n *Node) queueCompute(s *shard) {
	if s.busy || !s.Advances() || s.Head().Version != nil || n.env.Now() < s.retryAt {
		return
	}
	s.busy = true
	queue := &n.computer.needed
	if !s.serving || n.standsBy(s) {
		queue = &n.computer.spare
	}
	*queue = append(*queue, waitingShard{s, n.env.Now(), !s.serving})
}

// standsBy reports whether another backup is the one to attest first. The shard's
// number picks it, so that all agree and each is picked as often.
func (n *Node) standsBy(s *shard) bool {
	state := s.State()
	if state.Primary == n.config.Self || n.keepsWarm(s) {
		return false
	}
	var first wire.Peer
	for _, id := range state.Members {
		if id != state.Primary && (first == 0 || s.Shard()%2 == 1) {
			first = id
		}
	}
	return first != n.config.Self && n.able(first, s.Shard())
}

// computeDelay returns for how long the oldest task has been waiting for a core.
// A replay is no reason to refuse writes to other shards.
func (n *Node) computeDelay() (delay time.Duration) {
	for _, queue := range [][]waitingShard{n.computer.needed, n.computer.spare} {
		for _, w := range queue {
			if !w.replay {
				delay = max(delay, n.env.Now()-w.since)
				break
			}
		}
	}
	return delay
}

// next takes the shard to compute next off its queue.
func (c *computer) next() (s *shard, needed bool) {
	queue := &c.spare
	if len(c.needed) > 0 && (len(c.spare) == 0 || c.spare[0].since+maxYield > c.needed[0].since) {
		queue = &c.needed
	}
	s, *queue = (*queue)[0].shard, (*queue)[1:]
	return s, queue == &c.needed
}

func (c *computer) waiting() bool { return len(c.needed)+len(c.spare) > 0 }

func (n *Node) startComputing() {
	c, now := &n.computer, n.env.Now()
	for c.waiting() && c.running < n.env.Cores() {
		var tasks []*task
		urgent := 0
		for writes := 0; c.waiting() && writes < jobWrites; {
			s, needed := c.next()
			if t := n.newTask(s); t != nil {
				tasks, writes = append(tasks, t), writes+t.writes
			}
			if needed {
				urgent = 1
			}
		}
		c.running, c.urgent = c.running+1, c.urgent+urgent
		n.env.Go(machine.Bulk, func() { n.compute(tasks) }, func() {
			c.running, c.urgent = c.running-1, c.urgent-urgent
			for _, t := range tasks {
				n.throttle.Computed(t.writes, t.attests)
				n.finishTask(t)
			}
			n.soon()
		})
	}
	n.rounds.Working(len(c.needed)+c.urgent > 0, now)
	n.throttle.Running(c.running, now)
}
