package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func init() { register(groupOperate, readyCommand) }

const (
	defaultReadyTimeout = 10 * time.Minute
	readyPoll           = 100 * time.Millisecond
	// settleEpochs lets a repaired replica's table of request ids cover every write
	// under way (R7). If it had to lead sooner, their retries would end as unknown.
	settleEpochs = 4
)

func readyCommand(a *app) *cobra.Command {
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "ready FOLDER",
		Short: "Wait until one machine's nodes and sealers have caught up, so that the next can be taken down",
		Args:  cobra.ExactArgs(1),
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

// awaitReady waits until every process has been in service for settleEpochs on end.
func awaitReady(ctx context.Context, folders []*registry.Process, deadline time.Time) error {
	settle := settleEpochs * folders[0].Settings.EpochInterval
	for since := time.Now(); time.Since(since) < settle; time.Sleep(readyPoll) {
		for _, p := range folders {
			if _, err := daemon.Probe(ctx, p.Self.URL+httpwire.PathReady); err != nil {
				if since = time.Now(); ctx.Err() != nil || since.After(deadline) {
					return fmt.Errorf("%v is not ready: %w", p.Self.ID, err)
				}
				break
			}
		}
	}
	return nil
}
