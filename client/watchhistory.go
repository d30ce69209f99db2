package client

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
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
	q := verify.Prefix(w.state.Prefix)
	meets := func(p kept.Prefix) bool { return p.Meets(q.Start, q.End) }
	if _, among := kept.KeyOf(q.Start); among || w.state.RootsOnly || !slices.ContainsFunc(w.client.kept, meets) {
		return fmt.Errorf(`%w: the config's "history" lists no prefix of the watched keys`, ErrNoHistory)
	}
	w.checksHistory = true
	return checkHeld(w.client.kept, w.state)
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

var noValueHash = sha256.Sum256(nil)

// parseVersion returns a version's stamp, and whether a replica could have made it by an epoch.
func parseVersion(p *kept.Prefix, key []byte, valueHash [32]byte, epoch uint64) (kept.Stamp, bool) {
	_, s, ok := kept.Parse(key)
	return s, ok && (s.Era < p.Era || s.Era == p.Era && p.From < s.Epoch && s.Epoch <= epoch) &&
		(!s.Deleted || valueHash == noValueHash)
}

// checkHeld tests what one epoch alone can show.
func checkHeld(prefixes kept.Prefixes, s *WatchState) error {
	var key []byte       // whose records are being passed
	var awaited keyState // what its next version must say, if that is its first
	first := false
	for i := range s.pages {
		for _, r := range s.pages[i].records {
			p := keptAt(prefixes, r.Key, s.Signed.Epoch)
			if p == nil {
				continue
			}
			of, isVersion := kept.KeyOf(r.Key)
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

func (s *WatchState) stateOf(key []byte) keyState {
	records := s.pages[sort.Search(len(s.pages), func(i int) bool { return page.Below(key, s.pages[i].hi) })].records
	if i, found := slices.BinarySearchFunc(records, key, func(r page.Record, key []byte) int { return bytes.Compare(r.Key, key) }); found {
		return records[i].ValueHash
	}
	return keyState{}
}

// takeVersions moves the versions out of the Changes of an update that leads to the newer state.
func (w *Watcher) takeVersions(u *Update, newer *WatchState) error {
	prefixes, epoch := w.client.kept, u.Signed.Epoch
	if len(prefixes) == 0 {
		return nil
	}
	rest := u.Changes
	for u.Changes = u.Changes[:0]; len(rest) > 0; {
		p := keptAt(prefixes, rest[0].Key, epoch)
		if p == nil {
			u.Changes, rest = append(u.Changes, rest[0]), rest[1:]
			continue
		}
		key, isVersion := kept.KeyOf(rest[0].Key)
		var own *Change
		if !isVersion {
			u.Changes, rest = append(u.Changes, rest[0]), rest[1:]
			own = &u.Changes[len(u.Changes)-1]
		}
		n, start := 0, kept.Start(key)
		for n < len(rest) && bytes.HasPrefix(rest[n].Key, start) {
			n++
		}
		if w.checksHistory && u.Since >= p.From {
			if err := checkVersions(p, u, key, w.state.stateOf(key), own, rest[:n]); err != nil {
				return err
			}
		}
		for _, c := range slices.Backward(rest[:n]) {
			if _, version, err := verify.VersionOf(&c.Record); err == nil && !c.Deleted {
				u.Versions = append(u.Versions, KeyVersion{key, version, c.ValueHash})
			}
		}
		rest = rest[n:]
	}
	begins := func(p kept.Prefix) bool { return u.Since < p.From && p.From <= epoch }
	if w.checksHistory && slices.ContainsFunc(prefixes, begins) {
		return checkHeld(prefixes, newer)
	}
	return nil
}

// checkVersions requires that the changed versions of a key are new, and lead from its old state to its own change, if any.
func checkVersions(p *kept.Prefix, u *Update, key []byte, state keyState, own *Change, versions []Change) error {
	want, after := state, u.Since
	if own != nil {
		want = own.ValueHash
	}
	for _, c := range slices.Backward(versions) {
		stamp, ok := parseVersion(p, c.Key, c.ValueHash, u.Signed.Epoch)
		switch {
		case c.Deleted:
			return badHistory(key, "has lost its version of epoch %d", stamp.Epoch)
		case !ok || stamp.Era != p.Era || stamp.Epoch <= after:
			return badHistory(key, "has a version of epoch %d that was altered or misdated", stamp.Epoch)
		case stateOf(stamp, c.ValueHash) == state:
			return badHistory(key, "has a version of epoch %d, and did not change then", stamp.Epoch)
		}
		state, after = stateOf(stamp, c.ValueHash), stamp.Epoch
	}
	if state != want {
		return badHistory(key, "is not as its newest version says")
	}
	return nil
}
