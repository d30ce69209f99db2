package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file takes a watcher past epochs that are gone. A refusal only makes it look: what it passes, a statement decides.

const (
	// restingBeats is for how long the oldest kept epoch may stay the same while it still moves with time. Archives report that seldom.
	restingBeats = 3 * wire.ReportEpochs
	// mostAheadBytes bounds the steps that are proven ahead. Each counts its changes, and heldPageBytes for each page of its state.
	mostAheadBytes, heldPageBytes = 64 << 20, 96
)

// A gap is what a watcher has learned of the epochs after its own.
//
// The oldest kept epoch may go before a long step has ended. So each further try aims twice as far past it, and
// a step that succeeds there waits until all the epochs that it passes are gone. That leaves the watcher at the
// very edge again, with no time for its next step, so it proves the next ones while it waits.
type gap struct {
	end uint64 // a statement has called those before it gone
	// tries counts the epochs that were found gone since the watcher last kept up.
	tries int
	ahead []provenStep // the steps that follow the watcher's, one epoch each
}

type provenStep struct {
	state *WatchState
	parts [][]Change
}

// slack returns how far past the gap's end to aim.
func (g *gap) slack() uint64 { return 1<<min(max(g.tries-1, 0), 32) - 1 }

// aim returns the epoch to prove next.
func (w *Watcher) aim(last uint64) uint64 {
	next := w.state.Signed.Epoch + 1
	if w.gap.end <= next {
		return next
	}
	return min(w.gap.end+w.gap.slack(), w.latest, last)
}

// firstKept returns the first epoch from the given one on that s does not call gone for the watched keys.
func (w *Watcher) firstKept(s annexed, from uint64) uint64 {
	spans := spansOf(w.state.pages)
	if w.state.RootsOnly {
		spans = []verify.Span{{}}
	}
	for {
		next := from
		for _, span := range spans {
			next = s.NextKept(s.lists, span.Start, span.End, next)
		}
		if next == from {
			return from
		}
		from = next
	}
}

// passOver is given the failure to prove an epoch. It returns nil if the watcher now aims at a later one, and else the step's error.
func (w *Watcher) passOver(ctx context.Context, epoch, last uint64, failure error) error {
	if !cannotCompare(failure) && !w.client.Key().IsLost(epoch) || ctx.Err() != nil {
		return failure
	}
	next, g := w.state.Signed.Epoch+1, &w.gap
	s, err := w.client.annexed(ctx, w.latest)
	calledGone := errors.Is(failure, ErrOutsideWindow)
	if claimed := remote.EpochOf(failure); err == nil && calledGone && claimed > s.Epoch && w.firstKept(s, epoch) == epoch {
		// The node that refused may be far ahead of the statement. If it only claims so, this one stands.
		if newer, err := w.client.annexed(ctx, claimed); err == nil {
			s = newer
		}
	}
	if err == nil && calledGone && w.firstKept(s, epoch-1) == epoch {
		// It is the oldest that is kept, and the node that refused may be an epoch ahead of the statement.
		s, err = w.client.annexed(ctx, s.Epoch+1)
	}
	if err != nil {
		return fmt.Errorf("%s, and no statement says whether it is gone: %w", failure.Error(), err)
	}
	if g.end = w.firstKept(s, max(next, g.end)); g.end <= epoch {
		if g.tries = 0; !asking.LacksEpoch(failure) {
			return failure
		}
		return fmt.Errorf("the statement of epoch %d does not let the watch pass %s", s.Epoch, failure.Error())
	}
	switch {
	case epoch == last && asking.LacksEpoch(failure):
		return fmt.Errorf("%w: %w", ErrOutsideWindow, failure)
	case epoch == last:
		return failure
	}
	outrun := epoch > next && epoch == w.latest
	if g.tries++; g.end+g.slack() >= w.latest {
		if err := w.learnLatest(ctx); err != nil {
			return err
		}
	}
	if outrun || epoch >= w.latest { // The call might never end.
		return fmt.Errorf("epoch %d was the latest, and was gone before it was proven", epoch)
	}
	return nil
}

// awaitGone returns nil once a statement has called all epochs between the watcher's and a proven state's gone.
func (w *Watcher) awaitGone(ctx context.Context, state *WatchState, last uint64) error {
	g, epoch := &w.gap, state.Signed.Epoch
	scout := scout{Watcher: *w, roomBytes: mostAheadBytes}
	scout.state = state
	for minEpoch, movedAt := w.latest, uint64(0); epoch > g.end; {
		s, err := w.client.annexed(ctx, minEpoch)
		if err != nil {
			g.tries = 0 // Nothing expires while no epoch is sealed.
			return fmt.Errorf("no statement says whether the epochs before %d are gone: %w", epoch, err)
		}
		if end := w.firstKept(s, g.end); end > g.end || movedAt == 0 {
			g.end, movedAt = end, s.Beat
		} else if s.Beat > movedAt+restingBeats {
			g.tries = 0
			return fmt.Errorf("epoch %d is still kept, so the watch goes on from there", g.end)
		}
		scout.proveUpTo(ctx, min(s.Epoch, last))
		minEpoch = s.Epoch + 1
	}
	g.ahead, w.latest = scout.steps, max(w.latest, scout.state.Signed.Epoch)
	return nil
}

// A scout is a copy of a Watcher that goes ahead of it.
type scout struct {
	Watcher
	steps     []provenStep
	roomBytes int
}

// proveUpTo takes steps while it has room for them. It ignores a failure, which the watcher will meet itself.
func (s *scout) proveUpTo(ctx context.Context, last uint64) {
	for s.roomBytes > 0 && s.state.Signed.Epoch < last {
		var parts [][]Change
		state, err := s.stateAt(ctx, s.state.Signed.Epoch+1, func(_ uint64, part []Change) error {
			for i := range part {
				s.roomBytes -= len(part[i].Key) + len(part[i].Value) + len(part[i].ValueHash)
			}
			if parts = append(parts, slices.Clone(part)); s.roomBytes <= 0 {
				return errors.New("no room")
			}
			return nil
		})
		if err != nil {
			return
		}
		s.state, s.steps, s.roomBytes = state, append(s.steps, provenStep{state, parts}), s.roomBytes-len(state.pages)*heldPageBytes
	}
}

// takeAhead moves the watcher by the first of the steps that were proven ahead.
func (w *Watcher) takeAhead(take func(uint64, []Change) error) (*Update, error) {
	step := w.gap.ahead[0]
	for _, part := range step.parts {
		if err := take(step.state.Signed.Epoch, slices.Clone(part)); err != nil {
			return nil, err
		}
	}
	w.gap.ahead = slices.Delete(w.gap.ahead, 0, 1)
	return w.moveTo(step.state), nil
}
