package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file finds where a watcher goes on after epochs that nobody can prove.

const (
	// lackedEpochs is for how long a watcher asks for an epoch that is in the window, and that all its
	// holders say they lack. After a split or a move that passes sooner, and after repairs it lasts.
	lackedEpochs = 3
	// statusPatience is short, since a watcher must also go on while the sealers are down.
	statusPatience = 3 * time.Second
)

// A gap is what a watcher has learned of the epochs after its own.
type gap struct {
	end         uint64 // those before it are gone
	lackedSince uint64 // the latest epoch when all holders first lacked one, or 0
	// slack is how far to go past an epoch that is about to expire. It doubles until the watcher is quick enough to take the next step.
	slack uint64
}

// passOver is given the error, if any, of a move to an epoch. It reports whether to move again, or else returns the step's error.
func (w *Watcher) passOver(ctx context.Context, epoch, last uint64, failure error) (again bool, _ error) {
	g := &w.gap
	lacked, ok := errors.AsType[asking.Lacked](failure)
	if !ok || errors.Is(failure, context.DeadlineExceeded) {
		g.lackedSince = 0
		return false, failure
	}
	next, outside, outrun := lacked.Next, lacked.Outside, g.end == w.latest
	if next.Epoch <= epoch || next.Epoch >= w.latest-min(w.latest, g.slack) {
		if err := w.learnLatest(ctx); err != nil {
			return false, err
		}
	}
	switch {
	case !outside:
		if g.lackedSince = cmp.Or(g.lackedSince, w.latest); w.latest < max(g.lackedSince, epoch)+lackedEpochs {
			return false, failure
		}
	case next.Epoch == 0:
		if next = w.landingByStatus(ctx, epoch); ctx.Err() != nil {
			return false, ctx.Err()
		}
	}
	if epoch >= min(w.latest, last) {
		return false, failure
	}
	if g.end = min(max(next.Epoch, epoch+1), w.latest); next.Expiring {
		g.end, g.slack = min(g.end+g.slack, w.latest), min(2*g.slack+1, w.latest)
	}
	if outrun { // The call might never end.
		return false, fmt.Errorf("epoch %d was the latest, and was gone before it was proven", epoch)
	}
	return true, nil
}

// landingByStatus is for nodes of earlier releases. It returns the next archived epoch, or else the latest.
func (w *Watcher) landingByStatus(ctx context.Context, after uint64) httpwire.Landing {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	next := httpwire.Landing{Epoch: w.latest}
	status, err := w.client.Status(ctx)
	if err != nil {
		return next
	}
	start, end := hex.EncodeToString(w.state.Prefix), hex.EncodeToString(verify.Prefix(w.state.Prefix).End)
	for _, a := range status.Archives {
		if a.HiHex != "" && a.HiHex <= start || end != "" && end <= a.LoHex {
			continue
		}
		for _, run := range a.Epochs {
			if run.Last > after {
				next.Epoch = min(next.Epoch, max(run.First, after+1))
			}
		}
	}
	next.Expiring = next.Epoch == after+1 // The start of its run has expired since it was reported.
	return next
}
