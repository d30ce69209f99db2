package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

// This file has the commands for recovery keys, and init --from.

func init() {
	register(groupOperate, func(a *app) *cobra.Command {
		cmd := &cobra.Command{
			Use:   "recovery-key",
			Short: "Make and appoint the offline keys that can restore the registry under its own key",
			Long: "Most of the appointed recovery keys can hand the registry over to a new cluster, with 'init --from'. So they can\n" +
				"also take it over: keep them offline and apart, and guard them like most of the sealers.",
		}
		cmd.AddCommand(newRecoveryKeyCommand(a), appointCommand(a), listRecoveryKeysCommand(a))
		return cmd
	})
}

func newRecoveryKeyCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "new FILE",
		Short: "Write a new key to FILE, and its public half to FILE" + registry.PublicSuffix,
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			public, err := registry.NewRecoveryKey(args[0])
			if err != nil {
				return err
			}
			return a.print(map[string]any{"key": hex.EncodeToString(public), "public_file": args[0] + registry.PublicSuffix},
				"made the recovery key %x\nKeep %s offline, and give %[2]s%s to 'shardroot recovery-key appoint'.", public, args[0], registry.PublicSuffix)
		},
	}
}

func appointCommand(a *app) *cobra.Command {
	cmd := withOperator(&cobra.Command{
		Use:   "appoint (FILE" + registry.PublicSuffix + "... | --none)",
		Short: "Have the sealers appoint these recovery keys, in place of any others",
		Long: "Have the sealers appoint these keys, of which a restore takes more than half. It is safe to repeat.\n" +
			"Keys that are replaced lose their say with each reader when that one next sees a root.",
		Example: "  shardroot recovery-key appoint k1.pub k2.pub k3.pub",
	})
	none := cmd.Flags().Bool("none", false, "dismiss all the recovery keys")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *none == (len(args) > 0) {
			return usageErrorf("appoint takes the public files of the keys, or --none")
		}
		appointment := new(wire.Appointment)
		for _, path := range args {
			key, err := registry.ReadPublicRecoveryKey(path)
			if appointment.Keys = append(appointment.Keys, key); err != nil {
				return withCode(exitUsage, err)
			}
		}
		if err := verify.ValidateRecoveryKeys(appointment.Keys); err != nil && !*none {
			return withCode(exitUsage, err)
		}
		slices.SortFunc(appointment.Keys, slices.Compare)
		if _, err := a.amend(cmd, wire.Amendment{Appoint: appointment}); err != nil {
			return err
		}
		return a.listRecoveryKeys(cmd)
	}
	return cmd
}

func listRecoveryKeysCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "list",
		Short: "Print the appointed keys, and whether the archives have backed up every change of rights",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return a.listRecoveryKeys(cmd) },
	})
}

func (a *app) listRecoveryKeys(cmd *cobra.Command) error {
	roster, err := a.roster(cmd)
	if err != nil {
		return err
	}
	keys, needed := []string{}, 0
	for _, key := range roster.RecoveryKeys {
		keys = append(keys, hex.EncodeToString(key))
	}
	text := "no recovery keys are appointed"
	if len(keys) > 0 {
		needed = len(keys)/2 + 1
		text = fmt.Sprintf("%s\na restore takes %d of these %d; the archives have %sbacked that up, with every revocation",
			strings.Join(keys, "\n"), needed, len(keys), map[bool]string{false: "NOT "}[roster.Chartered])
	}
	return a.print(map[string]any{"keys": keys, "needed": needed, "backed_up": roster.Chartered}, "%s", text)
}

// restoreFlags are those of init --from.
type restoreFlags struct {
	from string
	keys []string
	how  *backup.Archived
}

func (r *restoreFlags) add(a *app, cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.from, "from", "", "restore the registry of --config from its archives' backup in this `bucket` or folder")
	cmd.Flags().StringArrayVar(&r.keys, "recovery-key", nil, "with --from, a recovery key's `file`; give more than half of those appointed")
	cmd.Flags().String(authorityFlag, "", "with --from, the authority's `file` (default "+registry.AuthorityFile+" beside the config)")
	r.how = a.addArchivedFlag(cmd)
}

// check refuses the flags that would be passed over.
func (r *restoreFlags) check(cmd *cobra.Command) error {
	names, problem := []string{"recovery-key", authorityFlag, "epoch"}, "--%s needs --from"
	if r.from != "" {
		names = []string{"shards", "shard-numbers", "slots", "page-records", "window", "no-merges", "sample", "key", "epoch-interval"}
		problem = "a restored registry has its own --%s, so leave that out"
	}
	if i := slices.IndexFunc(names, cmd.Flags().Changed); i >= 0 {
		return usageErrorf(problem, names[i])
	} else if r.from != "" && len(r.keys) == 0 {
		return usageErrorf("--from needs --recovery-key; without recovery keys, 'shardroot restore' loads the backup into a new registry")
	} else if r.from != "" {
		return checkPlaceArgument(cmd, []string{r.from})
	}
	return nil
}

