package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/internal/tools/watchlog"
	"github.com/shardroot/shardroot/verify"
)

const (
	// watchRetry is the pause after a failure that may pass.
	watchRetry = time.Second
	// saveInterval is how long a watch that is behind gathers steps, so that they share one save.
	saveInterval = 200 * time.Millisecond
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
	initial        bool
	checkHistory   bool
	catchUp        bool
	client         *client.Client
	copy           *copyTarget // of --into, or nil
	owed           uint64      // up to this epoch, the copy needs a step to each
	copied         bool        // an import has read the last run
	versions       int         // that have been printed of the present step

	log    *watchlog.Log
	out    *watchlog.Output // It stands in for stdout.
	file   *os.File         // stdout, if that is a regular file
	saveAt time.Time
}

func watchCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch [--prefix P]... [--key K]...",
		Short: "Follow the roots, and prove every change to some keys",
		Long: "Follow the signed roots, and check that their log only grows. With --prefix or --key, also print\n" +
			"each epoch's changes to those keys, proven to be all of them. With --state, a later run goes\n" +
			"on where this one stopped, however long afterwards. It runs until Ctrl-C or --until.\n\n" +
			"With --catch-up each step goes straight to the latest epoch, and prints the net change.\n\n" +
			"With --until it succeeds only at exactly that epoch. It exits with 4 if that can no longer be\n" +
			"proven, 2 if the state is past it, and 1 after Ctrl-C.",
		Example: "  shardroot watch --prefix pkg/ --state pkg.watch --json",
		Args:    cobra.NoArgs,
	}
	w := &watch{app: a, until: math.MaxUint64}
	flags := cmd.Flags()
	prefixes := flags.StringArray("prefix", nil, "follow the keys that start with `P`; '' is all of them; may be repeated")
	keys := flags.StringArray("key", nil, "follow the key `K`; may be repeated")
	flags.BoolVar(&w.catchUp, "catch-up", false, "go straight to the latest epoch, in place of through each")
	flags.Uint64Var(&w.since, "since", 0, "start from this `epoch` in place of the latest, unless the state file exists")
	until := flags.Uint64("until", 0, "stop at this `epoch`, and fail if it cannot be reached")
	flags.StringVar(&w.statePath, "state", "", "keep what is known in this `file`")
	flags.BoolVar(&w.options.KeysOnly, "keys-only", false, "print each value's hash in its place")
	flags.BoolVar(&w.initial, "initial", false, "first print the records as they are, unless the state file exists")
	flags.BoolVar(&w.checkHistory, "check-history", false, "print each new version under a kept prefix, and fail unless the versions match the changes")
	into := flags.String("into", "", "write the changes into the registry of this client config `file`, and pass only those that it has sealed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		err := w.setKeys(*prefixes, *keys)
		if err != nil {
			return err
		}
		if w.bounded = flags.Changed("until"); w.bounded {
			w.until = *until
		}
		if w.since > w.until {
			return usageErrorf("--since is after --until")
		}
		if w.initial && w.options.RootsOnly {
			return usageErrorf("--initial needs --key or --prefix; '' is all keys")
		}
		if w.checkHistory && w.options.RootsOnly {
			return usageErrorf("--check-history needs --key or --prefix; '' is all keys")
		}
		if flags.Changed("into") {
			if w.options.RootsOnly || w.options.KeysOnly {
				return usageErrorf("--into needs --key or --prefix, and does not go with --keys-only")
			} else if w.copy, err = w.connectCopy(*into); err != nil {
				return err
			}
			defer w.copy.Close()
		}
		if w.log, err = watchlog.Open(w.statePath); err != nil {
			return err
		}
		defer w.log.Close()
		if file, ok := a.stdout.(*os.File); ok && isRegularFile(file) {
			w.file = file
		}
		if w.out, err = w.log.OpenOutput(a.stdout, a.json && w.copy == nil && !w.options.RootsOnly); err != nil {
			return err
		}
		defer func(stdout io.Writer) { w.out.Close(); a.stdout = stdout }(a.stdout)
		a.stdout, w.copied = w.out, w.out.Confirmed
		if w.copy == nil && w.out.Starves() {
			return usageErrorf("%s feeds a copy, which would miss what this run prints. Give it --into, or --json and a pipe to import, or use another --state", w.statePath)
		} else if err := w.checkSaved(); err != nil {
			return err
		}
		w.named = flags.Changed("since")
		return clientError(w.run(cmd.Context(), w.log.State()))
	}
	return cmd
}

