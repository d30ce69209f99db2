package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/internal/tools/importer"
	"github.com/shardroot/shardroot/internal/tools/watchlog"
	"github.com/shardroot/shardroot/verify"
)

// This file has what import and watch --into share to keep a copy exact: they notice what it has lost, and say how to mend it.

// lossPollGap is how often a copy that gets no changes is asked whether it has been restored.
const lossPollGap = 10 * time.Second

// A copyTarget is the registry that a command writes. It is an importer.Writer and a watchlog.Copy.
type copyTarget struct {
	importer.Client
	app       *app
	confirmer watchlog.Confirmer
	// patient says that the command waits for a registry that is down, and stateless that no later run can go on from this one.
	patient, stateless bool
	// follows is set once the input has turned out to be a watch's. Only the loss of a write then ends the command.
	follows atomic.Bool
	polling sync.Once

	mu      sync.Mutex
	written map[uint64]uint64 // the last epoch of a result, for each root log
}

// openTarget returns the target whose client open makes. The caller closes it.
func (a *app) openTarget(open func(client.Options) (*client.Client, error)) (*copyTarget, error) {
	t, options := &copyTarget{app: a, written: map[uint64]uint64{}}, a.bulkOptions()
	options.OnLoss = func(loss client.Loss) {
		if !t.follows.Load() {
			a.abortAtLoss(loss)
		}
	}
	c, err := open(options)
	if err != nil {
		return nil, err
	}
	t.Client.Client, t.confirmer.Copy, t.confirmer.Target = c, t, c.Key().Fingerprint()
	t.confirmer.Waits = func() { a.warn("waiting for the import of the watch's last run to end") }
	if home, err := os.UserHomeDir(); err == nil {
		t.confirmer.Folder = filepath.Join(home, ".shardroot", "imports")
	}
	return t, nil
}

func (t *copyTarget) Close() {
	t.confirmer.Close()
	t.Client.Close()
}

func (t *copyTarget) Submit(ctx context.Context, writes []client.Write, done func(int, client.Result)) error {
	return t.Client.Submit(ctx, writes, func(i int, r client.Result) {
		t.noteWritten(r.Epoch)
		done(i, r)
	})
}

// Get is how an import finds a write sealed whose id has ended.
func (t *copyTarget) Get(ctx context.Context, key []byte, options ...client.ReadOption) (*client.Answer, error) {
	answer, err := t.Client.Get(ctx, key, options...)
	if err == nil {
		t.noteWritten(answer.Epoch)
	}
	return answer, err
}

func (t *copyTarget) noteWritten(epoch uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.written[verify.LogOf(epoch)] = max(t.written[verify.LogOf(epoch)], epoch)
}

func (t *copyTarget) Written() (last uint64, lost bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, epoch := range t.written {
		last, lost = max(last, epoch), lost || t.IsLost(epoch)
	}
	return last, lost
}

func (t *copyTarget) IsLost(epoch uint64) bool { return t.Key().IsLost(epoch) }

func (t *copyTarget) FirstKey(ctx context.Context, span verify.Span, epoch uint64) ([]byte, error) {
	for segment, err := range t.Range(ctx, verify.Question{Start: span.Start, End: span.End, Limit: 1, KeysOnly: true}, client.AtEpoch(epoch)) {
		if err != nil {
			return nil, err
		} else if len(segment.Records) > 0 {
			return segment.Records[0].Key, nil
		}
	}
	return nil, nil
}

func (t *copyTarget) Latest(ctx context.Context, least uint64) (uint64, error) {
	for t.follows.Store(true); ; {
		root, err := t.Root(ctx, client.MinEpoch(least))
		if err == nil {
			return root.Epoch, nil
		} else if !t.patient || endsWatch(err) || !wait.For(ctx, watchRetry) {
			return 0, err
		}
		t.app.warnOfWait(err)
	}
}

// pollForLoss ends the command once the copy has lost a write, though no further change may come to show that.
func (t *copyTarget) pollForLoss(ctx context.Context) {
	t.polling.Do(func() {
		go func() {
			for wait.For(ctx, lossPollGap) && t.app.abort != nil {
				_, _ = t.Root(ctx) // It may bring a hand-over.
				if err := t.confirmer.CheckLoss(); err != nil {
					t.app.abort(withCode(exitFailed, t.advise(err, 0)))
				}
			}
		}()
	})
}

