package client

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file tells a watcher's versions from its other changes, and audits them (H6).

// ErrBadHistory means that signed roots show versions which do not match their keys' changes, so two
// replicas of one shard have lied together. It wraps ErrBadProof. Keep the watcher's state as evidence.
var ErrBadHistory = fmt.Errorf("%w: a history was tampered with", ErrBadProof)

// A KeyVersion is a version that an Update has brought. It has no Value with KeysOnly.
type KeyVersion struct {
	Key []byte
	Version
	ValueHash [32]byte
}

// CheckHistory has every later Next require that each change under a kept prefix brings exactly one version, and that no
// other appears, changes or goes. It first requires that each key which w holds is as its newest version says.
func (w *Watcher) CheckHistory() error {
	hasHistory := func(span verify.Span) bool {
		_, among := kept.KeyOf(span.Start)
		return !among && slices.ContainsFunc(w.client.kept, func(p kept.Prefix) bool { return p.Meets(span.Start, span.End) })
	}
	if !slices.ContainsFunc(spansOf(w.state.pages), hasHistory) {
		return fmt.Errorf(`%w: the config's "history" lists no prefix of the watched keys`, ErrNoHistory)
	}
	w.checksHistory = true
	return checkHeld(w.client.kept, w.state)
}

// KeepsHistoryFrom reports whether every watched key has had its history kept since an epoch, so that
// its versions show all its changes from then on, whatever epochs w passes over.
func (w *Watcher) KeepsHistoryFrom(epoch uint64) bool {
	for _, span := range spansOf(w.state.pages) {
		for at := span.Start; page.Below(at, span.End); {
			p := keptAt(w.client.kept, at, epoch)
			if p == nil || w.client.Key().IsLost(p.From) {
				return false
			}
			at = page.PrefixEnd([]byte(p.Prefix)) // Text has no byte 0xff, so that is a bound.
		}
	}
	return true
}

// A keyState is the hash of a key's value, or zero if it has none.
type keyState [32]byte

func stateOf(stamp kept.Stamp, valueHash [32]byte) keyState {
	if stamp.Deleted {
		return keyState{}
	}
	return valueHash
}

func badHistory(key []byte, format string, args ...any) error {
	return fmt.Errorf("%w: key %.80q %s", ErrBadHistory, key, fmt.Sprintf(format, args...))
}

// keptAt returns the prefix under which a record's key has versions at an epoch, or nil.
func keptAt(prefixes kept.Prefixes, key []byte, epoch uint64) *kept.Prefix {
	if p := prefixes.Of(key); p != nil && p.From <= epoch {
		return p
	}
	return nil
}

// parseVersion returns a version's stamp, and whether a replica could have made it by an epoch.
func parseVersion(p *kept.Prefix, key []byte, valueHash [32]byte, epoch uint64) (kept.Stamp, bool) {
	_, s, ok := kept.Parse(key)
	return s, ok && (s.Era < p.Era || s.Era == p.Era && p.From < s.Epoch && s.Epoch <= epoch) &&
		(!s.Deleted || valueHash == emptyValueHash)
}

// checkHeld tests what one epoch alone can show.
func checkHeld(prefixes kept.Prefixes, s *WatchState) error {
	var key []byte       // whose records are being passed
	var awaited keyState // what its next version must say, if that is its first
	first := false
	for i := range s.pages {
		for _, r := range s.pages[i].records {
			p := keptAt(prefixes, r.Key, s.Signed.Epoch)
			of, isVersion := kept.KeyOf(r.Key)
			if p == nil || !isVersion && !s.follows(kept.Start(of)) { // The next step takes in that key's versions.
				continue
			}
			if !bytes.Equal(of, key) {
				if first {
					return badHistory(key, "has no version")
				}
				key, awaited, first = of, keyState{}, true
			}
			if !isVersion {
				awaited = r.ValueHash
			} else if stamp, ok := parseVersion(p, r.Key, r.ValueHash, s.Signed.Epoch); !ok {
				return badHistory(key, "has a version that is malformed or misdated")
			} else if first && stateOf(stamp, r.ValueHash) != awaited {
				return badHistory(key, "is not as its newest version says")
			} else {
				first = false
			}
		}
	}
	if first {
		return badHistory(key, "has no version")
	}
	return nil
}

// pagesFrom returns the pages that end after key.
func (s *WatchState) pagesFrom(key []byte) []watchedPage {
	return s.pages[sort.Search(len(s.pages), func(i int) bool { return page.Below(key, s.pages[i].hi) }):]
}

// follows reports whether key is among the watched ones.
func (s *WatchState) follows(key []byte) bool {
	pages := s.pagesFrom(key)
	return len(pages) > 0 && bytes.Compare(pages[0].lo, key) <= 0
}

func (s *WatchState) stateOf(key []byte) keyState {
	records := s.pagesFrom(key)[0].records
	if i, found := findRecord(records, key); found {
		return records[i].ValueHash
	}
	return keyState{}
}

// An audit tests the changes of one step as they come, in which a key is followed by its versions, newest first.
type audit struct {
	prefixes kept.Prefixes
	older    *WatchState
	epoch    uint64 // that the step leads to
	// isLost is set if the older state is lost. Its keys then go back without a version, so only the outcome can be tested.
	isLost func(epoch uint64) bool

	key []byte // whose changes are being passed, or nil
	// The key became state in the epoch since. Until it has had a version, that is NoEpoch and state its newest.
	state keyState
	since uint64
}

