package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func init() {
	register(groupOperate, membersCommand)
	register(groupOperate, drainCommand)
	register(groupOperate, removeCommand)
}

func (a *app) roster(cmd *cobra.Command) (*wire.Roster, error) {
	op, err := a.operator(cmd)
	if err != nil {
		return nil, err
	}
	roster, err := op.Roster(cmd.Context(), 0)
	return roster, operatorError(err)
}

func describeHoldings(m wire.Member) string {
	text := fmt.Sprintf("%d shards", m.Follows)
	if m.Leaving > 0 {
		text += fmt.Sprintf(", and %d kept for their old epochs", m.Leaving)
	}
	return text
}

// printTargets lists the processes for Prometheus's file_sd_configs. It needs no credential.
func (a *app) printTargets(cmd *cobra.Command) error {
	c, err := a.connect(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	layout, err := c.Layout(cmd.Context())
	if err != nil {
		return clientError(err)
	}
	var groups []any
	for _, p := range append(layout.Sealers, layout.Nodes...) {
		if p.URL != "" { // It was removed.
			groups = append(groups, map[string]any{"targets": []string{strings.TrimPrefix(p.URL, "http://")}, "labels": map[string]string{"process": p.Name}})
		}
	}
	status, err := c.Status(cmd.Context())
	if err != nil {
		a.warn("any archives are left out, since no sealer reports them: %v", err)
		status = &client.Status{}
	}
	for _, p := range status.Archives {
		groups = append(groups, map[string]any{"targets": []string{strings.TrimPrefix(p.URL, "http://")}, "labels": map[string]string{"process": p.Name}})
	}
	a.json = true
	return a.print(groups, "")
}

func (a *app) printMembers(cmd *cobra.Command) error {
	op, err := a.operator(cmd)
	if err != nil {
		return err
	}
	roster, err := op.Roster(cmd.Context(), 0)
	if err != nil {
		return operatorError(err)
	}
	releases, err := op.Releases(cmd.Context())
	if err != nil {
		return operatorError(err)
	}
	runs := map[wire.Peer]wire.Running{}
	for _, r := range releases.Processes {
		runs[r.Peer] = r
	}
	c, err := a.connect(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	status, err := c.Status(cmd.Context())
	if err != nil {
		a.warn("loads are left out, since no sealer reports them: %v", err)
		status = &client.Status{}
	}
	reported := map[string]client.Process{}
	for _, p := range append(status.Sealers, status.Nodes...) {
		reported[p.Name] = p
	}
	members := make([]wire.Member, len(roster.Sealers))
	for i, p := range roster.Sealers {
		members[i].PeerInfo = p
	}
	for _, m := range append(members, roster.Nodes...) {
		object := map[string]any{"name": m.ID.String(), "url": m.URL, "domain": m.Domain, "site": m.Site}
		var notes []string
		p, known := reported[m.ID.String()]
		if !m.ID.IsSealer() {
			object["draining"], object["shards"], object["shards_leaving"] = m.Draining, m.Follows, m.Leaving
			notes = append(notes, describeHoldings(m))
		}
		if known {
			object["up"] = p.Up
		}
		if known && !p.Up {
			notes = append(notes, "DOWN")
		} else if known && !m.ID.IsSealer() {
			object["records"], object["primaries"], object["writes"], object["trouble"] = p.Records, p.Primaries, p.Writes, p.Trouble
			object["busy_percent"], object["stalled_percent"], object["disk_wait_ms"] = p.BusyPercent, p.StalledPercent, p.DiskWaitMs
			if notes = append(notes, describeLoad(p)); len(p.ClosedPorts) > 0 {
				object["closed_ports"] = p.ClosedPorts
				notes = append(notes, "no answer at "+describePorts(m.PeerInfo, p.ClosedPorts))
			}
		}
		if m.Draining {
			notes = append(notes, "draining")
		}
		if r := runs[m.ID]; r.Heard() {
			object["release"], object["format"] = r.Program.Release, r.Format
			notes = append(notes, "runs "+inline([]byte(r.Program.Release)))
		}
		if err := a.print(object, "%-10v %-28s %-14s  %s", m.ID, inline([]byte(m.URL)), inline([]byte(m.Domain)), strings.Join(notes, "; ")); err != nil {
			return err
		}
	}
	return nil
}

func describeLoad(p client.Process) string {
	text := fmt.Sprintf("%d records; leads %d, with %d writes a beat; %d%% busy, %d%% stalled, disk waits %d ms",
		p.Records, p.Primaries, p.Writes, p.BusyPercent, p.StalledPercent, p.DiskWaitMs)
	if p.Trouble != "" {
		text += "; " + inline([]byte(strings.ToUpper(p.Trouble)))
	}
	return text
}

func membersCommand(a *app) *cobra.Command {
	var targets bool
	cmd := withOperator(&cobra.Command{
		Use:   "members",
		Short: "List the sealers and nodes, their releases, and each node's records, load and slowness",
		Long:  "List the sealers and nodes, their releases, and each node's records, load and slowness. 'shardroot archives' lists the archives.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if targets {
				return a.printTargets(cmd)
			}
			return a.printMembers(cmd)
		},
	})
	cmd.Flags().BoolVar(&targets, "prometheus", false, "print the processes as a Prometheus file of targets")
	return cmd
}

