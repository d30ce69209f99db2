package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

const (
	// watchRetry is the pause after a failure that may pass.
	watchRetry = time.Second
	// A watch works saveCost times as long as it took to save its state before it
	// saves again, so that a large state does not make it fall behind.
	saveCost = 10
)

func init() { register(groupRecords, watchCommand) }

// A watch is one run of the command.
type watch struct {
	*app
	options   client.WatchOptions
	watcher   *client.Watcher
	statePath string
	until     uint64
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
	since := flags.Uint64("since", 0, "start from this `epoch` in place of the latest, unless the state file exists")
	until := flags.Uint64("until", 0, "stop once this `epoch` is reached")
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
		saved, err := w.load()
		if err != nil {
			return err
		}
		var start []client.ReadOption
		if flags.Changed("since") {
			start = append(start, client.AtEpoch(*since))
		}
		if flags.Changed("until") {
			w.until = *until
		}
		return clientError(w.run(cmd.Context(), saved, start))
	}
	return cmd
}

// load returns the state in the file, or nil if there is none.
func (w *watch) load() (*client.WatchState, error) {
	data, err := os.ReadFile(w.statePath)
	if w.statePath == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	saved, err := client.ParseWatchState(data)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", w.statePath, err)
	case saved.RootsOnly != w.options.RootsOnly || !bytes.Equal(saved.Prefix, w.options.Prefix):
		return nil, usageErrorf("%s was made with another --prefix", w.statePath)
	}
	return saved, nil
}

func (w *watch) run(ctx context.Context, saved *client.WatchState, start []client.ReadOption) error {
	options := client.Options{OnBadAnswer: func(_ string, err error) { w.warn("caught a lie: %v", err) }}
	if saved != nil {
		options.KnownRoot = saved.Signed.Bytes()
	}
	c, err := w.connect(options)
	if err != nil {
		return err
	}
	defer c.Close()
	if saved != nil {
		w.watcher = c.ResumeWatch(saved, w.options.KeysOnly)
	} else if w.watcher, err = c.Watch(ctx, w.options, start...); err != nil {
		return err
	}
	if err := cmp.Or(w.save(), w.showStart()); err != nil {
		return err
	}
	for w.watcher.State().Signed.Epoch < w.until && ctx.Err() == nil {
		step, err := w.watcher.Next(ctx)
		if errors.Is(err, client.ErrBadProof) {
			return errors.Join(err, w.save())
		} else if err != nil {
			w.pause(ctx, err)
			continue
		}
		// The state is saved only once a step is printed, so a crash repeats steps and loses none.
		if err := w.showStep(step); err != nil {
			return err
		}
		if time.Now().After(w.saveAt) {
			if err := w.save(); err != nil {
				return err
			}
		}
	}
	return w.save()
}

func (w *watch) pause(ctx context.Context, cause error) {
	if wait.For(ctx, watchRetry) {
		w.warn("still at epoch %d: %v", w.watcher.State().Signed.Epoch, cause)
	}
}

func (w *watch) save() error {
	if w.statePath == "" {
		return nil
	}
	began := time.Now()
	err := userfile.Write(w.statePath, w.watcher.State().Bytes(), 0o666)
	w.saveAt = time.Now().Add(saveCost * time.Since(began))
	return err
}

func (w *watch) showStart() error {
	at, what := basisOf(w.watcher.State().Signed.Root, w.watcher.State().Signed), "the roots"
	if !w.options.RootsOnly {
		what = count(w.watcher.State().Records(), "record") + " under " + w.showKey(w.watcher.State().Prefix)
	}
	return w.print(struct {
		Event   string `json:"event"`
		Records int    `json:"records"`
		basis
	}{"start", w.watcher.State().Records(), at}, "watching %s, starting %v", what, at)
}

func (w *watch) showStep(step *client.Update) error {
	out := bufio.NewWriterSize(w.stdout, 1<<16)
	records := rangePrinter{app: w.app, question: verify.Question{KeysOnly: w.options.KeysOnly}}
	for i := range step.Changes {
		c, line := &step.Changes[i], out.AvailableBuffer()
		switch {
		case w.json && c.Deleted:
			line = append(appendMember(fmt.Appendf(line, `{"event":"delete","epoch":%d,`, step.Signed.Epoch), "key", c.Key), "}\n"...)
		case w.json:
			line = append(records.appendMembers(fmt.Appendf(line, `{"event":"put","epoch":%d,`, step.Signed.Epoch), &c.Record), "}\n"...)
		case c.Deleted:
			line = fmt.Appendf(line, "delete\t%s\n", w.showKey(c.Key))
		default:
			line = records.appendLine(append(line, "put\t"...), &c.Record)
		}
		_, _ = out.Write(line) // Flush reports it.
	}
	if err := out.Flush(); err != nil {
		return err
	}
	at, skipped := basisOf(step.Signed.Root, step.Signed), step.Signed.Epoch-step.Since-1
	what := "the log has grown"
	if !w.options.RootsOnly {
		what = count(len(step.Changes), "change") + " proven to be all"
	}
	if skipped > 0 {
		what = fmt.Sprintf("%s left the proof window; since epoch %d, %s", count(int(skipped), "epoch"), step.Since, what)
	}
	return w.print(struct {
		Event   string `json:"event"`
		Since   uint64 `json:"since"`
		Skipped uint64 `json:"skipped"`
		Changes int    `json:"changes"`
		basis
	}{"epoch", step.Since, skipped, len(step.Changes), at}, "%s %v", what, at)
}
