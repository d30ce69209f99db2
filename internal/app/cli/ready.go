package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/placement"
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
	// Within reportSettles times as long, every process has reported or counts as down. No timeout cuts that short.
	reportSettles = 5
	// stopPatience lets a command that restarts all machines at once reach the last of them. After
	// that, a machine that still hears the earlier release was upgraded alone, and waiting is of no use.
	stopPatience = 15 * time.Second
)

func readyCommand(a *app) *cobra.Command {
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "ready FOLDER",
		Short: "Wait until one machine's nodes and sealers have caught up, so that the next can be taken down",
		Long: "Wait until it is safe to take the next machine down. Each process in FOLDER must have caught up, and\n" +
			"roots, writes, the window's epochs, the pins and the archives must be able to do without any one other\n" +
			"failure domain. So it may wait for a machine that is down: start that, even with an empty disk, or\n" +
			"replace or remove its processes.\n\n" +
			"It fails at once on an empty folder, such as a volume that is not mounted.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folders, err := registry.ReadMachine(args[0])
			if err != nil {
				return err
			}
			for _, p := range folders {
				if err := p.CheckLog(); err != nil {
					return err
				}
			}
			if err := awaitReady(cmd.Context(), folders, time.Now().Add(timeout), probeOthers); err != nil {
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

// awaitReady waits until every process has been in service for settleEpochs on end, and others agrees. It must get
// new epochs meanwhile, since a node that is cut off, or has no sealers, goes on serving reads.
func awaitReady(ctx context.Context, folders []*registry.Process, deadline time.Time, others func(context.Context, []*registry.Process, uint64) error) error {
	settle := settleEpochs * folders[0].Settings.EpochInterval
	began := time.Now()
	since, first := began, map[string]uint64{}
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
			if waiting = others(ctx, folders, first[folders[0].Dir]); waiting != nil {
				time.Sleep(historyPoll)
			}
		}
		switch {
		case waiting == nil && settled:
			return nil
		case errors.Is(waiting, registry.ErrExpelled), errors.Is(waiting, daemon.ErrFullStop) && time.Since(began) > stopPatience:
			return waiting
		case errors.Is(waiting, errOldReports) && ctx.Err() == nil && time.Since(since) < reportSettles*settle:
		case waiting != nil && (ctx.Err() != nil || time.Now().After(deadline) && (settled || len(first) == 0)):
			return withSealersWait(ctx, folders, waiting)
		}
	}
}

// withSealersWait adds what sealing waits for, if a sealer of the machine knows. A node can only say that it gets no epochs.
func withSealersWait(ctx context.Context, folders []*registry.Process, cause error) error {
	for _, p := range folders {
		if !p.Self.ID.IsSealer() || strings.Contains(cause.Error(), wire.SealingWaits) {
			continue
		}
		if _, err := probeProcess(ctx, p.Dir); err != nil && strings.Contains(err.Error(), wire.SealingWaits) {
			return fmt.Errorf("%w\n%v is not ready: %w", cause, p.Self.ID, err)
		}
	}
	return cause
}

var errOldReports = errors.New("some other processes have yet to report")

// probeOthers returns an error unless reports from after an epoch show that any other machine can be taken down.
func probeOthers(ctx context.Context, folders []*registry.Process, after uint64) error {
	p, err := registry.ReadProcess(folders[0].Dir)
	if err != nil {
		return err
	}
	switch epoch, err := operator.NextMayGo(ctx, p); {
	case err != nil:
		return fmt.Errorf("this machine is in service, but the registry is not ready to lose another: %w", err)
	case epoch <= after:
		return errOldReports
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
	daemon.RecallNames(p)
	url := nearestURL(ctx, p)
	if _, err := daemon.Probe(ctx, url+httpwire.PathReady); err != nil {
		return 0, cmp.Or(p.Expelled(), err)
	}
	stats, err := probeStats(ctx, url)
	switch {
	case err != nil:
		return 0, err
	case stats.Name != p.Self.ID.String():
		return 0, fmt.Errorf("%s is answered by %q", url, stats.Name)
	case len(stats.ClosedPorts) > 0:
		return 0, fmt.Errorf("the leading sealer cannot dial it, so it gets no shard: open or forward its ports %s", describePorts(p.Self, stats.ClosedPorts))
	case stats.PortsUntried && len(stats.Replicas) == 0:
		return 0, errors.New("the leading sealer has yet to try its ports")
	case stats.DiskStuck:
		return 0, errors.New("its disk is full or hangs, or shards have outgrown its memory, so it does not take part in all writes")
	}
	return stats.Epoch, nil
}

// nearestURL returns where to ask a process. Many routers forward a port only for those outside, so a node is asked on
// loopback if it answers there. Whether others can dial it is for the sealers to say.
func nearestURL(ctx context.Context, p *registry.Process) string {
	local, _ := registry.Moved(p.Self, "127.0.0.1") // That host is valid.
	if p.Role() == pki.Node && !daemon.IsLoopback(placement.LocationOf(p.Self).Host) {
		if stats, err := probeStats(ctx, local.URL); err == nil && stats.Name == p.Self.ID.String() {
			return local.URL
		}
	}
	return p.Self.URL
}

// describePorts gives the addresses of some of a node's ports.
func describePorts(p wire.PeerInfo, names []string) string {
	addresses := map[string]string{"read": strings.TrimPrefix(p.URL, "http://"), "write": strings.TrimPrefix(p.WriteURL, "https://"), "peer": p.Addr}
	var list []string
	for _, name := range names {
		list = append(list, fmt.Sprintf("%s (%s)", addresses[name], inline([]byte(name))))
	}
	return strings.Join(list, ", ")
}

func probeStats(ctx context.Context, url string) (stats httpwire.Stats, _ error) {
	body, err := daemon.Probe(ctx, url+httpwire.PathStats)
	if err == nil {
		err = json.Unmarshal(body, &stats)
	}
	return stats, err
}
