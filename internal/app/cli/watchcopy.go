package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/importer"
	"github.com/shardroot/shardroot/internal/tools/watchlog"
)

// This file writes a watch's steps into another registry, before they count as printed.

func (a *app) connectCopy(path string) (*client.Client, error) {
	config, err := client.LoadConfig(path)
	if err != nil {
		return nil, fmt.Errorf("--into: %w", err)
	}
	return client.New(config, a.bulkOptions())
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

// outlastEarlierRun waits for the writes that a run may have left on their way, which could land over this one's.
func (w *watch) outlastEarlierRun(ctx context.Context) error {
	unsettled := false
	err := w.eachChange(math.MaxUint64, func(*client.Change) error {
		unsettled = true
		return nil
	})
	if err != nil || !unsettled {
		return err
	}
	w.warn("the last run ended with writes under way; waiting about a minute, until they can no longer be applied")
	return w.copy.AwaitEarlierWrites(ctx)
}

// copySteps returns nil once the copy has sealed every change that is yet to be printed.
func (w *watch) copySteps(ctx context.Context) error {
	// A crash from here on leaves the steps in the log, and the next run writes the same again.
	if err := w.log.Save(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { w.warn("waiting for the copy to seal its last changes; a second signal ends that") })()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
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
