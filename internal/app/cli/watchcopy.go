package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/importer"
	"github.com/shardroot/shardroot/internal/tools/watchlog"
)

// This file writes a watch's steps into another registry, before they count as printed. The watch does that itself with --into,
// and otherwise an import at the end of its pipe.

func (a *app) connectCopy(path string) (*client.Client, error) {
	config, err := client.LoadConfig(path)
	if err != nil {
		return nil, fmt.Errorf("--into: %w", err)
	}
	options := a.bulkOptions()
	options.OnLoss = a.abortAtLoss
	return client.New(config, options)
}

// A recordQueue is an importer.Source.
type recordQueue chan importer.Record

func (q recordQueue) Next() (importer.Record, error) {
	if record, more := <-q; more {
		return record, nil
	}
	return importer.Record{}, io.EOF
}

// checkCopy returns why the registry that c reads cannot be copied, or nil.
func (w *watch) checkCopy(c *client.Client) error {
	if w.copy != nil && w.copy.Verifier().Key().Fingerprint() == c.Verifier().Key().Fingerprint() {
		return usageErrorf("--into names the registry that is watched, where it would write old values over new ones")
	}
	return nil
}

// repeatsChanges reports whether an earlier run has left changes, which it may have begun to copy.
func (w *watch) repeatsChanges() (repeats bool, _ error) {
	err := w.eachChange(math.MaxUint64, func(*client.Change) error {
		repeats = true
		return nil
	})
	return repeats, err
}

// outlastEarlierRun waits for the writes that a run may have left on their way to a copy, which could land over this one's.
func (a *app) outlastEarlierRun(ctx context.Context, to *client.Client) error {
	a.warn("the last run ended with writes under way; waiting about a minute, until they can no longer be applied")
	return to.AwaitEarlierWrites(ctx)
}

// confirmer returns the keeper of the bookmarks of the copy that c writes.
func (a *app) confirmer(c *client.Client) *watchlog.Confirmer {
	confirmer := &watchlog.Confirmer{
		Target: fmt.Sprint(c.Verifier().Key().Fingerprint()),
		Waits:  func() { a.warn("waiting for the import of the watch's last run to end") },
	}
	if home, err := os.UserHomeDir(); err == nil {
		confirmer.Folder = filepath.Join(home, ".shardroot", "imports")
	}
	return confirmer
}

// registerCopy has --into stop at a gap, as an import does.
func (w *watch) registerCopy(ctx context.Context, confirmer *watchlog.Confirmer) error {
	err := w.out.RegisterCopy(ctx, confirmer)
	gap, isGap := errors.AsType[*watchlog.GapError](err)
	if errors.Is(err, watchlog.ErrOtherCopy) {
		return usageErrorf("%w, and this one would get only the later changes. Give it a new --state and --initial, "+
			"or --since the epoch up to which it is whole, as after a restore", err)
	} else if !isGap {
		return err
	} else if gap.End == 0 {
		return fmt.Errorf("%w. If an import elsewhere has read them, run that pipe once more. If it stops, it names an epoch, and otherwise take the last that it reaches. "+
			"Then run --into with a new --state, and with --since that epoch in place of --initial", gap)
	}
	return fmt.Errorf("%w. %s", gap, adviseOnGap(gap, confirmer.Folder))
}

// registrar returns the importer.Options.Register of an import that writes with c.
func (a *app) registrar(ctx context.Context, c *client.Client, confirmer *watchlog.Confirmer) func(json.RawMessage) (func(uint64) error, error) {
	return func(member json.RawMessage) (func(uint64) error, error) {
		var offer watchlog.Offer
		_ = json.Unmarshal(member, &offer) // Otherwise it names no file.
		r, err := confirmer.Register(ctx, offer)
		if gap, isGap := errors.AsType[*watchlog.GapError](err); isGap {
			return nil, fmt.Errorf("%w. %s", gap, adviseOnGap(gap, confirmer.Folder))
		} else if err != nil {
			return nil, err
		}
		if r.Unreachable != nil {
			a.warn("warning: %v. If this import is killed or fails, the next one stops, and says what to watch again. Use watch --into, which goes on by itself", r.Unreachable)
		}
		if r.Inherits {
			err = a.outlastEarlierRun(ctx, c)
		}
		return r.Confirm, err
	}
}

func adviseOnGap(gap *watchlog.GapError, bookmarks string) string {
	const again = "Wait a minute for the last import's writes, and run it again with a new --state and with --since "
	if gap.End == 0 {
		return fmt.Sprintf("An import keeps that in %s, which must outlast it. %s%d if you know that they were. Otherwise make the copy anew",
			cmp.Or(bookmarks, "its home folder"), again, gap.Changed)
	}
	return fmt.Sprintf("%s%d in place of --initial. If that epoch can no longer be proven, make the copy anew", again, gap.End-1)
}

// copySteps returns nil once the copy has sealed every change that is yet to be printed.
func (w *watch) copySteps(ctx context.Context) error {
	// A crash from here on leaves the steps in the log, and the next run writes the same again.
	if err := w.log.Save(); err != nil {
		return err
	}
	defer w.onSignal(ctx, "waiting for the copy to seal its last changes")()
	ctx, stop := context.WithCancel(w.pastSignal(ctx))
	queue, read := make(recordQueue), make(chan error, 1)
	go func() {
		defer close(queue)
		read <- w.queueChanges(ctx, queue)
	}()
	summary, err := importer.Run(ctx, importer.Client{Client: w.copy}, importer.Feed{Source: queue, GoesOn: true}, importer.Events{
		Unsealed: func(r importer.Record, result client.Result) { w.warn("%s: %v", w.showKey(r.Key), outcomeOf(result)) },
		Progress: func(importer.Summary) {}, Waits: w.warnOfWait,
	})
	stop()
	summary.Superseded = 0 // The copy had those, and then somebody else's write.
	if err := cmp.Or(importError(summary), err, <-read); err != nil {
		return fmt.Errorf("the copy may lack changes after epoch %d, which a run with the same --state writes again: %w", w.log.Printed().Signed.Epoch, err)
	}
	return nil
}

func (w *watch) queueChanges(ctx context.Context, queue recordQueue) error {
	line := 0
	return w.eachChange(w.until, func(c *client.Change) error {
		line++
		select {
		case queue <- importer.Record{Line: line, Key: bytes.Clone(c.Key), Value: bytes.Clone(c.Value), Delete: c.Deleted}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// eachChange visits what the copy is to get of the unprinted steps, up to an epoch.
func (w *watch) eachChange(until uint64, visit func(*client.Change) error) error {
	return w.log.Peek(until, func(step *watchlog.Step, changes []client.Change) error {
		for i := range changes {
			if _, isVersion := w.watcher.VersionIn(&changes[i], step.To.Epoch); isVersion {
				continue
			}
			if err := visit(&changes[i]); err != nil {
				return err
			}
		}
		return nil
	})
}
