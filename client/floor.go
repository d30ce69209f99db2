package client

import (
	"fmt"
	"hash/maphash"
	"sync/atomic"
	"time"
)

// This file defines "the latest epoch". A floor is the oldest epoch that a read of the latest
// may answer from, and only an epoch that the sealers' signatures bear out ever raises one.

// A shardFloor is the floor of each key of a shard. A mirrored shard's holders get an
// epoch at different moments, and with one floor for all its keys, an answer from the
// first would make the reads at all the others wait.
type shardFloor struct {
	all atomic.Uint64
	// byKey is nil unless the shard is mirrored, and newest is the greatest that it has held.
	byKey  atomic.Pointer[keyFloors]
	newest atomic.Uint64
}

// keyFloors are indexed by a hash. Keys that share one only wait more often. All shards
// share them, since a node may claim that every shard is mirrored.
type keyFloors [1 << 15]atomic.Uint64

var keyFloorSeed = maphash.MakeSeed()

func (k *keyFloors) of(key []byte) *atomic.Uint64 {
	return &k[maphash.Bytes(keyFloorSeed, key)%uint64(len(k))]
}

func (f *shardFloor) raise(key []byte, epoch uint64) {
	if byKey := f.byKey.Load(); byKey != nil {
		raise(&f.newest, epoch)
		raise(byKey.of(key), epoch)
	} else {
		raise(&f.all, epoch)
	}
}

// tellKeysApart keeps a floor for each key in byKey, or with nil one for them all.
// It must not overlap raise.
func (f *shardFloor) tellKeysApart(byKey *keyFloors) {
	if f.byKey.Load() != byKey {
		raise(&f.all, f.newest.Load())
		f.byKey.Store(byKey)
	}
}

// of returns the floor of key, or with nil the greatest of any key.
func (f *shardFloor) of(key []byte) uint64 {
	if byKey := f.byKey.Load(); byKey != nil && key != nil {
		return max(byKey.of(key).Load(), f.all.Load())
	}
	return max(f.newest.Load(), f.all.Load())
}

// floorOf returns the floor that this client's reads and writes have given key. Without a
// map it cannot tell one key's from another's.
func (r *router) floorOf(key []byte) uint64 {
	if t := r.current.Load(); t != nil {
		return t.find(key).floor.of(key)
	}
	return r.highest.Load()
}

// floor returns the floor of every key. It is the greatest of three epochs: the last that the
// caller was shown as a whole or gave; the first of the last sealers, since retired ones can sign
// any root for an epoch before; and the last of the longest log, once nodes have had time to hear of it.
func (l *rootLog) floor() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	floor := l.shown.Load()
	if successions := l.key.Successions(); len(successions) > 0 {
		floor = max(floor, successions[len(successions)-1].Epoch)
	}
	behind := uint64(1)
	if now() < l.settledAt {
		behind++
	}
	return max(floor, max(l.tip.Size, behind)-behind)
}

// checkAge returns an error if a root in the log with that date may be older than limit. One that is
// dated far ahead may be of any age, and none is younger than the log has been without growing.
func (l *rootLog) checkAge(date time.Time, limit time.Duration) error {
	l.mu.RLock()
	still := now() - l.grewAt
	l.mu.RUnlock()
	if ahead := time.Until(date); ahead > limit {
		return fmt.Errorf("is dated %v ahead of this machine's clock, so its age is unknown", ahead.Round(time.Second))
	}
	if age := max(time.Since(date), still); age > limit {
		return fmt.Errorf("is %v old", age.Round(time.Second))
	}
	return nil
}
