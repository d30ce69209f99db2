package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/verify"
)

// This file follows a registry's roots, and proves what changes under a prefix.
//
// No node is believed about which records changed. A watcher holds the prefix's keys
// and value hashes, page by page. Each epoch it has every shard prove which pages
// differ, proves those afresh, and compares.

// WatchOptions say what a Watcher follows.
type WatchOptions struct {
	Prefix []byte // empty for all keys, unless Prefixes or Keys name some
	// Prefixes and Keys name more to follow, in any order. Up to 256 names of a page each take one request an epoch.
	Prefixes, Keys [][]byte
	KeysOnly       bool // changes come with their value's hash alone
	RootsOnly      bool // no keys at all: it only checks that the root log grows
}

// A Change is the new state of one key.
type Change struct {
	verify.Record      // only Key if Deleted; no Value with KeysOnly
	Deleted       bool // it had a record, and has none now
}

// An Update takes a Watcher from one epoch to a later one. It shares memory with
// the Watcher, so the caller must not change it.
type Update struct {
	Since   uint64 // the epoch before, unless those between are gone or CatchUp has passed them
	Signed  *verify.SignedRoot
	Changes []Change // all keys that differ between the two, in order
	// Versions has those that came meanwhile under the prefixes of Config.History, by key and then
	// newest first. Unlike Changes, it shows a key that was changed and changed back.
	Versions []KeyVersion
	// NetOnly says that epochs were passed over, and that some watched keys had no kept history in them, or that the call
	// leaves versions out. Nothing shows what values those had meanwhile, nor a record that came and went.
	// Otherwise no change is hidden.
	NetOnly bool
	// Lost says that a hand-over has undone the epoch Since. Changes then also take back what was lost.
	Lost bool
}

// A Watcher is not safe for concurrent use. After an error it is where it was.
type Watcher struct {
	client        *Client
	keysOnly      bool
	state         *WatchState
	linked        bool   // the state's root is known to be in the client's log
	latest        uint64 // the latest epoch when it last asked
	rumoured      uint64 // the latest epoch by the word of the node that proved the last step
	gap           gap
	checksHistory bool
}

// Watch proves the keys and value hashes that options name, at the latest epoch or the
// one that when names, and returns a Watcher that follows them from there. It holds
// them in memory. Range gives the records themselves at the same epoch.
func (c *Client) Watch(ctx context.Context, options WatchOptions, when ...ReadOption) (*Watcher, error) {
	state := &WatchState{Prefix: options.commonPrefix(), RootsOnly: options.RootsOnly}
	spans, err := options.spans(c.kept)
	if err != nil {
		return nil, err
	}
	r, err := c.beginRead(ctx, when)
	if err != nil {
		return nil, err
	}
	if r.root != nil || r.only != nil || r.unchecked {
		return nil, errors.New("a watch takes only the options AtEpoch and MinEpoch")
	}
	at, err := r.pin(ctx)
	if err != nil {
		return nil, err
	}
	if state.Signed = at.Signed; !options.RootsOnly {
		if state.pages, err = c.firstPages(ctx, spans, at.Epoch, r.patience); err != nil {
			return nil, err
		}
	}
	c.log.show(at.Epoch)
	return &Watcher{client: c, keysOnly: options.KeysOnly, state: state, linked: true}, nil
}

// ResumeWatch returns a Watcher that goes on from a saved state, however old. Its
// first Next proves that the root log has only grown since. If the config has come to list
// the history of some watched keys, that step and all later ones bring their versions.
func (c *Client) ResumeWatch(state *WatchState, keysOnly bool) *Watcher {
	if s, _, err := c.log.checkSigned(state.Signed.Bytes()); err == nil { // Otherwise Next says what is wrong.
		c.log.show(s.Epoch)
	}
	return &Watcher{client: c, keysOnly: keysOnly, state: state}
}

// State returns all that w knows. Later calls of Next leave the result as it is. Save it in
// one transaction with the changes up to it: an older state does not fit a newer copy.
func (w *Watcher) State() *WatchState { return w.state }

// Behind reports whether w knows of a later epoch than its own. If not, Next may have to wait for one.
func (w *Watcher) Behind() bool { return max(w.latest, w.rumoured) > w.state.Signed.Epoch }

// Next moves to the next epoch. It passes over only those that the sealers' statement calls gone,
// and fails while no node proves one that should still be kept.
// If none is sealed within a few seconds it returns ErrFutureEpoch, and may be called again.
func (w *Watcher) Next(ctx context.Context) (*Update, error) { return w.NextUpTo(ctx, math.MaxUint64) }

// NextUpTo is Next that never goes past the epoch last. If that is no longer
// provable either, it returns ErrOutsideWindow.
func (w *Watcher) NextUpTo(ctx context.Context, last uint64) (*Update, error) {
	return w.whole(ctx, last, w.step)
}

// CatchUp moves straight to the latest epoch, at a cost that does not depend on how far that is. It proves the net
// change, and under a kept prefix every version between: see Update.NetOnly. It waits for a later epoch as Next does.
func (w *Watcher) CatchUp(ctx context.Context) (*Update, error) {
	return w.whole(ctx, math.MaxUint64, w.leap)
}

