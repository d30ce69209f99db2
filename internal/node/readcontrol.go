package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/shards"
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
	published func() // called on the loop when more epochs are readable

	provers    []atomic.Pointer[commitment.Prover] // by shard number, while the shard serves (R10)
	queue      []publication
	publishing bool
}

// A publication is an epoch on its way to the read path.
type publication struct {
	notice   *wire.Notice
	versions []*store.Version
	hearsay  []*wire.Notice // if the epoch is known only by these
	// awaited has the places of the shards whose commit batches are being computed. The epoch waits for them
	// until the given time, or its first readers would be turned away from all replicas at once.
	awaited map[*shard]int
	until   time.Duration
}

// maxCommitWait is far more than commit batches take, unless their disk or node is in trouble.
const maxCommitWait = 250 * time.Millisecond

// behind reports whether an epoch is yet to be readable.
func (c *readControl) behind() bool { return c.publishing || len(c.queue) > 0 }

// prover returns the Prover of a shard that serves, or nil. Any goroutine may call it.
func (c *readControl) prover(shard uint32) *commitment.Prover {
	if uint64(shard) >= uint64(len(c.provers)) {
		return nil
	}
	return c.provers[shard].Load()
}

// open lets readers at a shard that has begun to serve.
func (c *readControl) open(s *shard) {
	c.provers[s.Shard()].Store(s.Prover)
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
func (c *readControl) publish(m *wire.Notice, table *shards.Table) {
	p := publication{notice: m, versions: make([]*store.Version, len(m.Shards))}
	p.awaited, p.until = map[*shard]int{}, c.env.Now()+maxCommitWait
	for i := range m.Shards {
		s := table.Get(m.Shards[i].Shard)
		if !s.Ready() {
			continue
		}
		if p.versions[i] = s.SealedVersion(); p.versions[i] == nil && s.AwaitsCommit() && s.State().CutEpoch == m.Epoch {
			p.awaited[s] = i
		}
	}
	c.enqueue(p)
}

// publishHearsay queues what the peers have confirmed. Readers find its states in the store.
func (c *readControl) publishHearsay(notices []*wire.Notice) {
	c.enqueue(publication{notice: notices[len(notices)-1], hearsay: notices})
}

func (c *readControl) enqueue(p publication) {
	c.queue = append(c.queue, p)
	c.queue = c.queue[max(0, len(c.queue)-maxPublications):]
	c.startPublishing()
}

// startPublishing checks the waiting epochs' top openings and makes them readable, as far as they await nothing.
func (c *readControl) startPublishing() {
	due := 0
	for due < len(c.queue) && (len(c.queue[due].awaited) == 0 || c.env.Now() >= c.queue[due].until) {
		due++
	}
	if c.publishing || due == 0 {
		return
	}
	queue := c.queue[:due]
	c.queue, c.publishing = slices.Clone(c.queue[due:]), true
	c.env.Go(machine.Urgent, func() {
		for _, p := range queue {
			var err error
			if p.hearsay != nil {
				err = c.service.PublishHearsay(p.hearsay)
			} else {
				err = c.service.Publish(p.notice, p.versions)
			}
			if err != nil {
				c.env.Log().Error("an epoch cannot be served", "epoch", p.notice.Epoch, "error", err)
			}
		}
	}, func() {
		c.publishing = false
		c.startPublishing()
		c.published()
	})
}