// auditTo returns the audit of a step, which tests nothing unless CheckHistory has been called.
func (w *Watcher) auditTo(epoch uint64) (*audit, error) {
	a, key := &audit{older: w.state, epoch: epoch}, w.client.Key()
	if !w.checksHistory {
		return a, nil
	}
	for _, p := range w.client.kept {
		isWatched := func(page watchedPage) bool { return p.Meets(page.lo, page.hi) }
		if p.From <= epoch && !key.Precedes(p.From, epoch) && slices.ContainsFunc(w.state.pages, isWatched) {
			return nil, fmt.Errorf("the history of %q: %w", p.Prefix, errLost(p.From))
		}
	}
	if a.prefixes = w.client.kept; !key.Precedes(w.state.Signed.Epoch, epoch) {
		a.isLost = func(of uint64) bool { return !key.Precedes(of, epoch) }
	}
	return a, nil
}

func (a *audit) add(changes []Change) error {
	for i := range changes {
		c := &changes[i]
		p := keptAt(a.prefixes, c.Key, a.older.Signed.Epoch)
		if p == nil {
			continue
		}
		key, isVersion := kept.KeyOf(c.Key)
		if a.isLost != nil {
			if isVersion && !a.mayChangeInLoss(p, c) {
				return badHistory(key, "has a version from before the hand-over that was removed, altered or added")
			}
			continue
		}
		if !bytes.Equal(key, a.key) {
			if err := a.endKey(); err != nil {
				return err
			}
			a.key, a.state, a.since = bytes.Clone(key), a.older.stateOf(key), wire.NoEpoch
		}
		if !isVersion {
			a.state = c.ValueHash
		} else if err := a.addVersion(p, c); err != nil {
			return err
		}
	}
	return nil
}

// mayChangeInLoss reports whether a version goes because it is lost, or comes because it is new.
func (a *audit) mayChangeInLoss(p *kept.Prefix, c *Change) bool {
	_, stamp, ok := kept.Parse(c.Key)
	return ok && stamp.Era == p.Era && a.isLost(stamp.Epoch) == c.Deleted && (c.Deleted || stamp.Epoch > a.older.Signed.Epoch)
}

func (a *audit) addVersion(p *kept.Prefix, c *Change) error {
	stamp, ok := parseVersion(p, c.Key, c.ValueHash, a.epoch)
	state := stateOf(stamp, c.ValueHash)
	switch {
	case c.Deleted:
		return badHistory(a.key, "has lost its version of epoch %d", stamp.Epoch)
	case !ok || stamp.Era != p.Era || stamp.Epoch <= a.older.Signed.Epoch || stamp.Epoch >= a.since:
		return badHistory(a.key, "has a version of epoch %d that was altered or misdated", stamp.Epoch)
	}
	err := a.follows(state)
	a.state, a.since = state, stamp.Epoch
	return err
}

// follows tests the key's versions so far against the state that came before them.
func (a *audit) follows(before keyState) error {
	switch {
	case a.since == wire.NoEpoch && before != a.state:
		return badHistory(a.key, "is not as its newest version says")
	case a.since != wire.NoEpoch && before == a.state:
		return badHistory(a.key, "has a version of epoch %d, and did not change then", a.since)
	}
	return nil
}

func (a *audit) endKey() error {
	if a.key == nil {
		return nil
	}
	return a.follows(a.older.stateOf(a.key))
}

// end follows the step's last change. With widened, the step has taken in versions that the older state lacked.
func (a *audit) end(newer *WatchState, widened bool) error {
	begins := func(p kept.Prefix) bool { return a.older.Signed.Epoch < p.From && p.From <= a.epoch }
	if err := a.endKey(); err != nil || a.isLost == nil && !widened && !slices.ContainsFunc(a.prefixes, begins) {
		return err
	}
	return checkHeld(a.prefixes, newer)
}

// VersionIn returns the version that a change in a step to an epoch stands for, if it is one. NextInParts
// passes those on among the other changes once CheckHistory has been called, and otherwise leaves them out.
func (w *Watcher) VersionIn(c *Change, epoch uint64) (KeyVersion, bool) {
	if c.Deleted || !w.isVersion(c.Key, epoch) {
		return KeyVersion{}, false
	}
	key, version, err := verify.VersionOf(&c.Record)
	return KeyVersion{key, version, c.ValueHash}, err == nil
}

// isOfVersion reports whether a change between two epochs is to a version. A deleted
// record was one of the first, at which its prefix may not have been kept yet.
func (w *Watcher) isOfVersion(c *Change, since, epoch uint64) bool {
	if c.Deleted {
		epoch = since
	}
	return w.isVersion(c.Key, epoch)
}

func (w *Watcher) isVersion(key []byte, epoch uint64) bool {
	return keptAt(w.client.kept, key, epoch) != nil && bytes.IndexByte(key, 0) >= 0
}

// VersionsBy returns how many of the Records of w's state were versions at an epoch, which is not after its own.
func (w *Watcher) VersionsBy(epoch uint64) (n int) {
	for i := 0; i < len(w.state.pages) && len(w.client.kept) > 0; i++ {
		for _, r := range w.state.pages[i].records {
			if p := keptAt(w.client.kept, r.Key, epoch); p == nil {
				continue
			} else if _, ok := parseVersion(p, r.Key, r.ValueHash, epoch); ok {
				n++
			}
		}
	}
	return n
}
