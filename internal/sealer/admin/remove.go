package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/leave"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file commits removals. Each waits until the others have shown, after the request came, that they can do
// without the process. The ledger then makes sure that nothing has come between that evidence and the change.

// archivePoll is how often archives are asked whether they have read their volumes.
const archivePoll = 200 * time.Millisecond

// remove commits a, which came in the given state.
func (d *Desk) remove(ctx context.Context, state *ledger.State, a wire.Amendment) (*ledger.State, error) {
	switch _, listed := state.Peer(a.Remove); {
	case listed && state.Node(a.Remove) != nil:
		return d.removeNode(ctx, a, state.Epoch)
	case listed && a.Remove.IsArchive() && !a.Force:
		// An operator who has been told to wait names the epoch after its first request.
		a.Unchecked = cmp.Or(a.Unchecked, state.Epoch+1)
		return d.removeArchive(ctx, a)
	}
	return d.commit(ctx, a)
}

// removeNode is remove for a node. The request came in the epoch asked.
func (d *Desk) removeNode(ctx context.Context, a wire.Amendment, asked uint64) (*ledger.State, error) {
	refusal := wire.Failf(wire.Unavailable, "no epoch is being sealed, so nothing is known of the other replicas")
	began, force, fewest := time.Now(), a.Force, -1
	for time.Since(began) < d.patience() && wait.For(ctx, evidencePoll) {
		// The request's own entry went to every keeper, so those that are dead have been found silent by then.
		keepersKnown := time.Since(began) > 2*leave.KeeperPatience
		facts, short := d.facts(), 0
		// Without force, the ledger refuses a node that has been given a shard meanwhile.
		if a.Force, a.Unchecked = force && holdsShards(facts.State, a.Remove), 0; a.Force {
			found, err := wire.As[*wire.Expendable](d.Sealer.Ask(d.Sealer.Leader(), &wire.ExpendableRequest{Node: a.Remove}))
			if err != nil || found.Epoch <= asked {
				continue
			}
			facts.Expendable, short, a.Unchecked = found, len(found.Short), found.Epoch+1
		}
		switch err := facts.MayGo(leave.Removed, a.Remove); {
		case err != nil && !force && holdsShards(facts.State, a.Remove):
			return nil, wire.Failf(wire.Invalid, "%v", err)
		case err != nil && (fewest < 0 || short <= fewest): // Just after a seal nobody has reported.
			fewest, refusal = short, wire.Failf(wire.Invalid, "%v", err)
		case err == nil && (keepersKnown || !slices.Contains(facts.State.Committee.All(), a.Remove)):
			if state, err := d.commitRemoval(ctx, a, facts.State); !errors.Is(err, ledger.ErrOvertaken) {
				return state, err
			}
			asked, refusal = max(asked+1, a.Unchecked)-1, wire.Failf(wire.Unavailable, "%v", ledger.ErrOvertaken)
		}
	}
	return nil, refusal
}

// commitRemoval commits the removal of a node, unless it is a keeper and the committee is no longer the one that was checked.
func (d *Desk) commitRemoval(ctx context.Context, a wire.Amendment, checked *ledger.State) (*ledger.State, error) {
	return d.commitUnless(ctx, a, func(now *ledger.State) bool {
		return now.RemovalMustWait(a.Remove) || now.Committee.Version != checked.Committee.Version && slices.Contains(now.Committee.All(), a.Remove)
	})
}

func holdsShards(state *ledger.State, p wire.Peer) bool {
	n, err := state.Member(p)
	return err == nil && len(n.Holds) > 0
}

// removeArchive is remove for an archive. While others may yet vouch for its epochs, it fails with the code Waiting.
func (d *Desk) removeArchive(ctx context.Context, a wire.Amendment) (*ledger.State, error) {
	for deadline := time.Now().Add(maxEvidenceWait - time.Second); ; {
		facts := d.facts()
		awaited, silent := d.gatherVouches(ctx, facts, a.Remove, a.Unchecked)
		err := facts.MayGo(leave.Removed, a.Remove)
		if recent := facts.LeftToNodes(a.Remove, a.Unchecked); err == nil && len(recent) > 0 {
			err = errors.New("they have yet to vouch for the window")
			if len(awaited) == 0 {
				err = d.checkOnNodes(a.Remove, recent)
			}
		}
		switch _, asked := errors.AsType[*wire.Failure](err); {
		case err == nil:
			return d.commit(ctx, a)
		case asked:
			return nil, err
		case len(awaited) == 0 && len(silent) > 0:
			return nil, wire.Failf(wire.Invalid, "%v did not vouch for any epoch, and %v", wire.Names(silent), err)
		case len(awaited) == 0:
			return nil, wire.Failf(wire.Invalid, "%v", err)
		case time.Now().After(deadline) || !wait.For(ctx, archivePoll):
			return nil, wire.Failf(wire.Waiting, "waiting for %v to show the epochs of %v", wire.Names(awaited), a.Remove)
		}
	}
}

// gatherVouches fills f.Vouched with what the archives that share keys with p have said from an epoch on.
// It returns those that may yet answer, and those that cannot be asked.
func (d *Desk) gatherVouches(ctx context.Context, f *leave.Facts, p wire.Peer, since uint64) (awaited, silent []wire.Peer) {
	all := f.State.Directory()
	going := all.Find(p)
	var others []wire.Peer
	for i := range all.All {
		if a := &all.All[i]; going != nil && a != going && all.Up(a) && a.Keys.Overlaps(going.Keys.Lo, going.Keys.Hi) {
			others = append(others, a.ID)
		}
	}
	var refusals map[wire.Peer]*wire.Failure
	f.Vouched, refusals = askEach[*wire.ArchiveReport](ctx, d, others, &wire.VouchRequest{Since: since})
	for _, other := range others {
		reading := refusals[other] != nil && refusals[other].Code == wire.Waiting
		if f.Vouched[other] == nil && !reading {
			silent = append(silent, other)
		} else if reading || all.Find(other).Seen < since { // The ledger goes by the reports in the log.
			delete(f.Vouched, other)
			awaited = append(awaited, other)
		}
	}
	return awaited, silent
}

// checkOnNodes returns nil if nodes can prove all of some epochs of the window, which only the archive p has besides.
func (d *Desk) checkOnNodes(p wire.Peer, epochs wire.EpochSet) error {
	for _, run := range epochs {
		for epoch := run.First; epoch < run.End; epoch++ {
			found, err := d.uncopied(&wire.UncopiedRequest{Epoch: epoch})
			if err != nil {
				return wire.Failf(wire.Unavailable, "%v", err)
			} else if len(found.None) > 0 {
				return wire.Failf(wire.Invalid, "%v may have the last copy of shard %d as of epoch %d: "+
					"wait until another archive has it, or give it up with --force", p, found.None[0], epoch)
			}
		}
	}
	return nil
}
