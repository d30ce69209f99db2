package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps writes from leaving unless the client knows the registry's time. A write's id and its deadline
// come from a statement as it leaves, and without further statements nothing could be proven of it.

const (
	// A node that is more than maxStreamLead epochs ahead of every statement gets no
	// write until there is a newer one, or for maxHold.
	maxStreamLead = 4
	maxHold       = 5 * time.Second
)

var noRoot = verdict{outcome: Refused, reason: NoRoot, detail: "no node shows a recent root, so sealing has stopped or the nodes in reach are cut off"}

// readyToWrite gets the map, a root and a statement.
func (c *Client) readyToWrite(ctx context.Context) (outcomes.Date, error) {
	if c.closed.Load() {
		return outcomes.Date{}, ErrClosed
	}
	// Nodes that are away or starting get the time that a write would give them.
	for until := remote.Now() + c.options.WritePatience; ; {
		var starting errgroup.Group
		if !c.isReady(true) {
			starting.Go(func() error { return c.ready(ctx, true) })
		}
		err := c.writer.statements.Update(ctx)
		if failure := starting.Wait(); failure != nil {
			err = failure
		} else if err == nil && !c.hasMap() { // The statement has shown a hand-over.
			err = c.ready(ctx, true)
		}
		// With an older statement, a call that has been canceled still gives each write its result.
		if date := c.writer.statements.Date(); err == nil || ctx.Err() != nil && c.isReady(true) && date.Epoch > 0 {
			return date, nil
		} else if !asking.MayPass(err) || remote.Now() >= until {
			return date, err
		}
		if !wait.For(ctx, firstRetryDelay) {
			return outcomes.Date{}, ctx.Err()
		}
	}
}

// holdForRoot keeps writes from a stream whose node names a far later epoch than the newest statement's. The caller holds mu.
func (w *writer) holdForRoot(l *lane, s *stream, epoch uint64) {
	if s.heldUntil != 0 || s.undated || epoch <= w.statements.Date().Epoch+maxStreamLead {
		return
	}
	s.heldUntil = remote.Now() + maxHold
	go func() {
		err := w.statements.Seek(epoch, w.client.router.Table().ReaderAt(l.url))
		w.mu.Lock()
		defer w.mu.Unlock()
		if s.heldUntil, s.undated = 0, err != nil; l.waiting() {
			w.wakeToFlush()
		}
	}()
}

// keepDate asks for a statement when answers have brought none. While roots do not come, it ends the writes that have waited long enough for one.
func (w *writer) keepDate() {
	if w.statements.Date().Fresh {
		w.statements.UpdateSoon()
		return
	}
	w.statements.Follow()
	w.explainWait(noRoot)
	var ended []*pending
	at, each := remote.Now(), w.client.options.WritePatience
	w.mu.Lock()
	for _, l := range w.lanes {
		ended = append(ended, l.takeIf(func(p *pending) bool { return at >= p.giveUpAt(each) && at-l.decidedAt >= each })...)
	}
	w.mu.Unlock()
	for _, p := range ended {
		p.last = noRoot
	}
	if len(ended) > 0 {
		go w.finish(ended)
	}
}

// AwaitEarlierWrites returns once no write that was signed before the call can still be applied, whichever
// process signed it. That takes about 50 seconds of roots. A program that was killed with writes under way calls it before it
// writes their keys again, unless it has kept their ids. Writes of releases that set no deadline last two minutes instead.
func (c *Client) AwaitEarlierWrites(ctx context.Context) error {
	if err := c.rights.check(); err != nil {
		return err
	}
	const pollGap = 100 * time.Millisecond
	for horizon, leaps := uint64(0), uint64(0); ; {
		date, err := c.readyToWrite(ctx)
		if err != nil && !asking.MayPass(err) {
			return err
		}
		if date.Leaps > leaps {
			horizon, leaps = 0, date.Leaps
		}
		if horizon == 0 && date.Fresh {
			horizon = date.Horizon()
		}
		if horizon != 0 && date.Closes(horizon) {
			return nil
		}
		if c.writer.statements.Follow(); !wait.For(ctx, pollGap) {
			return ctx.Err()
		}
	}
}
