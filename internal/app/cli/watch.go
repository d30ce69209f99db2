package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

const (
	// watchRetry is the pause after a failure that may pass.
	watchRetry = time.Second
	// A watch that is behind works up to saveCost times as long as it took to save its
	// state before it saves again, so that a large state does not keep it from catching up.
	saveCost = 10
)

func init() { register(groupRecords, watchCommand) }

// A watch is one run of the command.
type watch struct {
	*app
	options        client.WatchOptions
	watcher        *client.Watcher
	statePath      string
	since, until   uint64
	named, bounded bool // --since and --until were given

	// unprinted are the steps that lead to the watcher's state and are yet to be printed, oldest first.
	unprinted []watchStep
	unsaved   bool       // the file lacks some of them
	file      *watchFile // nil without --state
	saveAt    time.Time
}

func watchCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch [--prefix P]",
		Short: "Follow the roots, and prove every change under a prefix",
		Long: "Follow the signed roots, and check that their log only grows. With --prefix, also print each\n" +
			"epoch's changes to the keys under it, proven to be all of them. With --state, a later run goes\n" +
			"on where this one stopped, however long afterwards. It runs until Ctrl-C or --until.",
		Example: "  shardroot watch --prefix pkg/ --state pkg.watch --json",
		Args:    cobra.NoArgs,
	}
	w := &watch{app: a, until: math.MaxUint64}
	flags := cmd.Flags()
	prefix := flags.String("prefix", "", "follow the keys that start with `P`; '' is all of them")
	flags.Uint64Var(&w.since, "since", 0, "start from this `epoch` in place of the latest, unless the state file exists")
	until := flags.Uint64("until", 0, "stop at this `epoch`, and fail if it cannot be reached")
	flags.StringVar(&w.statePath, "state", "", "keep what is known in this `file`")
	flags.BoolVar(&w.options.KeysOnly, "keys-only", false, "print each value's hash in its place")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := a.key(*prefix)
		if err != nil {
			return err
		}
		if err := verify.Prefix(key).Validate(); err != nil {
			return usageErrorf("%w", err)
		}
		w.options.Prefix, w.options.RootsOnly = key, !flags.Changed("prefix")
		if w.bounded = flags.Changed("until"); w.bounded {
			w.until = *until
		}
		if w.since > w.until {
			return usageErrorf("--since is after --until")
		}
		var saved *client.WatchState
		if w.statePath != "" {
			if w.file, err = openWatchFile(w.statePath); err != nil {
				return err
			}
			defer w.file.close()
			if saved, err = w.load(); err != nil {
				return err
			}
		}
		w.named = flags.Changed("since")
		return clientError(w.run(cmd.Context(), saved))
	}
	return cmd
}

// load returns the state in the file, or nil if there is none.
func (w *watch) load() (saved *client.WatchState, err error) {
	if saved, w.unprinted, err = w.file.read(); saved == nil {
		return nil, err
	}
	switch at := w.printedTo(saved).signed.Epoch; {
	case saved.RootsOnly != w.options.RootsOnly || !bytes.Equal(saved.Prefix, w.options.Prefix):
		return nil, usageErrorf("%s was made with another --prefix", w.statePath)
	case at > w.until:
		return nil, usageErrorf("%s is already at epoch %d, which is after --until", w.statePath, at)
	case !w.options.KeysOnly && slices.ContainsFunc(w.unprinted, func(s watchStep) bool { return s.keysOnly }):
		return nil, usageErrorf("%s has steps without values that are yet to be printed; run once more with --keys-only", w.statePath)
	}
	return saved, nil
}

// printedTo returns where a copy is that has had every printed step.
func (w *watch) printedTo(state *client.WatchState) watchPlace {
	if len(w.unprinted) > 0 {
		return w.unprinted[0].from
	}
	return watchPlace{state.Signed, state.Records()}
}