// setKeys has the watch follow what its flags name, or only the roots if they name nothing.
func (w *watch) setKeys(prefixes, keys []string) error {
	for i, text := range slices.Concat(prefixes, keys) {
		name, err := w.key(text)
		if err != nil {
			return err
		}
		if i < len(prefixes) {
			w.options.Prefixes, err = append(w.options.Prefixes, name), verify.Prefix(name).Validate()
		} else {
			w.options.Keys, err = append(w.options.Keys, name), verify.ValidateKey(name)
		}
		if err != nil {
			return usageErrorf("%w", err)
		}
	}
	w.options.RootsOnly = len(prefixes)+len(keys) == 0
	return nil
}

// checkSaved returns why the flags do not fit the state file, or nil.
func (w *watch) checkSaved() error {
	saved := w.log.State()
	if saved == nil {
		return nil
	}
	switch at := w.log.Printed().Signed.Epoch; {
	case at > w.until:
		return usageErrorf("%s is already at epoch %d, which is after --until", w.statePath, at)
	case !w.options.KeysOnly && slices.ContainsFunc(w.log.Unprinted(), func(s watchlog.Step) bool { return s.KeysOnly }):
		return usageErrorf("%s has steps without values that are yet to be printed; run once more with --keys-only", w.statePath)
	}
	for _, s := range slices.Backward(w.log.Unprinted()) {
		if (w.copy != nil || w.copied) && s.Changes > 0 && s.To.Epoch > w.until {
			return usageErrorf("the last run may have copied the changes of epoch %d, which is after --until", s.To.Epoch)
		}
	}
	return nil
}

func (w *watch) run(ctx context.Context, saved *client.WatchState) error {
	options := client.Options{OnBadAnswer: func(_ string, err error) { w.warn("caught a lie: %v", err) }}
	options.OnLoss = func(client.Loss) {} // The next step says so.
	if saved != nil {
		options.KnownRoot = saved.Signed.Bytes()
	}
	c, err := w.connect(options)
	if err != nil {
		return err
	}
	defer c.Close()
	if saved != nil && !c.IsWatchOf(saved, w.options) {
		return usageErrorf("%s was made with another --prefix or --key", w.statePath)
	}
	if err := w.checkCopy(c); err != nil {
		return err
	}
	for w.watcher == nil {
		err := w.start(ctx, c, saved)
		if endsWatch(err) || errors.Is(err, errUnsaved) {
			return err
		} else if err != nil && !w.pause(ctx, "not started", err) {
			return w.stoppedEarly()
		}
	}
	if w.client = c; w.checkHistory {
		if err := w.watcher.CheckHistory(); errors.Is(err, client.ErrNoHistory) {
			return usageErrorf("%w", err)
		} else if err != nil {
			return err
		}
	}
	run := watchlog.Run{Source: w.source(), Spans: w.watcher.State().Spans(), CatchUp: w.catchUp}
	if w.bounded {
		run.UntilEnd = w.until + 1
	}
	if saved != nil {
		run.Repeats, err = w.repeatsChanges()
	}
	if err == nil && w.copy != nil {
		err = w.registerCopy(ctx, run)
	}
	if err != nil {
		return err
	}
	if err := w.out.Start(run, w.showStart); err != nil {
		return err
	}
	if err := w.flush(ctx); err != nil {
		return err
	}
	if err := w.follow(ctx, c); err != nil {
		return err
	}
	if err := w.flush(ctx); err != nil {
		return err
	}
	if err := w.out.Settle(); err != nil {
		return err
	}
	if w.log.Shown().Signed.Epoch != w.until {
		return w.stoppedEarly()
	}
	return nil
}

// errGone marks a failure that waiting cannot mend.
var errGone = errors.New("it cannot be proven any more")

// endsWatch reports whether another try would fail as well.
func endsWatch(err error) bool {
	return errors.Is(err, client.ErrBadProof) || errors.Is(err, client.ErrWrongRegistry) || errors.Is(err, client.ErrOldConfig) || errors.Is(err, errGone)
}

// errUnsaved marks a failure of the log, which ends the watch.
var errUnsaved = errors.New("cannot keep what was proven")

func unsaved(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errUnsaved, err)
	}
	return nil
}

