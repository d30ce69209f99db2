package importer

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file settles by proofs of its key what a record's outcome leaves open.

// A finding is what proofs have shown of a record in doubt, if not that it is sealed.
type finding uint8

const (
	unread      finding = iota // none was asked for
	unanswered                 // some could not be had just now
	unapplied                  // its key has not changed since before it was sent
	undecidable                // its key has changed otherwise, or those epochs are gone
)

// rereadPause bounds how often a key's epochs are read, and how often a registry that is away is asked.
const rereadPause = 5 * time.Second

// shownBy reports whether an answer is what r would leave.
func (r *Record) shownBy(answer *client.Answer) bool {
	return answer.Present != r.Delete && bytes.Equal(answer.Value, r.Value)
}

// compare ends a superseded record again, as sealed if a proof shows that the write which
// followed it had the same effect. Two imports of one file then both succeed.
func (r *run) compare(ctx context.Context, e ending) {
	r.writer.StartGet(ctx, e.Key, func(answer *client.Answer, err error) {
		if e.compared = true; err == nil && e.shownBy(answer) {
			e.Outcome = client.Sealed
		}
		r.inbox.addEnding(e)
	}, client.AtEpoch(e.Epoch))
}

// investigate ends a record in doubt again, with what its key has been since an epoch from before it was sent.
func (r *run) investigate(ctx context.Context, e ending, since uint64) {
	wait.For(ctx, rereadPause)
	switch err := r.trace(ctx, &e, since); {
	case err == nil:
	case ctx.Err() != nil, errors.Is(err, client.ErrOutsideWindow), errors.Is(err, client.ErrBadProof):
		e.finding = undecidable
	default:
		e.finding = unanswered
	}
	r.inbox.addEnding(e)
}

func (r *run) trace(ctx context.Context, e *ending, since uint64) (err error) {
	if e.latest, err = r.writer.Get(ctx, e.Key, client.MinEpoch(max(since, e.Epoch))); err != nil {
		return err
	}
	if e.shownBy(e.latest) {
		e.Result = client.Result{Outcome: client.Sealed, Epoch: e.latest.Epoch}
		return nil
	}
	now, lacked := Record{Value: e.latest.Value, Delete: !e.latest.Present}, false
	e.finding = unapplied
	for epoch := since; epoch < e.latest.Epoch; epoch++ {
		then, err := r.writer.GetAt(ctx, e.Key, epoch)
		if err != nil {
			return err
		} else if lacked && e.shownBy(then) {
			e.Result = client.Result{Outcome: client.Sealed, Epoch: epoch}
			return nil
		} else if !now.shownBy(then) {
			e.finding = undecidable
		}
		lacked = lacked || !e.shownBy(then)
	}
	return nil
}
