package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

func init() {
	register(groupOperate, exportCommand)
	register(groupOperate, verifyExportCommand)
}

func addShareFlag(cmd *cobra.Command) *backup.Share {
	s := new(backup.Share)
	cmd.Flags().Func("share", "take only share `I/N` of the shards, such as 2/8, so that N machines divide them", func(text string) error {
		if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &s.Index, &s.Count); err != nil || s.Index < 1 || s.Index > s.Count {
			return errors.New("a share is I/N, with I from 1 to N")
		}
		return nil
	})
	return s
}

func exportCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export (FOLDER | s3://NAME/PREFIX)",
		Short: "Write one epoch's records to a folder or a bucket, each shard with its proof",
		Long: "Write one epoch's records to FOLDER while writes continue, one file for each shard.\n" +
			"With an operator's credential it pins the epoch, and may then outlast the proof window.\n" +
			"Run it again to fetch only the parts that are missing or damaged. Without --epoch, it fails on\n" +
			"a folder whose export is finished, or was left 15 minutes ago, since that would be no new backup.\n\n" +
			"If witnesses are required, the root of an export that is resumed must have them. With every\n" +
			"sealer down it pins nothing, and begins only if every shard is served.\n\n" + bucketHelp,
		Example: "  shardroot export backups/monday\n  shardroot export --epoch 4100 --share 2/8 backups/4100",
		Args:    cobra.MatchAll(cobra.ExactArgs(1), checkPlaceArgument),
	}
	when, share := a.addWhenFlags(cmd, false), addShareFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		at, err := when.options()
		if err != nil {
			return err
		}
		c, err := a.connect(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		lock, err := backup.Lock(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		defer lock.Close()
		e, resumed, err := a.openOrBeginExport(c, args[0], when, at, *share)
		if err != nil {
			return clientError(err)
		}
		a.warnOfUnlisted(cmd.Context(), c)
		release := a.pinForExport(cmd, e.Signed.Epoch)
		progress := a.progress("Shards exported")
		report, err := e.Fetch(cmd.Context(), c, *share, progress.set)
		progress.clear()
		if err != nil {
			return err
		}
		// An export that is not finished leaves its pin to lapse, so that it can be resumed.
		if len(report.Faults) == 0 {
			release()
		}
		// Whoever names no epoch wants a backup of now, and a job that runs nightly must not get last night's.
		if resumed && at == nil && report.Fetches == 0 && len(report.Faults) == 0 {
			return fmt.Errorf("nothing was exported: %s already holds a finished export of epoch %d. Name a new folder for a new one, "+
				"or add --epoch %[2]d to check and mend this one", e.Dir, e.Signed.Epoch)
		}
		return a.showExport(e, *share, report)
	}
	return withOperator(cmd)
}

// pinForExport keeps the epoch provable if it can. Anyone may export without a
// pin, and an epoch that is lost shows as parts that are lacking.
func (a *app) pinForExport(cmd *cobra.Command, epoch uint64) (release func()) {
	op, err := a.operator(cmd)
	if err == nil {
		release, err = op.LeaseEpoch(context.WithoutCancel(cmd.Context()), epoch)
	}
	if err != nil {
		a.warn("epoch %d is not pinned, so the export must end while it is in the proof window: %v", epoch, err)
		return func() {}
	}
	return release
}

func (a *app) openOrBeginExport(c *client.Client, dir string, when *whenFlags, at []client.ReadOption, share backup.Share) (e *backup.Export, resumed bool, err error) {
	config, err := a.clientConfig()
	if err != nil {
		return nil, false, err
	}
	switch e, err = backup.Open(c.Verifier(), dir); {
	case err == nil && at != nil && when.epoch != e.Signed.Epoch:
		return nil, false, usageErrorf("%s holds an export of epoch %d, not %d", dir, e.Signed.Epoch, when.epoch)
	case err == nil:
		if at == nil {
			if err := checkResumable(e); err != nil {
				return nil, false, err
			}
		}
		a.warn("%s already holds an export of epoch %d; going on with that one", dir, e.Signed.Epoch)
		return e, true, e.Resume(when.cmd.Context(), c, config.Witnesses)
	case !errors.Is(err, fs.ErrNotExist):
		return nil, false, err
	case at == nil && share.Count > 1:
		return nil, false, usageErrorf("--share needs --epoch, so that every machine exports the same one")
	}
	if e, err = backup.Begin(when.cmd.Context(), c, config, dir, at...); errors.Is(err, backup.ErrBegun) {
		return a.openOrBeginExport(c, dir, when, at, share)
	}
	return e, false, err
}

