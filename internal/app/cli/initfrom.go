package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

// This file has init --from.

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
	if path, err := a.configPath(); err == nil {
		from.Issued = filepath.Dir(path)
	}
	bar, shown := new(progress), uint64(0)
	// An earlier recovery may have chosen seeds that the config does not name.
	moved := from.Config
	from.MayHandOver = func(ctx context.Context, key *verify.RegistryKey, seeds []string) (err error) {
		moved.Front, moved.Seeds = "", slices.DeleteFunc(slices.Clone(seeds), func(seed string) bool { return slices.Contains(from.Config.Seeds, seed) })
		if shown, err = checkSealingStopped(ctx, from.Config, key); err != nil || len(moved.Seeds) == 0 {
			return err
		}
		last, err := checkSealingStopped(ctx, moved, key)
		if shown = max(shown, last); err != nil {
			return fmt.Errorf("the last recovery was to %s: %w", moved.Seeds[0], err)
		}
		return nil
	}
	from.Accept = func(plan *backup.RecoveryPlan) (bool, error) {
		bar.clear()
		return a.atTerminal(), a.acceptPlan(cmd.Context(), plan, shown, from.Epoch != nil)
	}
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
	showHandover(cmd.Context(), slices.Concat(from.Config.Seeds, moved.Seeds, []string{from.Config.Front}), done.Key)
	if from.Config.Front == "" && !slices.ContainsFunc(from.Config.Seeds, func(seed string) bool { return slices.Contains(done.Seeds, seed) }) {
		a.warn("the config's seeds are none of the new one's, so clients find the registry only if those names lead to its nodes")
	}
	chain, config := done.Key.Successions(), filepath.Join(f.dir, registry.ClientFile)
	start, folders := chain[len(chain)-1], f.folders()
	return a.print(map[string]any{
		"config": config, "machines": folders, "shards": done.Shards, "records": done.Records, "revocations": done.Revocations, "revocations_epoch": done.RevokedBy,
		"log": done.Key.Log(), "origin": done.Key.Origin(), "first_epoch": start.Epoch, "base_epoch": start.Handover.Base, "base_time": start.Handover.BaseTime.UTC(),
	}, "Restored %s in %s as of epoch %d (%s), and %s as of %s.\nAll that was sealed after epoch %[3]d is declared lost. The registry goes on with epoch %[7]d, in root log %d.\n\n"+
		"1. Copy each folder in %s to its machine, into an empty folder.\n"+
		"2. On each machine, within a day: shardroot serve FOLDER\n"+
		"3. Here: shardroot --config %s status\n"+
		"4. Add an archive with the same bucket. Until then nothing new is backed up.\n\n"+
		"Readers and publishers keep their configs. Witnesses must be given the new log; see docs/recovery.md.",
		count(done.Records, "record"), count(done.Shards, "shard"), start.Handover.Base, start.Handover.BaseTime.UTC().Format(time.RFC3339),
		count(done.Revocations, "revocation"), revokedBy(done.RecoveryPlan), start.Epoch, done.Key.Log(), filepath.Dir(folders[0]), config)
}

func revokedBy(plan *backup.RecoveryPlan) string {
	if verify.LogOf(plan.RevokedBy) > 0 && plan.RevokedBy == verify.LogStart(plan.RevokedBy) {
		return "the last restore"
	}
	return fmt.Sprint("epoch ", plan.RevokedBy)
}

// acceptPlan asks at a terminal. A script goes on only with a plan that leaves no doubt, or whose base it has named (B13).
// shown is the last epoch that the old nodes have, if any answer.
func (a *app) acceptPlan(ctx context.Context, plan *backup.RecoveryPlan, shown uint64, named bool) error {
	lines := []string{
		fmt.Sprintf("The base is epoch %d, of %s, with %s. All that was sealed after it will be declared lost.", plan.Base, plan.BaseTime.Format(time.RFC3339), count(plan.Records, "record")),
		fmt.Sprintf("The backup has the %s made up to %s. Whoever was revoked later gets their rights back, until you revoke them again.", count(plan.Revocations, "revocation"), revokedBy(plan)),
	}
	if plan.Unsigned > 0 {
		lines = append(lines, fmt.Sprintf("%s may write unsigned, until any operator is revoked or you allow that again.", count(plan.Unsigned, "credential")))
	}
	if plan.Log > verify.LogOf(plan.Base) {
		lines = append(lines, fmt.Sprintf("An earlier recovery began root log %d, and none of its epochs stay. Make sure that its cluster does not run.", plan.Log))
	}
	if reached := max(plan.Reached, shown); reached > plan.Base {
		lines = append(lines, fmt.Sprintf("The registry is known to have reached epoch %d.", reached))
	}
	if a.json && !a.atTerminal() {
		lines = nil
	}
	doubts := slices.Concat(plan.Lacks, plan.Doubts)
	for _, doubt := range doubts {
		lines = append(lines, fmt.Sprint("Warning: ", doubt))
	}
	for _, line := range lines {
		a.warn("%s", line)
	}
	switch {
	case a.atTerminal() && !a.agrees(ctx, "That cannot be undone."):
		return withCode(exitRefused, errors.New("nothing was signed or declared lost"))
	case !a.atTerminal() && len(doubts) > 0 && !named:
		return withCode(exitRefused, fmt.Errorf("nothing was signed or declared lost: mend the backup, or accept that and the base of %s with --epoch %d", plan.BaseTime.Format(time.RFC3339), plan.Base))
	}
	return nil
}

// showHandover stops any old node that still answers at a seed, and with it the old sealers (B12). Most seeds are dead.
func showHandover(ctx context.Context, seeds []string, key *verify.RegistryKey) {
	ctx, cancel := context.WithTimeout(ctx, optionalAskTimeout)
	defer cancel()
	var posting sync.WaitGroup
	for _, seed := range seeds {
		posting.Go(func() {
			if request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(seed, "/")+httpwire.PathHandover, bytes.NewReader(key.Bytes())); err == nil {
				if reply, err := http.DefaultClient.Do(request); err == nil {
					reply.Body.Close()
				}
			}
		})
	}
	posting.Wait()
}

// sealingLook is how long the seeds get to show a root, and then each later one.
const sealingLook = 5 * time.Second

// checkSealingStopped refuses a restore while the seeds show new roots, since it would declare all their writes lost (B12).
// So it does if they show a later root log than the backup's key. It returns the last epoch that they show of that key's.
func checkSealingStopped(ctx context.Context, config client.Config, key *verify.RegistryKey) (last uint64, _ error) {
	config.Witnesses, config.Certificate, config.Key = client.Witnesses{}, "", ""
	c, err := client.New(config, client.Options{MaxRootAge: -1, ReadTimeout: sealingLook})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	// Nodes that have outlived their sealers may have stopped at different epochs.
	const roots = 4
	for seen, next := 0, uint64(0); ; seen++ {
		root, err := c.Root(ctx, client.MinEpoch(next))
		switch {
		case c.Key().Log() > key.Log():
			return 0, withCode(exitRefused, fmt.Errorf("the seeds show root log %d, and this backup lacks the hand-over to it: name the backup that has it", c.Key().Log()))
		case err != nil:
			return last, ctx.Err()
		case seen+1 == roots:
			return 0, withCode(exitRefused, fmt.Errorf("the registry is still sealing, now epoch %d, and a restore would declare its later writes lost: stop its sealers first", root.Epoch))
		case !key.IsLost(root.Epoch):
			last = root.Epoch
		}
		next = root.Epoch + 1
	}
}
