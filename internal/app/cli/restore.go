package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/tools/backup"
)

func init() { register(groupOperate, restoreCommand) }

func restoreCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore (FOLDER | s3://NAME/PREFIX) --from OLD_CONFIG",
		Short: "Load an export, or the archives' backup, into a new registry",
		Long: "Load the export in FOLDER into the new, empty registry that --config names, and prove that it\n" +
			"then holds those records and no others. The new registry has its own id, keys and root log,\n" +
			"so no published epoch gets a second root. Running it again is safe, and writes only what is missing.\n" +
			"An export must have the witnesses of OLD_CONFIG, or of --witness. The prefixes whose history\n" +
			"OLD_CONFIG lists keep it, which takes an operator's credential of the new registry.\n" +
			"The new registry needs the witnesses of its own config, and those of the flags too if they\n" +
			"include --witness-relay.\n\n" +
			"Given the bucket or the folder to which archives back up, it first replays their newest epoch in $TMPDIR.\n" +
			"To bring back one lost shard of a running registry, see docs/backups.md instead.\n\n" + bucketHelp,
		Example: "  shardroot --config new/client.json restore backups/monday --from old/reader.json",
		Args:    cobra.MatchAll(cobra.ExactArgs(1), checkPlaceArgument),
	}
	from := cmd.Flags().String("from", "", "a config `file` of the exported registry, whose key checks the export")
	fill := cmd.Flags().String("fill-from", "", "take the shards that FOLDER lacks from the earlier export in this `place`")
	how := a.addArchivedFlag(cmd)
	complete := cmd.Flags().Bool("no-other-history", false, "restore what looks like a version as a plain record, unless OLD_CONFIG lists its prefix")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *from == "" {
			return usageErrorf("--from must name a config of the registry that was exported, such as its reader.json")
		}
		return clientError(a.restore(cmd, args[0], *from, *fill, *how, *complete))
	}
	return withOperator(cmd)
}

// planRestore also returns what it has opened before an error. The caller closes both.
func (a *app) planRestore(ctx context.Context, dir string, config client.Config, fillDir string, how backup.Archived) (e, older *backup.Export, spans []backup.Source, err error) {
	config.Witnesses = a.witnessesOver(config.Witnesses)
	v, err := offlineVerifier(config)
	if err == nil {
		e, err = a.openBackup(ctx, v, dir, how)
	}
	if how.Epoch = nil; err == nil && fillDir != "" {
		older, err = a.openBackup(ctx, v, fillDir, how)
	}
	if err != nil {
		return e, older, nil, err
	}
	for _, checked := range slices.Compact([]*backup.Export{e, cmp.Or(older, e)}) {
		if required, err := a.witnessesOf(checked, config.Witnesses); err != nil {
			return e, older, nil, err
		} else if err := required.Check(v.Key(), checked.Signed); err != nil {
			return e, older, nil, fmt.Errorf("%s: %w", checked.Dir, err)
		}
	}
	if spans, err = backup.Plan(e, older); err != nil {
		return e, older, nil, err
	}
	return e, older, spans, backup.MendSeams(e, spans, e.KeptPrefixes(config.History))
}

// planHistory returns what keeps the history of the exported registry's prefixes, or nil if it had none.
func (a *app) planHistory(cmd *cobra.Command, c *client.Client, old client.Config, e *backup.Export, spans []backup.Source) (backup.Keeping, error) {
	prefixes, err := backup.NextEra(e, spans, old.History)
	if err != nil || len(prefixes) == 0 {
		return nil, err
	}
	op, err := a.operator(cmd)
	if err != nil {
		return nil, fmt.Errorf("the export has the history of %.80q, which only an operator can restore: %w", prefixes[0].Prefix, err)
	}
	roster, err := op.Roster(cmd.Context(), 0)
	if err != nil {
		return nil, err
	}
	for _, h := range roster.Histories {
		resumed := slices.Contains(prefixes, kept.Prefix{Prefix: h.Prefix.Prefix, Era: h.Era})
		if !resumed && append(slices.Clip(prefixes), h.Prefix).Validate() != nil {
			return nil, fmt.Errorf("the new registry has begun a history of %.80q, so the export's versions cannot be written; "+
				"restore needs one on which keep-history was not run", h.Prefix.Prefix)
		}
	}
	return func(ctx context.Context, prove func(uint64) error) error {
		done, err := op.KeepHistory(ctx, c, prefixes, func(_ kept.Prefixes, epoch uint64) error { return prove(epoch) })
		if err == nil {
			_, err = a.listInConfigs(c, done)
		}
		return err
	}, nil
}

func (a *app) restore(cmd *cobra.Command, dir, oldConfig, fillDir string, how backup.Archived, complete bool) error {
	old, err := client.LoadConfig(oldConfig)
	if err != nil {
		return err
	}
	e, older, spans, err := a.planRestore(cmd.Context(), dir, old, fillDir, how)
	defer func() { _, _ = e.Close(), older.Close() }() // They only leave scratch files.
	if err != nil {
		return err
	}
	old.History = e.KeptPrefixes(old.History)
	filled := len(e.Shards)
	for _, s := range spans {
		if s.From == e {
			filled--
		} else {
			a.warn("the keys from %s up to %s go back to epoch %d", a.showKey(s.Lo), a.showBound(s.Hi), s.From.Signed.Epoch)
		}
	}
	// The flags are about the export. The new registry may have no witnesses yet, unless they name a relay for it.
	target := *a
	if a.witnesses.Relays == nil {
		target.witnesses, target.needGiven = client.Witnesses{}, false
	}
	c, err := target.connect(target.bulkOptions())
	if err != nil {
		return err
	}
	defer c.Close()
	keep, err := target.planHistory(cmd, c, old, e, spans)
	if err != nil {
		return err
	}
	checked, written, compared := a.progress("Parts checked"), a.progress("Records sealed"), a.progress("Parts compared")
	history := backup.History{Keep: keep, Listed: old.History, Complete: complete}
	done, err := backup.Restore(cmd.Context(), c, spans, history, backup.RestoreEvents{Checked: checked.set, Written: written.set, Compared: compared.set})
	for _, p := range []*progress{checked, written, compared} {
		p.clear()
	}
	if errors.Is(err, backup.ErrUnlisted) {
		return fmt.Errorf("%w: give --from a config from after keep-history, or add --no-other-history if there was none", err)
	} else if err != nil {
		return err
	}
	return a.print(map[string]any{
		"records": done.Records, "written": done.Written, "epoch": done.Epoch, "from_epoch": e.Signed.Epoch, "shards_filled": filled,
	}, "restored %s from epoch %d, %d of them in this run; the new registry holds them all by its epoch %d.\n"+
		"Give readers its reader.json: their old registry key checks none of its roots.",
		count(done.Records, "record"), e.Signed.Epoch, done.Written, done.Epoch)
}