// start makes one try at getting a watcher.
func (w *watch) start(ctx context.Context, c *client.Client, saved *client.WatchState) (err error) {
	if saved != nil {
		// Saved steps are printed only under a root that this client believes too.
		if len(w.log.Unprinted()) > 0 {
			signed, err := c.Root(ctx, client.AtEpoch(saved.Signed.Epoch))
			if err != nil {
				_, _ = c.Root(ctx) // It may show a hand-over. Then no node has that root, and the next step says so.
				if !c.Key().IsLost(saved.Signed.Epoch) {
					return err
				}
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
	if err = w.begin(ctx, c, epoch); chosen {
		return goneIfOutside(err, epoch)
	}
	return err
}

// begin starts a new watch at epoch.
func (w *watch) begin(ctx context.Context, c *client.Client, epoch uint64) error {
	watcher, err := c.Watch(ctx, w.options, client.AtEpoch(epoch))
	if err == nil && w.initial {
		err = w.addRecords(ctx, c, watcher.State())
	}
	if err != nil {
		w.log.Abandon()
		return err
	}
	w.watcher = watcher
	return unsaved(w.log.Begin(watcher.State(), w.initial, w.options.KeysOnly))
}

func (w *watch) addRecords(ctx context.Context, c *client.Client, state *client.WatchState) error {
	for _, span := range state.Spans() {
		if err := w.addRange(ctx, c, verify.Question{Start: span.Start, End: span.End, KeysOnly: w.options.KeysOnly}, state.Signed.Epoch); err != nil {
			return err
		}
	}
	return nil
}

func (w *watch) addRange(ctx context.Context, c *client.Client, q verify.Question, epoch uint64) error {
	for segment, err := range c.Range(ctx, q, client.AtEpoch(epoch)) {
		if err != nil {
			return err
		}
		part := make([]client.Change, len(segment.Records))
		for i, r := range segment.Records {
			part[i].Record = r
		}
		if err := w.log.Add(part); err != nil {
			return unsaved(err)
		}
	}
	return nil
}

// step moves the watcher on, and records that in the log.
func (w *watch) step(ctx context.Context) error {
	var added uint64 // the epoch of the parts in the log
	move := w.watcher.NextInParts
	if w.catchUp && w.watcher.State().Signed.Epoch >= w.owed {
		move = w.watcher.CatchUpInParts
	}
	update, err := move(ctx, w.until, func(epoch uint64, part []client.Change) error {
		if epoch != added {
			w.log.Abandon()
		}
		added = epoch
		return unsaved(w.log.Add(part))
	})
	if err != nil || update.Signed.Epoch != added {
		w.log.Abandon()
	}
	if err != nil {
		return err
	}
	return unsaved(w.log.Advance(w.watcher.State(), w.options.KeysOnly))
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
		failure := w.step(ctx)
		if errors.Is(failure, errUnsaved) {
			return failure
		}
		if failure != nil || !w.watcher.Behind() || time.Now().After(w.saveAt) {
			if err := w.flush(ctx); err != nil {
				return err
			}
		}
		if untilSealed {
			failure = goneIfOutside(failure, w.until)
		} else if errors.Is(failure, client.ErrLost) && errors.Is(failure, client.ErrOutsideWindow) {
			failure = fmt.Errorf("%w: %w", errGone, failure)
		}
		switch {
		case endsWatch(failure):
			return errors.Join(failure, w.out.Settle())
		case errors.Is(failure, client.ErrOutsideWindow) && w.bounded:
			// If --until is sealed, the next try aims at it, and there is no later epoch to fall back on.
			_, err := c.Root(ctx, client.AtEpoch(w.until))
			untilSealed = err == nil
		}
		if failure != nil {
			w.pause(ctx, fmt.Sprint("still at epoch ", w.watcher.State().Signed.Epoch), failure)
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

// flush saves the steps, and prints those up to --until once the copy has them, if there is one.
func (w *watch) flush(ctx context.Context) error {
	began := time.Now()
	if w.copy != nil {
		if err := w.copySteps(ctx); err != nil {
			return err
		}
	}
	// Steps also share the wait for the copy's seal, or the watch could never catch up.
	gather := max(saveInterval, time.Since(began))
	err := w.out.Print(w.until, w.showChanges, w.endStep)
	if w.saveAt = time.Now().Add(gather); w.copy != nil {
		return w.copy.advise(err, 0)
	}
	return err
}

// endStep shows the end of a step. The log then records that it was printed, so a file must have it for good.
func (w *watch) endStep(step *watchlog.Step) error {
	err := w.showStep(step)
	if err == nil && w.file != nil && w.statePath != "" {
		return w.file.Sync()
	}
	return err
}

type placeJSON struct {
	Event    string `json:"event"`
	Records  int    `json:"records"`
	KeysOnly bool   `json:"keys_only,omitempty"`
	basis
	Confirm *watchlog.Offer `json:"confirm,omitempty"`
}

func (w *watch) showStart(offer *watchlog.Offer) error {
	place := w.log.Printed()
	place.Records -= w.watcher.VersionsBy(place.Signed.Epoch)
	at, what := basisOf(place.Signed.Root, place.Signed), "the roots"
	if names := len(w.options.Prefixes) + len(w.options.Keys); names == 1 && len(w.options.Keys) == 0 {
		what = count(place.Records, "record") + " under " + w.showKey(w.options.Prefixes[0])
	} else if names > 0 {
		what = count(place.Records, "record") + " of " + count(names, "name")
	}
	return w.print(placeJSON{"start", place.Records, w.options.KeysOnly, at, offer}, "watching %s, starting %v", what, at)
}

func (w *watch) showChanges(step *watchlog.Step, changes []client.Change) error {
	out := bufio.NewWriterSize(w.stdout, 1<<16)
	records := rangePrinter{app: w.app, question: verify.Question{KeysOnly: w.options.KeysOnly}}
	for i := range changes {
		c, line := &changes[i], out.AvailableBuffer()
		switch version, isVersion := w.watcher.VersionIn(c, step.To.Epoch); {
		case isVersion:
			line, w.versions = w.appendVersion(line, &version), w.versions+1
		case w.json && c.Deleted:
			if line = fmt.Appendf(line, `{"event":"delete","epoch":%d,`, step.To.Epoch); w.options.KeysOnly {
				line = append(line, `"keys_only":true,`...) // An import must not apply it without the puts.
			}
			line = append(appendMember(line, "key", c.Key), "}\n"...)
		case w.json:
			line = append(records.appendMembers(fmt.Appendf(line, `{"event":"put","epoch":%d,`, step.To.Epoch), &c.Record), "}\n"...)
		case c.Deleted:
			line = fmt.Appendf(line, "delete\t%s\n", w.showKey(c.Key))
		case w.options.KeysOnly:
			line = fmt.Appendf(line, "put\t%s\t%x\n", w.showKey(c.Key), c.ValueHash[:])
		default:
			line = records.appendLine(append(line, "put\t"...), &c.Record)
		}
		_, _ = out.Write(line) // Flush reports it.
	}
	return out.Flush()
}

// appendVersion appends the line of a version. Its members lie a level down, so that no reader takes it for a put.
func (w *watch) appendVersion(line []byte, v *client.KeyVersion) []byte {
	prefix, _ := w.client.Verifier().KeptPrefixOf(v.Key) // It has one, or this would be no version.
	switch hashed := w.options.KeysOnly && !v.Deleted; {
	case w.json:
		line = append(appendMember(append(line, `{"event":"version","version":{`...), "key", v.Key), ',')
		if hashed {
			return fmt.Appendf(line, `"epoch":%d,"value_hash":"%x"}}`+"\n", v.Epoch, v.ValueHash[:])
		}
		return append(appendVersionMembers(line, &v.Version, prefix.Era), "}}\n"...)
	case hashed:
		v.Value = fmt.Appendf(nil, "%x", v.ValueHash[:])
	}
	return append(appendVersion(fmt.Appendf(line, "version\t%s\t", w.showKey(v.Key)), &v.Version, prefix.Era), '\n')
}

func (w *watch) showStep(step *watchlog.Step) error {
	changes, versions := step.Changes-w.versions, w.versions
	w.versions = 0
	if at := basisOf(step.To.Root, step.To); step.Initial() {
		return w.print(placeJSON{"initial", step.Changes, w.options.KeysOnly, at, nil}, "%s proven to be all %v", count(step.Changes, "record"), at)
	}
	key, since := w.client.Key(), step.From.Signed.Epoch
	at, skipped, lost := basisOf(step.To.Root, step.To), key.EpochsBetween(since, step.To.Epoch), !key.Precedes(since, step.To.Epoch)
	what := "the log has grown"
	if !w.options.RootsOnly {
		what = count(changes, "change") + " proven to be all"
	}
	if versions > 0 {
		what = count(versions, "version") + " and " + what
	}
	// Only --check-history prints the versions, which show what the epochs between had.
	netOnly := skipped > 0 && !w.options.RootsOnly && (!w.checkHistory || !w.watcher.KeepsHistoryFrom(since))
	switch {
	case skipped > 0 && !w.catchUp:
		what = fmt.Sprintf("%s could no longer be proven; since epoch %d, %s", count(int(skipped), "epoch"), since, what)
	case netOnly:
		what = fmt.Sprintf("passed over %s, whose values are not shown; since epoch %d, %s", count(int(skipped), "epoch"), since, what)
	case skipped > 0:
		what = fmt.Sprintf("passed over %s; since epoch %d, %s", count(int(skipped), "epoch"), since, what)
	}
	if lost {
		what = fmt.Sprintf("epoch %d was LOST when the registry was restored; %s", since, what)
	}
	return w.print(struct {
		Event     string `json:"event"`
		Since     uint64 `json:"since"`
		Skipped   uint64 `json:"skipped"`
		Changes   int    `json:"changes"`
		Versions  int    `json:"versions,omitempty"`
		NetOnly   bool   `json:"net_only,omitempty"`
		SinceLost bool   `json:"since_lost,omitempty"`
		basis
	}{"epoch", since, skipped, changes, versions, netOnly && w.catchUp, lost, at}, "%s %v", what, at)
}
