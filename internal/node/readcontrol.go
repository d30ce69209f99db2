package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// maxPublications bounds the epochs that wait for the read path.
const maxPublications = 8

// readControl is the loop's side of the read path. It says which replicas may be
// read, and makes each sealed epoch readable.
type readControl struct {
	env       machine.Env
	service   *reads.Service
	published func()         // called on the loop when more epochs are readable
	kept      *atomic.Uint64 // no later epoch may be shown (R14)

	provers    []atomic.Pointer[commitment.Prover] // by shard number, while the shard serves (R10)
	queue      []publication
	publishing bool
	begun      uint64 // the last epoch that has left the queue
}

// A publication is an epoch on its way to the read path.
type publication struct {
	notice   *wire.Notice
	versions []*store.Version
	// awaited has the places of the shards whose commit batches are being computed. The epoch waits for them
	// until the given time, or its first readers would be turned away from all replicas at once.
	awaited map[*shard]int
	until   time.Duration
}

// maxCommitWait is far more than commit batches take, unless their disk or node is in trouble.
const maxCommitWait = 250 * time.Millisecond

// unkept returns the first epoch that has not begun to be published, or wire.NoEpoch.
func (c *readControl) unkept() uint64 {
	if len(c.queue) == 0 {
		return wire.NoEpoch
	}
	return c.begun + 1
}

// prover returns the Prover of a shard that serves, or nil. Any goroutine may call it.
func (c *readControl) prover(shard uint32) *commitment.Prover {
	if uint64(shard) >= uint64(len(c.provers)) {
		return nil
	}
	return c.provers[shard].Load()
}

// open lets readers at a shard that has begun to serve.
func (c *readControl) open(s *shard) {
	c.provers[s.Shard()].Store(s.prover)
	c.offer(s)
}

// close keeps readers from a shard.
func (c *readControl) close(s *shard) {
	if c.prover(s.Shard()) != nil {
		c.provers[s.Shard()].Store(nil)
	}
}

// offer gives readers a shard's sealed state, for the epochs that were published without it.
func (c *readControl) offer(s *shard) {
	if s.Serves() && s.Holds() {
		c.service.Offer(s.Base().Version)
		for _, p := range c.queue {
			if i, ok := p.awaited[s]; ok && p.notice.Shards[i].Cut == s.Base().Position {
				p.versions[i] = s.Base().Version
				delete(p.awaited, s)
				c.startPublishing()
			}
		}
	}
}

// publish queues an epoch, with the states of the shards that hold it already.
func (c *readControl) publish(m *wire.Notice, table *shardTable) {
	p := publication{m, make([]*store.Version, len(m.Shards)), map[*shard]int{}, c.env.Now() + maxCommitWait}
	for i := range m.Shards {
		if s := table.shards[m.Shards[i].Shard]; s.Ready() && s.Holds() {
			p.versions[i] = s.Base().Version
		} else if s.Ready() && s.AwaitsCommit() {
			p.awaited[s] = i
		}
	}
	c.queue = append(c.queue, p)
	c.queue = c.queue[max(0, len(c.queue)-maxPublications):]
	c.startPublishing()
}

// startPublishing checks the waiting epochs' top openings and makes them readable,
// as far as their roots have been kept.
func (c *readControl) startPublishing() {
	due := 0
	for _, p := range c.queue {
		if p.notice.Epoch > c.kept.Load() || len(p.awaited) > 0 && c.env.Now() < p.until {
			break
		}
		due++
	}
	if c.publishing || due == 0 {
		return
	}
	queue := c.queue[:due]
	c.queue, c.publishing, c.begun = slices.Clone(c.queue[due:]), true, queue[due-1].notice.Epoch
	c.env.Go(machine.Urgent, func() {
		for _, p := range queue {
			if err := c.service.Publish(p.notice, p.versions); err != nil {
				c.env.Log().Error("an epoch cannot be served", "epoch", p.notice.Epoch, "error", err)
			}
		}
	}, func() {
		c.publishing = false
		c.startPublishing()
		c.published()
	})
}
