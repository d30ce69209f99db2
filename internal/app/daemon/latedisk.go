package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// A start whose reads fail is made again after lateDiskRest, or after as long as it took.
	lateDiskRest = time.Second
	// lateLogWait is how long a node waits for its WAL. That is safe to read late, unlike the store.
	lateLogWait = 10 * time.Second
)

// newNode is node.New, but gives a disk that fails reads some time. Storage that is only late then
// costs no repair. If the failure lasts, the store is set aside.
func (p *process) newNode(ctx context.Context, disk *timedDisk, config node.Config) (*node.Node, error) {
	warnings := rate.Sometimes{Interval: 30 * time.Second}
	for since := time.Now(); ; {
		began := time.Now()
		config.SetAside = node.HasLasted(disk, disk.dir, began.Sub(since))
		n, err := node.New(p.env, disk, disk.dir, config)
		if _, failed := errors.AsType[*store.ReadError](err); failed {
			err = fmt.Errorf("%w; the store is set aside if that lasts, at the latest after %v", err, store.Lasting)
		} else if err != nil || n.Unread() == nil || time.Since(since) >= lateLogWait {
			return n, err
		} else if failure := n.Close(); failure != nil {
			return nil, failure
		} else {
			err = n.Unread()
		}
		p.site.Store(new(p.waitingSite(disk, since, err)))
		warnings.Do(func() { p.Log.Warn("the disk fails reads, so the node waits for it", "error", err) })
		if !wait.For(ctx, max(lateDiskRest, min(time.Since(began), lateLogWait))) {
			return nil, ctx.Err()
		}
	}
}

// waitingSite tells operators and clients why a node has yet to start.
func (p *process) waitingSite(disk *timedDisk, since time.Time, cause error) http.Handler {
	reason := func() error {
		return fmt.Errorf("the node has waited %v for its disk: %w", time.Since(since).Round(time.Second), cause)
	}
	return p.waitingFor(reason, func() []api.Metric {
		return slices.Concat(p.metrics(), p.hostMetrics(disk), []api.Metric{failingMetric(time.Since(since))})
	})
}

// waitingFor is the site of a process that waits for its disk. It answers only monitors.
func (p *process) waitingFor(reason func() error, metrics func() []api.Metric) http.Handler {
	own := api.NewProcess(api.Process{Self: p.Self.ID, Ready: reason, Metrics: metrics})
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case httpwire.PathLive, httpwire.PathReady, httpwire.PathMetrics:
			own.ServeHTTP(out, r)
		default:
			api.WriteRefusal(out, httpwire.Errorf(httpwire.Recovering, "the node waits for its disk"))
		}
	})
}
