package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

func init() {
	register(groupOperate, serveCommand)
	register(groupOperate, func(a *app) *cobra.Command { return processCommand(a, pki.Node) })
	register(groupOperate, func(a *app) *cobra.Command { return processCommand(a, pki.Sealer) })
}

// runsProcess annotates the commands that are a node, a sealer or an archive.
const runsProcess = "role"

func processCommand(a *app, role pki.Role) *cobra.Command {
	var (
		dir     string
		options daemon.Options
		word    override
		level   slog.Level
	)
	cmd := &cobra.Command{
		Use:   string(role) + " --dir FOLDER",
		Short: "Run one " + string(role),
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if dir == "" {
				return usageErrorf("--dir must name the folder that init wrote for this %s", role)
			}
			folder, err := registry.ReadProcess(dir)
			if err != nil {
				return err
			}
			if folder.Role() != role {
				return usageErrorf("%s is the folder of %v, not of a %s", dir, folder.Self.ID, role)
			}
			if err := word.check(folder); err != nil {
				return err
			}
			options.Log, options.Lost = a.logger(level), word.lost
			return daemon.Run(cmd.Context(), folder, options)
		},
	}
	cmd.Annotations = map[string]string{runsProcess: string(role)}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", fmt.Sprintf("the `folder` that init wrote for this %s", role))
	addResourceFlags(flags, &options.Resources)
	flags.StringVar(&options.Bind, "bind", "", "the `address` to listen on (default: all, or loopback if its own address is)")
	flags.StringVar(&options.PeerProxy, "peer-proxy", "", "dial this `address` in place of every peer, for fault tests")
	flags.IntVar(&options.ProfilePort, "pprof-port", 0, "serve Go profiles on this loopback `port`")
	flags.TextVar(&level, "log-level", slog.LevelInfo, logLevelUsage)
	if role == pki.Sealer || role == pki.Archive {
		word.add(flags)
	} else {
		addDiskFlag(flags, &options.Resources)
	}
	if role == pki.Sealer {
		flags.DurationVar(&options.ClockOffset, "clock-offset", 0, "add this `duration` to the time of day, for fault tests")
	}
	return cmd
}

type serveFlags struct {
	resources   daemon.Resources
	bind        string
	profilePort int
	level       slog.Level
	word        override
}

func (f *serveFlags) add(flags *pflag.FlagSet) {
	addResourceFlags(flags, &f.resources)
	addDiskFlag(flags, &f.resources)
	flags.StringVar(&f.bind, "bind", "", "the `address` to listen on (default: all, or loopback if the machine's own address is)")
	flags.IntVar(&f.profilePort, "pprof-port", 0, profilePortsUsage)
	flags.TextVar(&f.level, "log-level", slog.LevelInfo, logLevelUsage)
}

func serveCommand(a *app) *cobra.Command {
	var f serveFlags
	cmd := &cobra.Command{
		Use:   "serve FOLDER",
		Short: "Run all the nodes and sealers of one machine, and restart any that ends",
		Long: "Run every process in FOLDER, divide the machine among them, and start again any that ends. If\n" +
			"two folders have one process or port, such as node-1 and node-1.bak, it runs the one that has\n" +
			"its process's name, and fails if neither has.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return a.serve(cmd.Context(), args[0], f) },
	}
	f.add(cmd.Flags())
	f.word.add(cmd.Flags())
	return cmd
}

func (a *app) serve(ctx context.Context, dir string, f serveFlags) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	folders, copies, err := registry.ExpectedOn(dir)
	if err != nil {
		return err
	}
	if err := f.word.check(folders...); err != nil {
		return err
	}
	// Each process locks its own folder too, which may be on a volume that is sound.
	lock, unlocked := lockfile.Lock(dir)
	if unlocked == nil {
		defer lock.Close()
	} else if !durable.RefusesWrites(unlocked) {
		return unlocked
	}
	commandLines := daemon.CommandLines(binary, folders, f.resources, f.profilePort)
	for i := range commandLines {
		commandLines[i] = append(commandLines[i], "--bind="+f.bind, "--log-level="+f.level.String(), fmt.Sprint("--json=", a.json))
		if folders[i].Role() == pki.Sealer || folders[i].Self.ID.IsArchive() {
			commandLines[i] = append(commandLines[i], f.word.args()...)
		}
	}
	output := a.stderr // Each process has a queue of its own in front of it.
	log := a.logger(f.level)
	if unlocked != nil {
		log.Error("the machine's folder takes no writes, so only processes on volumes of their own can run", "folder", dir, "err", unlocked)
	}
	for _, p := range folders {
		if p.Absent != nil {
			log.Error("the other processes run without one whose folder cannot be read", "folder", p.Dir, "err", p.Absent)
		}
	}
	for _, p := range copies {
		log.Warn("not running a copy, since another folder has its process's name or ports", "folder", p.Dir, "process", p.Self.ID.String())
	}
	daemon.Supervise(ctx, commandLines, output, log)
	return nil
}

const (
	profilePortsUsage = "serve Go profiles on loopback, one `port` for each process from this one up, nodes first"
	logLevelUsage     = "the least `level` to log: debug, info, warn or error"
)

// logger returns a structured log on standard error, in JSON with --json. From then on
// the program outlives the reader of that, and does not wait for one that has stalled.
func (a *app) logger(level slog.Level) *slog.Logger {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // A write then fails, in place of ending the program.
	queue, options := &logQueue{out: a.stderr}, &slog.HandlerOptions{Level: level}
	log := slog.New(slog.NewTextHandler(queue, options))
	if a.json {
		log = slog.New(slog.NewJSONHandler(queue, options))
	}
	queue.dropped = func(lines int) {
		log.Warn("lines of this log were lost, since it could not be written", "lines", lines)
	}
	a.stderr = queue
	return log
}
