package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/testing/chaos"
)

func init() { register(groupOperate, chaosCommand) }

func chaosCommand(a *app) *cobra.Command {
	var (
		spec    specFlags
		options chaos.Options
	)
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a local cluster under load, and check every promise",
		Long: "Start a cluster of its own, and kill, pause, partition, wipe, restore and corrupt its processes\n" +
			"under load. Record all that clients send and receive, and check that history. It exits with 1\n" +
			"on any violation, and then keeps the cluster's folder with the history and the logs.\n\n" +
			"Faults: " + strings.Join(chaos.FaultNames(), ", ") + ".",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := spec.read(a, cmd.Flags()); err != nil {
				return err
			}
			options.Cluster.Spec = spec.Spec
			return a.runChaos(cmd, options)
		},
	}
	flags, cluster := cmd.Flags(), &options.Cluster
	// Short epochs, tiny shards and little patience with a node that is down put
	// seals, splits and moves into the faults.
	defaults := registry.DefaultSpec()
	defaults.Shards, defaults.Slots, defaults.PageRecords = 32, 16, 12
	defaults.EpochInterval, defaults.Scaling.ReplaceAfter = time.Second, 3*time.Second
	spec.add(flags, defaults)
	addResourceFlags(flags, &cluster.Resources)
	addRecordFlags(flags, &options.Load, true)
	flags.DurationVar(&options.Duration, "duration", time.Minute, "for how long to start faults")
	flags.Uint64Var(&options.Seed, "seed", 1, "fixes the faults, their order and their victims")
	flags.StringSliceVar(&options.Faults, "faults", nil, "the `names` of the faults to draw from (default all)")
	flags.BoolVar(&options.KeepHistory, "keep-history", false, "put a quarter of the writes under a prefix whose history is kept, and check their versions")
	flags.StringVar(&cluster.Dir, "dir", "", "a `folder` for the cluster, which is kept (default a temporary one)")
	flags.IntVar(&cluster.Nodes, "nodes", devcluster.DefaultNodes, "node processes")
	flags.IntVar(&cluster.Sealers, "sealers", devcluster.DefaultSealers, "sealer processes")
	flags.IntVar(&cluster.Archives, "archives", 0, "archive processes; two also get faults of their own, and a short --window sends more reads to them")
	flags.IntVar(&cluster.Port, "port", 0, "the first port (default any free ones)")
	return cmd
}

func (a *app) runChaos(cmd *cobra.Command, options chaos.Options) (err error) {
	cluster := &options.Cluster
	if cluster.Binary, err = os.Executable(); err != nil {
		return err
	}
	keep := false
	if cluster.Dir == "" {
		if cluster.Dir, err = os.MkdirTemp("", "shardroot-chaos-"); err != nil {
			return err
		}
		defer func() {
			if !keep {
				err = errors.Join(err, os.RemoveAll(cluster.Dir))
			}
		}()
	}
	if err := options.Validate(); err != nil {
		return withCode(exitUsage, err)
	}
	bar := a.progress("Writing the opening key")
	cluster.Progress = bar.set
	options.Done = func(f chaos.Injected) {
		bar.clear()
		_ = a.print(f, "%6.1f s  %-17s whole again in %4.1f s  %s", float64(f.AtMs)/1000, f.Fault, float64(f.HealMs)/1000, strings.Join(f.Steps, "; "))
	}
	result, err := chaos.Run(cmd.Context(), options)
	if bar.clear(); err != nil {
		return err
	}
	if keep = result.Violations > 0; keep {
		a.warn("The history and the logs are in %s", cluster.Dir)
	}
	return a.showVerdict(result, result.Report, fmt.Sprintf(" through %s, %s, %s and %s with seed %d",
		count(result.Faults, "fault"), count(result.Splits, "split"), count(result.Merges, "merge"), count(result.Moves, "move"), result.Seed))
}