// outlastEarlierRun waits for the writes that a run may have left on their way to the copy, which could land over this one's.
func (t *copyTarget) outlastEarlierRun(ctx context.Context) error {
	t.app.warn("the last run ended with writes under way; waiting about a minute, until they can no longer be applied")
	return t.AwaitEarlierWrites(ctx)
}

// followWatches has an import check each run of a watch in its input against the copy's bookmark, and confirm its steps.
func (t *copyTarget) followWatches(ctx context.Context, options *importer.Options) {
	var r *watchlog.Registration
	t.patient = options.Piped
	options.Admit = func(epoch uint64, hasRecords bool) error { return t.advise(r.Admit(epoch, hasRecords), 0) }
	options.Register = func(member json.RawMessage) (_ func(uint64) error, err error) {
		var offer watchlog.Offer
		_ = json.Unmarshal(member, &offer) // Otherwise it names no file.
		if !t.patient {
			offer.File = ""
		}
		if r, err = t.confirmer.Register(ctx, offer); errors.As(err, new(*watchlog.GapError)) && offer.File == "" {
			return nil, fmt.Errorf("%w. If you have kept what the watch printed since, import that first, and then this again", t.advise(err, offer.AtEnd))
		} else if err != nil {
			return nil, t.advise(err, offer.AtEnd)
		}
		if r.Unchecked {
			t.app.warn("warning: this output goes on from an earlier run's, and no bookmark in %s shows whether the copy has that", t.confirmer.Folder)
		} else if r.Unreachable != nil && offer.File != "" {
			t.app.warn("warning: %v. If this import is killed or fails, the next one stops, and says what to watch again. Use watch --into, which goes on by itself", r.Unreachable)
		}
		if t.pollForLoss(ctx); r.Inherits {
			err = t.outlastEarlierRun(ctx)
		}
		confirm := r.Confirm
		return func(epoch uint64) error { return t.advise(confirm(epoch), 0) }, err
	}
}

// advise adds to an error how to mend the copy, if it says that the copy may be wrong. The run began at the epoch before atEnd.
func (t *copyTarget) advise(err error, atEnd uint64) error {
	const (
		again = "run the watch with a new --state, with --since %d in place of --initial, and without --catch-up"
		anew  = "make the copy anew: delete the watched keys from it, as 'shardroot delete --prefix' does, and run the watch with a new --state and --initial"
	)
	gap, isGap := errors.AsType[*watchlog.GapError](err)
	walk, mustWalk := errors.AsType[*watchlog.WalkError](err)
	switch full, isFull := errors.AsType[*watchlog.NotEmptyError](err); {
	case isFull:
		return fmt.Errorf("%w. So "+anew+". To keep those records all the same, remove %s first", err, full.Gaps)
	case errors.Is(err, watchlog.ErrCopyLost) && !t.stateless:
		return fmt.Errorf("%w. Run the same command again, which goes on if it can, and otherwise says how to mend the copy", err)
	case mustWalk:
		return fmt.Errorf("%w. Run the watch without --catch-up until it has reached epoch %d", err, walk.Until)
	case isGap && gap.End > 0:
		return fmt.Errorf("%w. Wait a minute for the last run's writes, and "+again+". If that epoch can no longer be proven, "+anew, err, gap.End-1)
	case isGap && !gap.Lost:
		return fmt.Errorf("%w. The bookmark is kept in %s, which must outlast each run. Wait a minute for the last run's writes. If you know that the copy has them all, "+again+". Otherwise "+anew,
			err, cmp.Or(t.confirmer.Folder, "the home folder"), max(atEnd, gap.Changed+1)-1)
	case isGap, errors.Is(err, watchlog.ErrPassedOver), errors.Is(err, watchlog.ErrCopyLost):
		return fmt.Errorf("%w. Wait a minute for the last run's writes, and "+anew, err)
	}
	return err
}