func (w *watch) run(ctx context.Context, saved *client.WatchState) error {
	options := client.Options{OnBadAnswer: func(_ string, err error) { w.warn("caught a lie: %v", err) }}
	if saved != nil {
		options.KnownRoot = saved.Signed.Bytes()
	}
	c, err := w.connect(options)
	if err != nil {
		return err
	}
	defer c.Close()
	for w.watcher == nil {
		err := w.start(ctx, c, saved)
		if errors.Is(err, client.ErrBadProof) || errors.Is(err, errGone) {
			return err
		} else if err != nil && !w.pause(ctx, "not started", err) {
			return w.stoppedEarly()
		}
	}
	if err := w.save(); err != nil {
		return err
	}
	if err := w.showStart(); err != nil {
		return err
	}
	if err := w.flush(); err != nil {
		return err
	}
	if err := w.follow(ctx, c); err != nil {
		return err
	}
	// The last save leaves a state with no steps in it, unless they are past --until.
	if err := cmp.Or(w.flush(), w.save()); err != nil {
		return err
	}
	if w.printedTo(w.watcher.State()).signed.Epoch != w.until {
		return w.stoppedEarly()
	}
	return nil
}

// errGone marks a failure that waiting cannot mend.
var errGone = errors.New("it cannot be proven any more")

// start makes one try at getting a watcher.
func (w *watch) start(ctx context.Context, c *client.Client, saved *client.WatchState) (err error) {
	if saved != nil {
		// Saved steps are printed only under a root that this client believes too.
		if len(w.unprinted) > 0 {
			signed, err := c.Root(ctx, client.AtEpoch(saved.Signed.Epoch))
			if err != nil {
				return err
			} else if signed.Root != saved.Signed.Root {
				return fmt.Errorf("%w: the saved root of epoch %d is not in the log", client.ErrBadProof, signed.Epoch)
			}
		}
		w.watcher = c.ResumeWatch(saved, w.options.KeysOnly)
		return nil
	}
	epoch, chosen := w.since, w.named
	if !chosen {
		root, err := c.Root(ctx)
		if err != nil && w.bounded {
			// If --until is sealed, it does not matter which root is the latest.
			if last, _ := c.Root(ctx, client.AtEpoch(w.until)); last != nil {
				root, err = last, nil
			}
		}
		if err != nil {
			return err
		}
		epoch, chosen = min(root.Epoch, w.until), root.Epoch >= w.until
	}
	if w.watcher, err = c.Watch(ctx, w.options, client.AtEpoch(epoch)); chosen {
		return goneIfOutside(err, epoch)
	}
	return err
}

func goneIfOutside(err error, epoch uint64) error {
	if errors.Is(err, client.ErrOutsideWindow) {
		return fmt.Errorf("epoch %d: %w: %w", epoch, errGone, err)
	}
	return err
}

// follow takes steps until --until, the end of ctx, or a failure that cannot pass.
func (w *watch) follow(ctx context.Context, c *client.Client) error {
	untilSealed := false
	for w.watcher.State().Signed.Epoch < w.until && ctx.Err() == nil {
		from := watchPlace{w.watcher.State().Signed, w.watcher.State().Records()}
		update, failure := w.watcher.NextUpTo(ctx, w.until)
		if failure == nil {
			w.unprinted = append(w.unprinted, watchStep{from, update.Signed, update.Changes, w.options.KeysOnly})
			w.unsaved = true
		}
		if failure != nil || !w.watcher.Behind() || time.Now().After(w.saveAt) {
			if err := w.flush(); err != nil {
				return err
			}
		}
		if untilSealed {
			failure = goneIfOutside(failure, w.until)
		}
		switch {
		case errors.Is(failure, client.ErrBadProof), errors.Is(failure, errGone):
			return errors.Join(failure, w.save())
		case errors.Is(failure, client.ErrOutsideWindow) && w.bounded:
			// If --until is sealed, the next try aims at it, and there is no later epoch to fall back on.
			_, err := c.Root(ctx, client.AtEpoch(w.until))
			untilSealed = err == nil
		}
		if failure != nil {
			w.pause(ctx, fmt.Sprint("still at epoch ", from.signed.Epoch), failure)
		}
	}
	return nil
}

