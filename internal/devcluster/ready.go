package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/shardroot/shardroot/internal/httpwire"
)

const (
	pollInterval = 50 * time.Millisecond
	probeTimeout = 10 * time.Second
)

// prober keeps no connections, since the processes behind them come and go.
var prober = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// WaitReady returns once every process is ready and every shard has a primary
// and all its replicas. It fails if a process has ended.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for pending := c.Processes(); ; {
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
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for the cluster: %w", ctx.Err(), err)
		case <-time.After(pollInterval):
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
	_, err := p.get(ctx, httpwire.PathReady)
	return err
}

// Status asks a node for the cluster's health.
func (p *Process) Status(ctx context.Context) (status httpwire.Status, err error) {
	body, err := p.get(ctx, httpwire.PathStatus)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

func (p *Process) get(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := prober.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s%s: %s", p.Name, path, body)
	}
	return body, err
}