// CatchUpInParts is to CatchUp as NextInParts is to Next. It stops at the epoch last, if that is before the latest.
func (w *Watcher) CatchUpInParts(ctx context.Context, last uint64, take func(epoch uint64, part []Change) error) (*Update, error) {
	return w.inParts(ctx, last, w.leap, take)
}

// A move is leap or step.
type move func(ctx context.Context, last uint64, take func(uint64, []Change) error) (*Update, error)

// whole makes a move, and gathers its parts.
func (w *Watcher) whole(ctx context.Context, last uint64, move move) (*Update, error) {
	changes := map[uint64][]Change{}
	update, err := move(ctx, last, func(epoch uint64, part []Change) error {
		changes[epoch] = append(changes[epoch], part...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	epoch := update.Signed.Epoch
	update.Changes = slices.DeleteFunc(changes[epoch], func(c Change) bool {
		if version, ok := w.VersionIn(&c, epoch); ok {
			update.Versions = append(update.Versions, version)
		}
		return w.isOfVersion(&c, update.Since, epoch)
	})
	return update, nil
}

// NextInParts is NextUpTo for steps that may not fit in memory. It leaves the Update's Changes empty, and passes
// them to take, in order and a few MiB at a time. Only the parts with the epoch of the Update count: the others,
// and all of them after an error, are the start of a step that could not be proven to its end.
func (w *Watcher) NextInParts(ctx context.Context, last uint64, take func(epoch uint64, part []Change) error) (*Update, error) {
	return w.inParts(ctx, last, w.step, take)
}

// inParts makes a move, and passes its parts on.
func (w *Watcher) inParts(ctx context.Context, last uint64, move move, take func(uint64, []Change) error) (*Update, error) {
	update, err := move(ctx, last, w.withoutVersions(take))
	if err == nil && !w.checksHistory && !w.state.RootsOnly {
		update.NetOnly = w.client.Key().EpochsBetween(update.Since, update.Signed.Epoch) > 0
	}
	return update, err
}

// withoutVersions keeps the versions from take, unless the watcher checks them. It never passes one that a hand-over has removed.
func (w *Watcher) withoutVersions(take func(uint64, []Change) error) func(uint64, []Change) error {
	if len(w.client.kept) == 0 {
		return take
	}
	return func(epoch uint64, part []Change) error {
		return take(epoch, slices.DeleteFunc(part, func(c Change) bool {
			return (c.Deleted || !w.checksHistory) && w.isOfVersion(&c, w.state.Signed.Epoch, epoch)
		}))
	}
}

// leap is CatchUpInParts with all the versions.
func (w *Watcher) leap(ctx context.Context, last uint64, take func(uint64, []Change) error) (*Update, error) {
	next := w.state.Signed.Epoch + 1
	if next > last {
		return nil, errPast(next, last)
	}
	var found *survey
	var err error
	if last == math.MaxUint64 {
		found, err = w.survey(ctx, MinEpoch(next), true)
	}
	if err == nil && found == nil {
		// An old root would do for a step, but it is not what catching up promises.
		found, err = w.latestUpTo(ctx, last)
	}
	if err != nil {
		return nil, err
	}
	state, err := w.stateUnder(ctx, found, take)
	if err != nil {
		return nil, err
	}
	w.gap = gap{}
	return w.moveTo(state), nil
}

// latestUpTo returns a survey that has at least the root of the latest epoch, or of last if that is earlier.
func (w *Watcher) latestUpTo(ctx context.Context, last uint64) (*survey, error) {
	signed, err := w.client.root(ctx, MinEpoch(w.state.Signed.Epoch+1))
	if err != nil {
		return nil, err
	} else if last == math.MaxUint64 {
		return &survey{signed: signed}, nil
	}
	return w.surveyAt(ctx, min(signed.Epoch, last))
}

func errPast(next, last uint64) error {
	return fmt.Errorf("the watcher is already at epoch %d, and may not go past %d", next-1, last)
}

// step is NextInParts with all the versions.
func (w *Watcher) step(ctx context.Context, last uint64, take func(uint64, []Change) error) (*Update, error) {
	next := w.state.Signed.Epoch + 1
	if next > last {
		return nil, errPast(next, last)
	}
	if len(w.gap.ahead) > 0 {
		return w.takeAhead(take)
	}
	for {
		epoch := w.aim(last)
		state, err := w.stateAt(ctx, epoch, take)
		switch {
		case err != nil && w.latest < epoch: // Nothing shows that it has come.
			return nil, err
		case err != nil:
			if err := w.passOver(ctx, epoch, last, err); err != nil {
				return nil, err
			}
		case epoch == next:
			w.gap = gap{}
			return w.moveTo(state), nil
		default:
			if err := w.awaitGone(ctx, state, last); err != nil {
				return nil, err
			}
			return w.moveTo(state), nil
		}
	}
}

// learnLatest waits a few seconds for an epoch after the watcher's. A step is true however old its root is, so
// the newest will do if no node has a recent one. It looks for that first, or one node could keep a watcher behind.
func (w *Watcher) learnLatest(ctx context.Context) error {
	next := w.state.Signed.Epoch + 1
	latest, err := w.client.root(ctx, MinEpoch(next))
	if errors.Is(err, ErrStale) || errors.Is(err, ErrFutureEpoch) {
		if newest, failure := w.client.root(ctx, AtEpoch(max(next, w.client.log.have().N))); failure == nil {
			latest, err = newest, nil
		}
	}
	if err == nil {
		w.latest = latest.Epoch
	}
	return err
}

// link shows that a saved state's root is in the client's log, which has a later root by now.
func (w *Watcher) link(ctx context.Context) error {
	if !w.linked && !w.client.Key().IsLost(w.state.Signed.Checkpoint.Size-1) { // No log leads on from a lost one.
		if err := w.client.checkInLog(ctx, w.state.Signed); err != nil {
			return fmt.Errorf("the saved root of epoch %d: %w", w.state.Signed.Epoch, err)
		}
	}
	w.linked = true
	return nil
}

// checkInLog returns nil only if s is signed, and in the log that the client follows.
func (c *Client) checkInLog(ctx context.Context, s *verify.SignedRoot) error {
	key, tip := c.log.trusted()
	if _, err := key.CheckSignedRoot(s.Bytes()); err != nil {
		return fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	return asking.Ask[struct{}]{
		Pace: c.asker.RootPace, Sealed: true, Blameless: true,
		Nodes: func(int) []*remote.Node { return c.router.AnyNodes() },
		Fetch: func(ctx context.Context, n *remote.Node) (*struct{}, error) {
			return new(struct{}), c.link(ctx, n, tip, s, nil)
		},
		Accept: func(context.Context, *remote.Node, *struct{}) error { return nil },
	}.Run(ctx, c.asker)
}

// stateAt proves the watched keys at an epoch, and passes take how they differ from the watcher's.
func (w *Watcher) stateAt(ctx context.Context, epoch uint64, take func(uint64, []Change) error) (*WatchState, error) {
	found, err := w.surveyAt(ctx, epoch)
	if err != nil {
		return nil, err
	}
	return w.stateUnder(ctx, found, take)
}

// surveyAt returns a survey that has at least the root of an epoch.
func (w *Watcher) surveyAt(ctx context.Context, epoch uint64) (found *survey, err error) {
	if found, err = w.survey(ctx, AtEpoch(epoch), epoch > w.state.Signed.Epoch+1); found != nil || err != nil {
		return found, err
	}
	// The latest root may have to wait for its witnesses, so one that is behind does not ask at each step.
	if w.latest < epoch {
		if err := w.learnLatest(ctx); err != nil {
			return nil, err
		}
	}
	signed, err := w.client.root(ctx, AtEpoch(epoch))
	return &survey{signed: signed}, err
}

// stateUnder is stateAt for the epoch of a survey. If that has no pages, the shards are asked which have changed.
func (w *Watcher) stateUnder(ctx context.Context, found *survey, take func(uint64, []Change) error) (*WatchState, error) {
	if err := w.link(ctx); err != nil {
		return nil, err
	}
	state, signed := *w.state, found.signed
	w.latest, w.rumoured = max(w.latest, signed.Epoch), found.newest
	routing.Raise(&w.client.log.shown, signed.Epoch)
	audit, err := w.auditTo(signed.Epoch)
	if err != nil {
		return nil, err
	}
	wider, err := w.widen(ctx, signed)
	if err != nil {
		return nil, fmt.Errorf("epoch %d: %w", signed.Epoch, err)
	}
	if found = cmp.Or(wider, found); wider != nil || signed.Root != state.Signed.Root && !state.RootsOnly {
		c := comparison{w.client, state.Signed.Header, signed.Header, w.keysOnly}
		pass := func(part []Change) error {
			for i := range part {
				if err := w.client.refuseUnlisted(ctx, part[i].Key, signed.Epoch); err != nil {
					return err
				}
			}
			if err := audit.add(part); err != nil {
				return err
			}
			return take(signed.Epoch, part)
		}
		if found.pages == nil {
			state.pages, err = c.run(ctx, state.pages, pass)
		} else {
			state.pages, err = found.pages, c.surveyed(ctx, found, pass)
		}
		if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", signed.Epoch, err)
		}
	}
	state.Signed = signed
	if err := audit.end(&state, wider != nil); err != nil {
		return nil, fmt.Errorf("epoch %d: %w", signed.Epoch, err)
	}
	return &state, nil
}

func (w *Watcher) moveTo(state *WatchState) *Update {
	w.client.log.give(state.Signed.Epoch)
	key, since := w.client.Key(), w.state.Signed.Epoch
	update := &Update{Since: since, Signed: state.Signed, Lost: !key.Precedes(since, state.Signed.Epoch)}
	update.NetOnly = key.EpochsBetween(since, state.Signed.Epoch) > 0 && !w.KeepsHistoryFrom(since)
	w.state = state
	return update
}
