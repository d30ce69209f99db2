package client

import (
	"bytes"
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
	Prefix    []byte // empty for all keys
	KeysOnly  bool   // changes come with their value's hash alone
	RootsOnly bool   // no keys at all: it only checks that the root log grows
}

// A Change is the new state of one key.
type Change struct {
	verify.Record      // only Key if Deleted; no Value with KeysOnly
	Deleted       bool // it had a record, and has none now
}

// An Update takes a Watcher from one epoch to a later one. It shares memory with
// the Watcher, so the caller must not change it.
type Update struct {
	Since   uint64 // the epoch before, unless those between are gone
	Signed  *verify.SignedRoot
	Changes []Change // all keys that differ between the two, in order
	// Versions has those that came meanwhile under the prefixes of Config.History, by key and then
	// newest first. Unlike Changes, it shows a key that was changed and changed back.
	Versions []KeyVersion
}

// A Watcher is not safe for concurrent use. After an error it is where it was.
type Watcher struct {
	client        *Client
	keysOnly      bool
	state         *WatchState
	linked        bool   // the state's root is known to be in the client's log
	latest        uint64 // the latest epoch when it last asked
	gap           gap
	checksHistory bool
}

// Watch proves the keys and value hashes under a prefix, at the latest epoch or the
// one that when names, and returns a Watcher that follows them from there. It holds
// them in memory. Range gives the records themselves at the same epoch.
func (c *Client) Watch(ctx context.Context, options WatchOptions, when ...ReadOption) (*Watcher, error) {
	state := &WatchState{Prefix: bytes.Clone(options.Prefix), RootsOnly: options.RootsOnly}
	q := verify.Prefix(state.Prefix)
	if err := q.Validate(); err != nil {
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
		q.KeysOnly = true
		for segment, err := range c.Range(ctx, q, AtEpoch(at.Epoch), WithVersions()) {
			if err != nil {
				return nil, err
			}
			state.pages = appendPages(state.pages, &segment.Range)
		}
	}
	routing.Raise(&c.log.shown, at.Epoch)
	return &Watcher{client: c, keysOnly: options.KeysOnly, state: state, linked: true}, nil
}

// ResumeWatch returns a Watcher that goes on from a saved state, however old. Its
// first Next proves that the root log has only grown since.
func (c *Client) ResumeWatch(state *WatchState, keysOnly bool) *Watcher {
	if s, _, err := c.log.checkSigned(state.Signed.Bytes()); err == nil { // Otherwise Next says what is wrong.
		routing.Raise(&c.log.shown, s.Epoch)
	}
	return &Watcher{client: c, keysOnly: keysOnly, state: state}
}

// State returns all that w knows. Later calls of Next leave the result as it is. Save it in
// one transaction with the changes up to it: an older state does not fit a newer copy.
func (w *Watcher) State() *WatchState { return w.state }

// Behind reports whether w knows of a later epoch than its own. If not, Next may have to wait for one.
func (w *Watcher) Behind() bool { return w.latest > w.state.Signed.Epoch }

// Next moves to the next epoch. It passes over only those that the sealers' statement calls gone,
// and fails while no node proves one that should still be kept.
// If none is sealed within a few seconds it returns ErrFutureEpoch, and may be called again.
func (w *Watcher) Next(ctx context.Context) (*Update, error) { return w.NextUpTo(ctx, math.MaxUint64) }

// NextUpTo is Next that never goes past the epoch last. If that is no longer
// provable either, it returns ErrOutsideWindow.
func (w *Watcher) NextUpTo(ctx context.Context, last uint64) (*Update, error) {
	changes := map[uint64][]Change{}
	update, err := w.step(ctx, last, func(epoch uint64, part []Change) error {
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
	if w.checksHistory || len(w.client.kept) == 0 {
		return w.step(ctx, last, take)
	}
	return w.step(ctx, last, func(epoch uint64, part []Change) error {
		return take(epoch, slices.DeleteFunc(part, func(c Change) bool { return w.isOfVersion(&c, w.state.Signed.Epoch, epoch) }))
	})
}

// step is NextInParts with all the versions.
func (w *Watcher) step(ctx context.Context, last uint64, take func(uint64, []Change) error) (*Update, error) {
	next := w.state.Signed.Epoch + 1
	if next > last {
		return nil, fmt.Errorf("the watcher is already at epoch %d, and may not go past %d", next-1, last)
	}
	if len(w.gap.ahead) > 0 {
		return w.takeAhead(take)
	}
	// The latest root may have to wait for its witnesses, so one that is behind does not ask at each step.
	if w.latest < next {
		if err := w.learnLatest(ctx); err != nil {
			return nil, err
		}
	}
	if !w.linked {
		if err := w.client.checkInLog(ctx, w.state.Signed); err != nil {
			return nil, fmt.Errorf("the saved root of epoch %d: %w", next-1, err)
		}
		w.linked = true
	}
	for {
		epoch := w.aim(last)
		state, err := w.stateAt(ctx, epoch, take)
		switch {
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
	latest, err := w.client.Root(ctx, MinEpoch(next))
	if newest := w.client.log.have().N; newest >= next && (errors.Is(err, ErrStale) || errors.Is(err, ErrFutureEpoch)) {
		latest, err = w.client.Root(ctx, AtEpoch(newest))
	}
	if err == nil {
		w.latest = latest.Epoch
	}
	return err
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
			return new(struct{}), c.link(ctx, n, tip, s.Checkpoint, nil)
		},
		Accept: func(context.Context, *remote.Node, *struct{}) error { return nil },
	}.Run(ctx, c.asker)
}

// stateAt proves the watched keys at an epoch, and passes take how they differ from the watcher's.
func (w *Watcher) stateAt(ctx context.Context, epoch uint64, take func(uint64, []Change) error) (*WatchState, error) {
	signed, err := w.client.Root(ctx, AtEpoch(epoch))
	if err != nil {
		return nil, err
	}
	state := *w.state
	audit := audit{older: w.state, epoch: signed.Epoch}
	if w.checksHistory {
		audit.prefixes = w.client.kept
	}
	if signed.Root != state.Signed.Root && !state.RootsOnly {
		var err error
		c := comparison{w.client, state.Signed.Header, signed.Header, w.keysOnly}
		state.pages, err = c.run(ctx, state.pages, func(part []Change) error {
			if err := audit.add(part); err != nil {
				return err
			}
			return take(signed.Epoch, part)
		})
		if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", signed.Epoch, err)
		}
	}
	state.Signed = signed
	if err := audit.end(&state); err != nil {
		return nil, fmt.Errorf("epoch %d: %w", signed.Epoch, err)
	}
	return &state, nil
}

func (w *Watcher) moveTo(state *WatchState) *Update {
	update := &Update{Since: w.state.Signed.Epoch, Signed: state.Signed}
	w.state = state
	return update
}
