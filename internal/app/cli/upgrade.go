package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

func init() {
	register(groupOperate, versionCommand)
	register(groupOperate, upgradeCommand)
}

// After a finalize, the processes are asked every switchPoll whether they have switched, for switchPatience.
const switchPoll, switchPatience = 500 * time.Millisecond, 30 * time.Second

func versionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show this program's release or commit, and the formats that it can use",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return a.print(release.This(), "shardroot version %v", release.This())
		},
	}
}

func upgradeCommand(a *app) *cobra.Command {
	run := func(finalizes bool) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, _ []string) error {
			op, err := a.operator(cmd)
			if err != nil {
				return err
			}
			list, err := op.Releases(cmd.Context())
			if err == nil && finalizes {
				list, err = finalize(cmd.Context(), op, list)
			}
			if err != nil {
				return operatorError(err)
			}
			return a.printReleases(list)
		}
	}
	cmd := &cobra.Command{Use: "upgrade", Short: "Follow and finish an upgrade that takes one machine at a time"}
	cmd.AddCommand(withOperator(&cobra.Command{
		Use:   "status",
		Short: "Show the registry's format, and which processes run which release",
		Args:  cobra.NoArgs,
		RunE:  run(false),
	}), withOperator(&cobra.Command{
		Use:   "finalize",
		Short: "Switch the registry to the new release's format, after which no machine can go back",
		Long: "Switch the registry to the newest format that any of its processes has. It is refused while one that is up\n" +
			"lacks that format. One that is down must be upgraded before it returns. No machine can go back afterwards.",
		Args: cobra.NoArgs,
		RunE: run(true),
	}))
	return cmd
}

// finalize returns the list as it is once the processes that are up have switched.
func finalize(ctx context.Context, op *operator.Operator, list *wire.Releases) (*wire.Releases, error) {
	to := list.Format
	for _, r := range list.Processes {
		to = max(to, r.Program.Newest)
	}
	if _, err := op.Amend(ctx, wire.Amendment{Format: to}); err != nil {
		return nil, err
	}
	for began := time.Now(); ; {
		list, err := op.Releases(ctx)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(list.Processes, func(r wire.Running) bool { return r.Heard() && r.Format < to })
		if i < 0 {
			return list, nil
		} else if time.Since(began) > switchPatience || !wait.For(ctx, switchPoll) {
			return nil, fmt.Errorf("format %d is final, but %v has yet to record that; see its log", to, list.Processes[i].Peer)
		}
	}
}

func (a *app) printReleases(list *wire.Releases) error {
	type group struct {
		release.Program
		Processes []string `json:"processes"`
	}
	groups, silent, index := []group{}, []string{}, map[release.Program]int{}
	for _, r := range list.Processes {
		if !r.Heard() {
			silent = append(silent, r.Peer.String())
			continue
		}
		i, seen := index[r.Program]
		if !seen {
			i, index[r.Program], groups = len(groups), len(groups), append(groups, group{Program: r.Program})
		}
		groups[i].Processes = append(groups[i].Processes, r.Peer.String())
	}
	lines := []string{fmt.Sprintf("the registry uses format %d", list.Format)}
	for _, g := range groups {
		lines = append(lines, inline([]byte(g.String()))+": "+someNames(g.Processes))
	}
	if len(silent) > 0 {
		lines = append(lines, "not heard from: "+someNames(silent))
	}
	return a.print(map[string]any{"format": list.Format, "releases": groups, "silent": silent}, "%s", strings.Join(lines, "\n"))
}

func someNames(names []string) string {
	if more := len(names) - maxNamesShown; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamesShown], ", "), more)
	}
	return strings.Join(names, ", ")
}