// stoppedEarly returns the error of a watch that ends short of --until, if that was given.
func (w *watch) stoppedEarly() error {
	if w.bounded {
		return fmt.Errorf("stopped without reaching epoch %d", w.until)
	}
	return nil
}

// pause reports whether to try again.
func (w *watch) pause(ctx context.Context, where string, cause error) bool {
	again := wait.For(ctx, watchRetry)
	if again {
		w.warn("%s: %v", where, cause)
	}
	return again
}

// flush prints the steps up to --until. They are saved first, since after a long absence they could
// not be proven again, and the net difference from an earlier epoch would not fit the reader's copy.
func (w *watch) flush() error {
	if w.unsaved {
		if err := w.save(); err != nil {
			return err
		}
	}
	for len(w.unprinted) > 0 && w.unprinted[0].to.Epoch <= w.until {
		if err := w.showStep(&w.unprinted[0]); err != nil {
			return err
		}
		// A crash here prints this step again, which leaves a copy as it is.
		if w.unprinted = slices.Delete(w.unprinted, 0, 1); w.file != nil {
			if err := w.file.notePrinted(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *watch) save() error {
	if w.file == nil {
		return nil
	}
	began := time.Now()
	err := w.file.write(w.watcher.State(), w.unprinted)
	w.saveAt, w.unsaved = time.Now().Add(saveCost*time.Since(began)), err != nil
	return err
}

func (w *watch) showStart() error {
	place := w.printedTo(w.watcher.State())
	at, what := basisOf(place.signed.Root, place.signed), "the roots"
	if !w.options.RootsOnly {
		what = count(place.records, "record") + " under " + w.showKey(w.options.Prefix)
	}
	return w.print(struct {
		Event   string `json:"event"`
		Records int    `json:"records"`
		basis
	}{"start", place.records, at}, "watching %s, starting %v", what, at)
}

func (w *watch) showStep(step *watchStep) error {
	out := bufio.NewWriterSize(w.stdout, 1<<16)
	records := rangePrinter{app: w.app, question: verify.Question{KeysOnly: w.options.KeysOnly}}
	for i := range step.changes {
		c, line := &step.changes[i], out.AvailableBuffer()
		switch {
		case w.json && c.Deleted:
			line = append(appendMember(fmt.Appendf(line, `{"event":"delete","epoch":%d,`, step.to.Epoch), "key", c.Key), "}\n"...)
		case w.json:
			line = append(records.appendMembers(fmt.Appendf(line, `{"event":"put","epoch":%d,`, step.to.Epoch), &c.Record), "}\n"...)
		case c.Deleted:
			line = fmt.Appendf(line, "delete\t%s\n", w.showKey(c.Key))
		case w.options.KeysOnly:
			line = fmt.Appendf(line, "put\t%s\t%x\n", w.showKey(c.Key), c.ValueHash[:])
		default:
			line = records.appendLine(append(line, "put\t"...), &c.Record)
		}
		_, _ = out.Write(line) // Flush reports it.
	}
	if err := out.Flush(); err != nil {
		return err
	}
	at, skipped := basisOf(step.to.Root, step.to), step.to.Epoch-step.from.signed.Epoch-1
	what := "the log has grown"
	if !w.options.RootsOnly {
		what = count(len(step.changes), "change") + " proven to be all"
	}
	if skipped > 0 {
		what = fmt.Sprintf("%s could no longer be proven; since epoch %d, %s", count(int(skipped), "epoch"), step.from.signed.Epoch, what)
	}
	return w.print(struct {
		Event   string `json:"event"`
		Since   uint64 `json:"since"`
		Skipped uint64 `json:"skipped"`
		Changes int    `json:"changes"`
		basis
	}{"epoch", step.from.signed.Epoch, skipped, len(step.changes), at}, "%s %v", what, at)
}
