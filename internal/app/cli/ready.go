package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

func init() { register(groupOperate, readyCommand) }

const (
	defaultReadyTimeout = 10 * time.Minute
	readyPoll           = 100 * time.Millisecond
	// historyPoll spares the leading sealer, which answers for the whole registry.
	historyPoll = 500 * time.Millisecond
	// settleEpochs lets a repaired replica's table of request ids cover every write
	// under way (R7). If it had to lead sooner, their retries would end as unknown.
	settleEpochs = 4
)

func readyCommand(a *app) *cobra.Command {
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "ready FOLDER",
		Short: "Wait until one machine's nodes and sealers have caught up, so that the next can be taken down",
		Long: "Wait until it is safe to take the next machine down. Each process in FOLDER must have caught up,\n" +
			"each node's disk must take writes, and the window's epochs and the pins must have their copies.\n" +
			"If the last copy of a pin may be on a node that is down, start that node, even with an empty\n" +
			"disk, or unpin the epoch.\n\n" +
			"It fails at once on an empty folder, such as a volume that is not mounted.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folders, err := registry.ReadMachine(args[0])
			if err != nil {
				return err
			}
			if err := awaitReady(cmd.Context(), folders, time.Now().Add(timeout)); err != nil {
				return err
			}
			for _, p := range folders {
				if err := a.print(map[string]any{"name": p.Self.ID.String(), "ready": true}, "%v is ready", p.Self.ID); err != nil {
					return err
				}
			}
			return nil
		},
	}
	cmd.Flags().DurationVar(&timeout, "timeout", defaultReadyTimeout, "how long to wait")
	return cmd
}

// awaitReady waits until every process has been in service for settleEpochs on end. It must get
// new epochs meanwhile, since a node that is cut off, or has no sealers, goes on serving reads.
func awaitReady(ctx context.Context, folders []*registry.Process, deadline time.Time) error {
	settle := settleEpochs * folders[0].Settings.EpochInterval
	since, first := time.Now(), map[string]uint64{}
	for ; ; time.Sleep(readyPoll) {
		var waiting error
		for _, p := range folders {
			epoch, err := probeProcess(ctx, p.Dir)
			if err != nil {
				since, waiting = time.Now(), fmt.Errorf("%v is not ready: %w", p.Self.ID, err)
				clear(first)
				break
			}
			if _, seen := first[p.Dir]; !seen {
				first[p.Dir] = epoch
			}
			if epoch < first[p.Dir]+settleEpochs/2 {
				waiting = fmt.Errorf("%v is not ready: it gets no epochs after %d", p.Self.ID, epoch)
			}
		}
		settled := time.Since(since) >= settle
		if waiting == nil && settled {
			if waiting = probeHistory(ctx, folders); waiting != nil {
				time.Sleep(historyPoll)
			}
		}
		switch {
		case waiting == nil && settled:
			return nil
		case waiting != nil && (ctx.Err() != nil || time.Now().After(deadline) && (settled || len(first) == 0)):
			return waiting
		}
	}
}

// probeHistory returns an error if one of the nodes lacks a past epoch that the next machine may have the last copy of.
func probeHistory(ctx context.Context, folders []*registry.Process) error {
	i := slices.IndexFunc(folders, func(p *registry.Process) bool { return p.Role() == pki.Node })
	if i < 0 {
		return nil
	}
	p, err := registry.ReadProcess(folders[i].Dir)
	if err != nil {
		return err
	}
	var status httpwire.Status
	body, err := daemon.Probe(ctx, p.Self.URL+httpwire.PathStatus)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	if err != nil {
		return fmt.Errorf("%v is not known to be ready: %w", p.Self.ID, err)
	}
	for _, e := range status.Awaited {
		switch {
		case !slices.ContainsFunc(folders, func(p *registry.Process) bool { return p.Self.ID.String() == e.Name }):
		case e.Pinned:
			return fmt.Errorf("%s is not ready: shard %d has yet to be copied as of the pinned epoch %d; "+
				"if 'status' shows no copy, start the nodes that are down, or unpin it", e.Name, e.Shard, e.Epoch)
		default:
			return fmt.Errorf("%s is not ready: at most one failure domain is known to have shard %d as of epoch %d, which has yet to leave the proof window", e.Name, e.Shard, e.Epoch)
		}
	}
	return nil
}

// probeProcess returns the epoch of a process that is in service. It reads the
// folder each time, since a process records its new address only once it has started.
func probeProcess(ctx context.Context, dir string) (epoch uint64, _ error) {
	p, err := registry.ReadProcess(dir)
	if err != nil {
		return 0, err
	}
	if _, err := daemon.Probe(ctx, p.Self.URL+httpwire.PathReady); err != nil {
		return 0, err
	}
	stats, err := probeStats(ctx, p.Self.URL)
	switch {
	case err != nil:
		return 0, err
	case stats.Name != p.Self.ID.String():
		return 0, fmt.Errorf("%s is answered by %q", p.Self.URL, stats.Name)
	case stats.DiskStuck:
		return 0, errors.New("its disk is full or hangs, or shards have outgrown its memory, so it does not take part in all writes")
	}
	return stats.Epoch, nil
}

func probeStats(ctx context.Context, url string) (stats httpwire.Stats, _ error) {
	body, err := daemon.Probe(ctx, url+httpwire.PathStats)
	if err == nil {
		err = json.Unmarshal(body, &stats)
	}
	return stats, err
}