// resumeWithin is the ten minutes that the manual allows, and time for a run to give up on a shard.
const resumeWithin = 15 * time.Minute

// checkResumable keeps a job that runs nightly from mending an earlier night's export, and calling that its backup.
func checkResumable(e *backup.Export) error {
	idle, err := e.Idle()
	if err == nil && idle > resumeWithin {
		err = fmt.Errorf("nothing was exported: %s holds an export of epoch %d from %s. Name a new folder for a new one, "+
			"or add --epoch %[2]d to check and mend this one", e.Dir, e.Signed.Epoch, humanize.Time(time.Now().Add(-idle)))
	}
	return err
}

func verifyExportCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify-export (FOLDER | PART | s3://NAME/PREFIX)",
		Short: "Check an export, one part of it, or the archives' backup, without the registry",
		Long: "Check that an export holds exactly the records under its signed root, or that one part holds\n" +
			"exactly its shard's. This needs no node, and nothing of the config but the registry key.\n" +
			"A damaged part exits with 5, and a missing one with 1.\n\n" +
			"Given the bucket or the folder to which archives back up, it replays their newest epoch in $TMPDIR, which\n" +
			"needs room for all records, and checks that. It also makes every check of the backup that 'init --from' does.\n\n" + bucketHelp,
		Args: cobra.MatchAll(cobra.ExactArgs(1), checkPlaceArgument),
	}
	share := addShareFlag(cmd)
	how := a.addArchivedFlag(cmd)
	rootText := cmd.Flags().String("root", "", "also require the root to be this one, in `hex`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		v, witnesses, err := a.offline()
		if err != nil {
			return err
		}
		expect := func(signed *verify.SignedRoot) error {
			if !cmd.Flags().Changed("root") {
				return clientError(witnesses.Check(v.Key(), signed))
			}
			root, err := parseRootFlag(*rootText)
			if err == nil && root != signed.Root {
				err = withCode(exitBadProof, fmt.Errorf("%s is of another root: %v, of epoch %d", args[0], signed.Root, signed.Epoch))
			}
			return err
		}
		if !bucket.IsURL(args[0]) {
			if info, err := os.Stat(args[0]); err != nil {
				return err
			} else if !info.IsDir() && (share.Count > 1 || how.Epoch != nil) {
				return usageErrorf("--share and --epoch are for a folder, and %s is one part", args[0])
			} else if !info.IsDir() {
				return a.verifyPart(v, args[0], expect)
			}
		}
		var faults []error
		how.Warn = func(fault error) { faults = append(faults, fault) }
		e, err := a.openBackup(cmd.Context(), v, args[0], *how)
		if err != nil {
			return clientError(err)
		}
		defer e.Close()
		if witnesses, err = a.witnessesOf(e, witnesses); err != nil {
			return err
		} else if err := expect(e.Signed); err != nil {
			return err
		}
		progress := a.progress("Parts checked")
		report, err := e.Check(cmd.Context(), *share, progress.set)
		progress.clear()
		if err != nil {
			return err
		}
		if e.IsArchived() {
			faults = append(faults, a.rehearse(cmd.Context(), e, how.Epoch != nil)...)
			return a.showArchived(cmd.Context(), e, report, faults)
		}
		return a.showExport(e, *share, report)
	}
	return cmd
}

func (a *app) addArchivedFlag(cmd *cobra.Command) *backup.Archived {
	how := &backup.Archived{Warn: func(fault error) { a.warn("%v", fault) }}
	cmd.Flags().Func("epoch", "take this `epoch` of the archives' backup (default the newest that is whole)", func(text string) error {
		epoch, err := strconv.ParseUint(text, 10, 64)
		if how.Epoch = &epoch; err != nil {
			return errors.New("an epoch is a whole number")
		}
		return nil
	})
	return how
}

func (a *app) openBackup(ctx context.Context, v *verify.Verifier, place string, how backup.Archived) (*backup.Export, error) {
	progress := a.progress("Epochs replayed")
	defer progress.clear()
	how.Replayed = progress.set
	return backup.OpenAny(ctx, v, place, how)
}

// witnessesOf returns those that a backup's root must have. Archives store each root as it is sealed, before any witness has seen it.
func (a *app) witnessesOf(e *backup.Export, required client.Witnesses) (client.Witnesses, error) {
	if !e.IsArchived() || len(required.Keys) == 0 {
		return required, nil
	} else if a.witnesses.Keys != nil {
		return required, usageErrorf("the archives' backup has no cosignatures, so leave out --%s; 'verify-export --root' compares it with a root that had them", witnessFlag)
	}
	a.warn("the root of the archives' backup has the sealers' signatures, and no witness's; 'verify-export --root' compares it with one that had them")
	return client.Witnesses{}, nil
}

