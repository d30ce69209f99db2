package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const pollInterval = 50 * time.Millisecond

// WaitReady returns once every process is ready and every shard has a primary
// and all its replicas. It fails if a process has ended.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for pending, told := c.Processes(), time.Now(); ; {
		for _, p := range c.Processes() {
			if !p.Running() {
				return fmt.Errorf("%s has ended; %s says:\n%s", p.Name, p.Log, p.LogTail())
			}
		}
		var err error
		for len(pending) > 0 && err == nil {
			if err = pending[0].Ready(ctx); err == nil {
				pending = pending[1:]
			}
		}
		if err == nil {
			if err = c.checkShards(ctx); err == nil {
				return nil
			}
		}
		if c.stalled != nil && time.Since(told) > stallInterval {
			told = time.Now()
			c.tellStalls(ctx)
		}
		if !wait.For(ctx, pollInterval) {
			return fmt.Errorf("%w while waiting for the cluster: %w", ctx.Err(), err)
		}
	}
}

// stallInterval is how often a start that does not end says what the sealers wait for.
const stallInterval = 10 * time.Second

func (c *Cluster) tellStalls(ctx context.Context) {
	for _, p := range c.Sealers {
		if err := p.Ready(ctx); err != nil && strings.Contains(err.Error(), wire.SealingWaits) {
			c.stalled(p, err)
		}
	}
}

func (c *Cluster) checkShards(ctx context.Context) error {
	status, err := c.Nodes[0].Status(ctx)
	if err == nil && status.ShardsWithoutPrimary+status.ShardsUnderReplicated > 0 {
		err = fmt.Errorf("%d shards lack a primary and %d a replica", status.ShardsWithoutPrimary, status.ShardsUnderReplicated)
	}
	return err
}

// Ready returns why the process is not in service, or nil.
func (p *Process) Ready(ctx context.Context) error {
	_, err := daemon.Probe(ctx, p.URL+httpwire.PathReady)
	return err
}

// Status asks a node for the cluster's health.
func (p *Process) Status(ctx context.Context) (status httpwire.Status, err error) {
	body, err := daemon.Probe(ctx, p.URL+httpwire.PathStatus)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}