func drainCommand(a *app) *cobra.Command {
	var undo, noWait bool
	cmd := withOperator(&cobra.Command{
		Use:   "drain NODE...",
		Short: "Move every shard off some nodes, and wait until they are empty",
		Long: "Move every shard off some nodes, which keep serving meanwhile, and wait until they are empty. That\n" +
			"takes at least the proof window, because a node proves a shard's old epochs until they leave it.\n" +
			"An empty node is no keeper either, so it can be switched off. Ctrl-C ends only the wait.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			nodes := make([]wire.Peer, len(args))
			for i, name := range args {
				if nodes[i], err = parseNode(name); err != nil {
					return err
				}
			}
			return operatorError(a.drain(cmd, nodes, undo, !noWait))
		},
	})
	cmd.Flags().BoolVar(&undo, "undo", false, "let the nodes hold shards again, and lead them if they were found faulty")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the draining has begun")
	return cmd
}

func (a *app) drain(cmd *cobra.Command, nodes []wire.Peer, undo, wait bool) error {
	op, err := a.operator(cmd)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		change, state := wire.Amendment{Drain: node}, "draining"
		if undo {
			change, state = wire.Amendment{Undrain: node}, "active"
		}
		if _, err := op.Amend(cmd.Context(), change); err != nil {
			return err
		}
		if err := a.print(map[string]any{"name": node.String(), "state": state}, "%v is %s", node, state); err != nil {
			return err
		}
	}
	if undo || !wait {
		return nil
	}
	c, err := a.connect(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	for _, node := range nodes {
		w := &drainWatch{app: a, client: c}
		err := op.AwaitDrained(cmd.Context(), node, func(m wire.Member, pins []wire.Pin) { w.show(cmd.Context(), m, pins) },
			a.warnOfChanges(node.String()+" holds no shard, but "))
		if cmd.Context().Err() != nil {
			return fmt.Errorf("stopped waiting; %v goes on draining", node)
		} else if err != nil {
			return err
		}
		err = a.print(map[string]any{"name": node.String(), "state": "empty"}, "%v is empty; 'shardroot remove %v' takes it out for good", node, node)
		if err != nil {
			return err
		}
	}
	return nil
}

// warnOfChanges returns a function that prints each reason which is not the last one again.
func (a *app) warnOfChanges(prefix string) func(reason string) {
	var shown string
	return func(reason string) {
		if reason != shown {
			shown = reason
			a.warn("%s%s", prefix, inline([]byte(reason)))
		}
	}
}

func removeCommand(a *app) *cobra.Command {
	var force bool
	cmd := withOperator(&cobra.Command{
		Use:   "remove NODE | ARCHIVE",
		Short: "Take an empty node, or an archive, out of the registry for good",
		Long: "Take an empty node out of the registry for good, or an archive whose epochs other archives have too.\n" +
			"It waits until those have read their volumes again. Every other process then refuses its key.\n\n" +
			"It refuses a seed unless its own config has another that answers and is not draining. It cannot\n" +
			"see other configs.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			node, err := wire.ParsePeer(args[0])
			if !node.IsArchive() {
				if node, err = parseNode(args[0]); err == nil {
					err = a.keepASeed(cmd, node)
				}
			}
			if err != nil {
				return err
			}
			op, err := a.operator(cmd)
			if err != nil {
				return err
			}
			if err := op.Remove(cmd.Context(), node, force, a.warnOfChanges("")); err != nil {
				return operatorError(err)
			}
			return a.print(map[string]any{"name": node.String(), "state": "removed"}, "%v is removed, and stops by itself; delete its folder", node)
		},
	})
	cmd.Flags().BoolVar(&force, "force", false, "remove a node that still holds shards, if each has two other healthy replicas;\nor an archive, and lose the epochs that only it has")
	return cmd
}