func (a *app) initFrom(cmd *cobra.Command, f *initFlags) (err error) {
	from := registry.Restoration{From: f.restore.from, Epoch: f.restore.how.Epoch, Warn: f.restore.how.Warn}
	if from.Config, err = a.clientConfig(); err != nil {
		return err
	} else if from.Authority, err = a.readSecret(cmd, authorityFlag, registry.AuthorityFile); err != nil {
		return err
	}
	for _, path := range f.restore.keys {
		key, err := registry.ReadRecoveryKey(path)
		if from.RecoveryKeys = append(from.RecoveryKeys, key); err != nil {
			return err
		}
	}
	bar := new(progress)
	from.MayHandOver = func(ctx context.Context) error { return checkSealingStopped(ctx, from.Config) }
	from.Stage = func(name string) func(done, total int) {
		if bar.clear(); !a.json {
			a.warn("%s", name)
		}
		bar = a.progress(name)
		return bar.set
	}
	done, err := registry.Restore(cmd.Context(), f.dir, f.Spec, from)
	if bar.clear(); errors.Is(err, backup.ErrGrowing) {
		return withCode(exitRefused, err)
	} else if err != nil {
		return clientError(err)
	}
	if from.Config.Front == "" && !slices.ContainsFunc(from.Config.Seeds, func(seed string) bool { return slices.Contains(done.Seeds, seed) }) {
		a.warn("the config's seeds are none of the new one's, so clients find the registry only if those names lead to its nodes")
	}
	chain, config := done.Key.Successions(), filepath.Join(f.dir, registry.ClientFile)
	start, folders, revokedBy := chain[len(chain)-1], f.folders(), fmt.Sprint("epoch ", done.RevokedBy)
	if verify.LogOf(done.RevokedBy) > 0 && done.RevokedBy == verify.LogStart(done.RevokedBy) {
		revokedBy = "the last restore"
	}
	return a.print(map[string]any{
		"config": config, "machines": folders, "shards": done.Shards, "records": done.Records, "revocations": done.Revocations, "revocations_epoch": done.RevokedBy,
		"log": done.Key.Log(), "origin": done.Key.Origin(), "first_epoch": start.Epoch, "base_epoch": start.Handover.Base, "base_time": start.Handover.BaseTime.UTC(),
	}, "Restored %s in %s as of epoch %d (%s), and %s as of %s.\nAll that was sealed after epoch %[3]d is declared lost. The registry goes on with epoch %[7]d, in root log %d.\n\n"+
		"1. Copy each folder in %s to its machine.\n"+
		"2. On each machine, within a day: shardroot serve FOLDER\n"+
		"3. Here: shardroot --config %s status\n"+
		"4. Add an archive with the same bucket. Until then nothing new is backed up.\n\n"+
		"Readers and publishers keep their configs. Witnesses must be given the new log; see docs/recovery.md.",
		count(done.Records, "record"), count(done.Shards, "shard"), start.Handover.Base, start.Handover.BaseTime.UTC().Format(time.RFC3339),
		count(done.Revocations, "revocation"), revokedBy, start.Epoch, done.Key.Log(), filepath.Dir(folders[0]), config)
}

// sealingLook is how long the seeds get to show a root, and then each later one.
const sealingLook = 5 * time.Second

// checkSealingStopped refuses a restore while the seeds show new roots, since it would declare all their writes lost (B12).
func checkSealingStopped(ctx context.Context, config client.Config) error {
	config.Witnesses, config.Certificate, config.Key = client.Witnesses{}, "", ""
	c, err := client.New(config, client.Options{MaxRootAge: -1, ReadTimeout: sealingLook})
	if err != nil {
		return err
	}
	defer c.Close()
	// Nodes that have outlived their sealers may have stopped at different epochs.
	const roots = 4
	for seen, next := 0, uint64(0); ; seen++ {
		root, err := c.Root(ctx, client.MinEpoch(next))
		if err != nil {
			return ctx.Err()
		} else if next = root.Epoch + 1; seen+1 == roots {
			return withCode(exitRefused, fmt.Errorf("the registry is still sealing, now epoch %d, and a restore would declare its later writes lost: stop its sealers first", root.Epoch))
		}
	}
}
