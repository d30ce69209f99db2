package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/net/pki"
)

const (
	// crowdLifetime is how long the credentials of a crowd last. They are never stored.
	crowdLifetime = 24 * time.Hour
	// crowdAtOnce bounds the publishers that connect at one time.
	crowdAtOnce = 32
)

// IssueCrowd returns the configs of count publishers, each with a name and a key of its own.
// Names start with label, which tells the crowds of several load machines apart.
func IssueCrowd(config client.Config, authority *pki.Authority, label string, count int) ([]client.Config, error) {
	configs := make([]client.Config, count)
	for i := range configs {
		pair, err := authority.Issue(pki.Identity{Role: pki.Publisher, Name: fmt.Sprintf("%s-%d", label, i)}, crowdLifetime)
		if err != nil {
			return nil, err
		}
		configs[i] = config
		configs[i].Certificate, configs[i].Key = string(pair.Certificate), string(pair.Key)
	}
	return configs, nil
}

// A crowd is the clients that send a run's operations. They take turns, so each one's
// writes are as far apart as they can be, and do not share a request.
type crowd struct {
	clients       []*client.Client
	writes, reads atomic.Uint64
}

func (c *crowd) open(configs []client.Config, options client.Options) error {
	for _, config := range configs {
		member, err := client.New(config, options)
		if err != nil {
			return err
		}
		c.clients = append(c.clients, member)
	}
	return nil
}

// connect gives every client its map, a root and its connections, so that the run times none of that.
func (c *crowd) connect(ctx context.Context, start, end []byte) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(crowdAtOnce)
	for _, member := range c.clients {
		group.Go(func() error {
			if err := member.Connect(ctx, start, end); err != nil {
				return err
			}
			_, err := member.Root(ctx)
			return err
		})
	}
	return group.Wait()
}

func (c *crowd) nextWriter() *client.Client { return c.clients[c.writes.Add(1)%uint64(len(c.clients))] }
func (c *crowd) nextReader() *client.Client { return c.clients[c.reads.Add(1)%uint64(len(c.clients))] }

func (c *crowd) close() {
	for _, member := range c.clients {
		member.Close()
	}
}
