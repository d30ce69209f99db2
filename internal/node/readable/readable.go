// Package readable is the loop's side of the read path. It says which replicas may be read, and makes each sealed epoch readable.
package readable

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// maxPublications bounds the epochs that wait for the read path.
const maxPublications = 8

// A Service is the part of a reads.Service that is told of epochs. The last two methods are called in a job.
type Service interface {
	Offer(v *store.Version)
	Publish(m *wire.Notice, versions []*store.Version) error
	PublishHearsay(notices []*wire.Notice) error
}

// A Control belongs to the node's loop, but for Prover and Terms.
type Control struct {
	env       machine.Env
	shards    *shards.Table
	service   Service
	published func()

	provers    []atomic.Pointer[prover] // by shard number
	queue      []publication
	publishing bool
}

// New returns a Control for a registry with so many shard numbers. It calls published on the loop when more epochs are readable.
func New(env machine.Env, table *shards.Table, numbers int, service Service, published func()) *Control {
	return &Control{env: env, shards: table, service: service, published: published, provers: make([]atomic.Pointer[prover], numbers)}
}

// A publication is an epoch on its way to the read path.
type publication struct {
	notice   *wire.Notice
	versions []*store.Version
	hearsay  []*wire.Notice // if the epoch is known only by these
	// lacked has the shards that were without their versions. The read path cannot take an offer
	// for an epoch that it does not have yet, so they are offered again once it does.
	lacked []*shards.Shard
	// awaited has the places of the shards whose commit batches are being computed. The epoch waits for them
	// until the given time, or its first readers would be turned away from all replicas at once.
	awaited map[*shards.Shard]int
	until   time.Duration
}

// maxCommitWait is far more than commit batches take, unless their disk or node is in trouble.
const maxCommitWait = 250 * time.Millisecond

// Behind reports whether an epoch is yet to be readable.
func (c *Control) Behind() bool { return c.publishing || len(c.queue) > 0 }

// A prover is a shard's, which readers may use only while the shard serves (R10).
type prover struct {
	*commitment.Prover
	serves bool
}

func (c *Control) find(shard uint32) prover {
	if uint64(shard) < uint64(len(c.provers)) {
		if p := c.provers[shard].Load(); p != nil {
			return *p
		}
	}
	return prover{}
}

// Prover returns the Prover of a shard that serves, or nil. Any goroutine may call it.
func (c *Control) Prover(shard uint32) *commitment.Prover {
	if p := c.find(shard); p.serves {
		return p.Prover
	}
	return nil
}

// Terms is Prover for a shard that may not serve yet. It is only for keeping the terms of each epoch.
func (c *Control) Terms(shard uint32) *commitment.Prover { return c.find(shard).Prover }

// KeepTerms has the terms of a shard kept until it serves, for the readers that it will have then.
func (c *Control) KeepTerms(s *shards.Shard) { c.provers[s.Shard()].Store(&prover{Prover: s.Prover}) }

// Open lets readers at a shard that has begun to serve.
func (c *Control) Open(s *shards.Shard) {
	assert.That(s.Serves(), "readers get only a replica that has reproduced the sealed commitment (R10)")
	c.provers[s.Shard()].Store(&prover{s.Prover, true})
	c.Offer(s)
}

// Close keeps readers from a shard.
func (c *Control) Close(s *shards.Shard) {
	if c.Terms(s.Shard()) != nil {
		c.provers[s.Shard()].Store(nil)
	}
}

// Offer gives readers a shard's sealed state, for the epochs that were published without it.
func (c *Control) Offer(s *shards.Shard) {
	if s.Serves() && s.Holds() {
		c.service.Offer(s.Base().Version)
		for _, p := range c.queue {
			if i, ok := p.awaited[s]; ok && p.notice.Shards[i].Cut == s.Base().Position {
				p.versions[i] = s.Base().Version
				delete(p.awaited, s)
				c.Start()
			}
		}
	}
}

// Publish queues an epoch, with the states of the shards that hold it already.
func (c *Control) Publish(m *wire.Notice) {
	p := publication{notice: m, versions: make([]*store.Version, len(m.Shards))}
	p.awaited, p.until = map[*shards.Shard]int{}, c.env.Now()+maxCommitWait
	for i := range m.Shards {
		s := c.shards.Get(m.Shards[i].Shard)
		if s.Ready() {
			p.versions[i] = s.SealedVersion()
		}
		if p.versions[i] != nil {
			continue
		}
		p.lacked = append(p.lacked, s)
		if s.Ready() && s.AwaitsCommit() && s.State().CutEpoch == m.Epoch {
			p.awaited[s] = i
		}
	}
	c.enqueue(p)
}

// PublishHearsay queues what the peers have confirmed. Readers find its states in the store.
func (c *Control) PublishHearsay(notices []*wire.Notice) {
	c.enqueue(publication{notice: notices[len(notices)-1], hearsay: notices})
}

func (c *Control) enqueue(p publication) {
	c.queue = append(c.queue, p)
	c.queue = c.queue[max(0, len(c.queue)-maxPublications):]
	c.Start()
}

// Start checks the waiting epochs' top openings and makes them readable, as far as they await nothing.
func (c *Control) Start() {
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
		for _, p := range queue {
			for _, s := range p.lacked {
				c.Offer(s)
			}
		}
		c.publishing = false
		c.Start()
		c.published()
	})
}
