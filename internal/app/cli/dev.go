package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

func init() { register(groupStart, devCommand) }

func devCommand(a *app) *cobra.Command {
	var (
		spec    specFlags
		options devcluster.Options
	)
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster of separate processes until Ctrl-C",
		Long: "Create or reopen a cluster on loopback, print a line starting 'ready' once every shard takes\n" +
			"writes, and stop it on Ctrl-C or SIGTERM. The folder's client.json is the config for other\n" +
			"commands. A process that dies stays dead until you run its command from processes.json.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := spec.read(a, cmd.Flags()); err != nil {
				return err
			}
			options.Spec = spec.Spec
			if options.Dir == "" {
				if options.Dir, err = defaultDevDir(); err != nil {
					return err
				}
			}
			if err := checkDevFlags(cmd.Flags(), &options); err != nil {
				return err
			}
			return a.runDev(cmd, options)
		},
	}
	flags := cmd.Flags()
	spec.add(flags, registry.DefaultSpec())
	addResourceFlags(flags, &options.Resources)
	flags.StringVar(&options.Dir, "dir", "", "the cluster's `folder` (default ~/.shardroot/dev)")
	flags.IntVar(&options.Nodes, "nodes", devcluster.DefaultNodes, "node processes")
	flags.IntVar(&options.Sealers, "sealers", devcluster.DefaultSealers, "sealer processes")
	flags.IntVar(&options.Archives, "archives", 0, "archive processes, which keep past epochs provable; a reopened cluster can get more")
	flags.IntVar(&options.Port, "port", registry.DefaultPort, "the first port; a node takes 3 and a sealer 2, and 0 finds free ones")
	flags.IntVar(&options.ProfilePort, "pprof-port", 0, profilePortsUsage)
	addPeersFlag(flags, &options.Lost, "lost", lostUsage)
	return cmd
}

// checkDevFlags refuses flags that can make no cluster, or that differ from
// those of the cluster being reopened.
func checkDevFlags(flags *pflag.FlagSet, o *devcluster.Options) error {
	if err := o.ValidateArchives(); err != nil {
		return withCode(exitUsage, err)
	}
	have, err := devcluster.ReadSpec(o.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		if err := o.Validate(); err != nil {
			return withCode(exitUsage, err)
		}
		return nil
	} else if err != nil {
		return err
	}
	if err := devcluster.CheckSources(o.Dir, o.Spec); err != nil {
		return usageErrorf("%w; leave the flag out, or use another --dir", err)
	}
	fixed := map[string]any{
		"shards": have.Shards, "slots": have.Slots, "page-records": have.PageRecords,
		"window": have.WindowEpochs, "epoch-interval": have.EpochInterval,
		"max-shards": have.Scaling.MaxShards, "split-writes": have.Scaling.SplitWrites,
		"mirror-reads": have.Scaling.MirrorReads, "replace-after": have.Scaling.ReplaceAfter, "no-merges": !have.Merges,
	}
	for _, m := range have.Machines {
		fixed["nodes"], fixed["sealers"] = m.Nodes, m.Sealers
		if o.Port != 0 {
			fixed["port"] = m.Port
		}
	}
	flags.Visit(func(f *pflag.Flag) {
		if value, ok := fixed[f.Name]; ok && fmt.Sprint(value) != f.Value.String() {
			err = usageErrorf("the cluster in %s was created with --%s %v; leave the flag out, or use another --dir", o.Dir, f.Name, value)
		}
	})
	return err
}

func (a *app) runDev(cmd *cobra.Command, options devcluster.Options) error {
	options.Exited = func(p *devcluster.Process, err error) {
		a.warn("%s ended (%v); its log is %s", p.Name, cmp.Or(err, errors.New("exit status 0")), p.Log)
	}
	options.Stalled = func(p *devcluster.Process, err error) { a.warn("%s is not ready: %v", p.Name, err) }
	cluster, err := a.startCluster(cmd.Context(), options)
	if cmd.Context().Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer cluster.Close()
	// Scripts wait for a line that starts with this word, so --json does not change it.
	fmt.Fprintf(a.stdout, "ready: %d nodes and %d sealers; first node %s; config %s\n",
		len(cluster.Nodes), len(cluster.Sealers), cluster.Nodes[0].URL, cluster.ConfigPath())
	<-cmd.Context().Done()
	return nil
}

// startCluster runs a local cluster with this very program, and shows its progress.
func (a *app) startCluster(ctx context.Context, options devcluster.Options) (_ *devcluster.Cluster, err error) {
	if options.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	bar := a.progress("Writing the opening key")
	defer bar.clear()
	options.Progress = bar.set
	return devcluster.Start(ctx, options)
}
