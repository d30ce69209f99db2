package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/importer"
	"github.com/shardroot/shardroot/internal/tools/watchlog"
)

// This file writes a watch's steps into another registry, before they count as printed. The watch does that itself with --into,
// and otherwise an import at the end of its pipe.

func (w *watch) connectCopy(path string) (*copyTarget, error) {
	config, err := client.LoadConfig(path)
	if err != nil {
		return nil, fmt.Errorf("--into: %w", err)
	}
	t, err := w.openTarget(func(options client.Options) (*client.Client, error) { return client.New(config, options) })
	if err == nil {
		t.patient, t.stateless = true, w.statePath == ""
	}
	return t, err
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
	if w.copy != nil && w.copy.Key().Fingerprint() == c.Key().Fingerprint() {
		return usageErrorf("--into names the registry that is watched, where it would write old values over new ones")
	}
	return nil
}

// source names the watched registry together with the watched keys, in whatever order the flags give those.
func (w *watch) source() string {
	sorted := func(names [][]byte) [][]byte { return slices.SortedFunc(slices.Values(names), bytes.Compare) }
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %q %q", w.client.Key().Fingerprint(), sorted(w.options.Prefixes), sorted(w.options.Keys)))
	return hex.EncodeToString(sum[:16])
}

// repeatsChanges reports whether an earlier run has left changes, which it may have begun to copy.
func (w *watch) repeatsChanges() (repeats bool, _ error) {
	err := w.eachChange(math.MaxUint64, func(*client.Change) error {
		repeats = true
		return nil
	})
	return repeats, err
}

// registerCopy has --into stop where an import would, and wait for the writes of an earlier run.
func (w *watch) registerCopy(ctx context.Context, run watchlog.Run) error {
	r, err := w.out.RegisterCopy(ctx, &w.copy.confirmer, run)
	gap, isGap := errors.AsType[*watchlog.GapError](err)
	switch {
	case errors.Is(err, watchlog.ErrOtherCopy):
		return usageErrorf("%w, and this one would get only the later changes. Give it a new --state and --initial, "+
			"or --since the epoch up to which it is whole, as after a restore", err)
	case errors.As(err, new(*watchlog.EarlyEndError)):
		return usageErrorf("%w", err)
	case isGap && gap.End == 0 && !gap.Lost:
		return fmt.Errorf("%w. If an import elsewhere has read them, first run that pipe once more, which knows what the copy has", w.copy.advise(err, w.log.Printed().Signed.Epoch+1))
	case err != nil:
		return w.copy.advise(err, 0)
	}
	w.owed = r.Owed()
	if w.copy.pollForLoss(ctx); r.Inherits {
		return w.copy.outlastEarlierRun(ctx)
	}
	return nil
}

// copySteps returns nil once the copy has sealed every change that is yet to be printed.
func (w *watch) copySteps(ctx context.Context) error {
	// A crash from here on leaves the steps in the log, and the next run writes the same again.
	if err := w.log.Save(); err != nil {
		return err
	} else if err := w.out.AdmitSteps(w.until); err != nil {
		return w.copy.advise(err, 0)
	}
	defer w.onSignal(ctx, "waiting for the copy to seal its last changes")()
	ctx, stop := context.WithCancel(w.pastSignal(ctx))
	queue, read := make(recordQueue), make(chan error, 1)
	go func() {
		defer close(queue)
		read <- w.queueChanges(ctx, queue)
	}()
	summary, err := importer.Run(ctx, w.copy, importer.Feed{Source: queue, GoesOn: true}, importer.Events{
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