// rehearse returns what init --from would hold against a backup. It only warns of what a sound one may show, and of what a named epoch accepts.
func (a *app) rehearse(ctx context.Context, e *backup.Export, named bool) (faults []error) {
	progress := a.progress("Blocks of the root log read")
	plan, err := e.Rehearse(ctx, progress.set)
	if progress.clear(); errors.Is(err, backup.ErrNoRecoveryKeys) || errors.Is(err, backup.ErrDeclaredLost) {
		a.warn("'init --from' would refuse this: %v", err)
		return nil
	} else if err != nil {
		return []error{fmt.Errorf("'init --from' would refuse this: %w", err)}
	}
	for _, lack := range plan.Lacks {
		if named {
			a.warn("%v", lack)
		} else {
			faults = append(faults, fmt.Errorf("%w; 'init --from' would need --epoch %d", lack, plan.Base))
		}
	}
	for i := 0; i < len(plan.Doubts) && !named; i++ {
		a.warn("%v; 'init --from' would need --epoch %d", plan.Doubts[i], plan.Base)
	}
	return faults
}

// showArchived ends a drill. That fails for any fault, even one that other objects have made up for.
func (a *app) showArchived(ctx context.Context, e *backup.Export, report backup.Report, faults []error) error {
	progress := a.progress("Files of the opening key read")
	lacking, err := e.CheckKey(ctx, progress.set)
	if progress.clear(); err != nil {
		return err
	} else if lacking > 0 {
		faults = append(faults, fmt.Errorf("%s of the opening key are missing or damaged", count(lacking, "file")))
	}
	verdict, at := "ok", basisOf(e.Signed.Root, e.Signed)
	if len(faults) > 0 {
		verdict = "INCOMPLETE"
	}
	return cmp.Or(a.print(struct {
		OK      bool  `json:"ok"`
		Shards  int   `json:"shards"`
		Records int   `json:"records"`
		Bytes   int64 `json:"bytes"`
		basis
	}{len(faults) == 0, len(e.Shards), report.Records, report.Bytes, at}, "%s: the archives' objects give %s in %s (%s), proven %v",
		verdict, count(report.Records, "record"), count(len(e.Shards), "shard"), humanize.Bytes(uint64(report.Bytes)), at), errors.Join(faults...))
}

func (a *app) verifyPart(v *verify.Verifier, path string, expect func(*verify.SignedRoot) error) error {
	p, err := backup.CheckPart(v, path)
	if err != nil {
		return clientError(err)
	}
	if err := expect(p.Signed); err != nil {
		return err
	}
	at := basisOf(p.Signed.Root, p.Signed)
	return a.print(struct {
		OK      bool   `json:"ok"`
		Shard   uint32 `json:"shard"`
		Records int    `json:"records"`
		Bytes   int64  `json:"bytes"`
		basis
	}{true, p.Number, p.Records, p.Bytes, at}, "ok: %s, all that shard %d had %v", count(p.Records, "record"), p.Number, at)
}

// showExport names each part that is not good, and returns the exit code's error.
func (a *app) showExport(e *backup.Export, share backup.Share, report backup.Report) error {
	lacking, causes := []uint32{}, []error{}
	for _, f := range report.Faults {
		lacking, causes = append(lacking, f.Shard), append(causes, f.Err)
		a.warn("shard %d: %v", f.Shard, f.Err)
	}
	verdict, failure := "ok", error(nil)
	if len(lacking) > 0 {
		verdict, failure = "INCOMPLETE", fmt.Errorf("the export lacks %s", count(len(lacking), "part"))
		if coded, ok := errors.AsType[*exitError](clientError(errors.Join(causes...))); ok {
			failure = withCode(coded.code, failure)
		}
	} else if share.Count > 1 {
		verdict = fmt.Sprintf("share %d/%d is ok", share.Index, share.Count)
	}
	at := basisOf(e.Signed.Root, e.Signed)
	return cmp.Or(a.print(struct {
		OK      bool     `json:"ok"`
		Shards  int      `json:"shards"`
		Parts   int      `json:"parts"`
		Lacking []uint32 `json:"lacking"`
		Records int      `json:"records"`
		Bytes   int64    `json:"bytes"`
		basis
	}{failure == nil, len(e.Shards), report.Parts, lacking, report.Records, report.Bytes, at},
		"%s: %s in %d of %s (%s) are proven %v", verdict, count(report.Records, "record"),
		report.Parts, count(len(e.Shards), "part"), humanize.Bytes(uint64(report.Bytes)), at), failure)
}
