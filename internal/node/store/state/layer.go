package state

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// A Layer is one batch's link in a chain of versions. The chain of a split's upper
// half leads into its parent's.
type Layer struct {
	Shard uint32
	Seq   uint64
	// unsaved is nil once the shard's rows up to this batch are on disk, which frees
	// them and all the layers below.
	unsaved atomic.Pointer[Delta]
}

// A Delta is what one batch changed.
type Delta struct {
	Seq     uint64
	Below   *Layer
	Changes []rows.Change // in key order
	// GarbageBytes is the size of the records that they replace.
	GarbageBytes int64
	// Merges says that the batch took over the next shard's keys.
	Merges bool
}

// NewLayer returns the layer of a batch that is not on disk yet.
func NewLayer(shard uint32, d *Delta) *Layer {
	l := &Layer{Shard: shard, Seq: d.Seq}
	l.unsaved.Store(d)
	return l
}

// SavedLayer returns the layer of a batch whose rows are on disk.
func SavedLayer(shard uint32, seq uint64) *Layer { return &Layer{Shard: shard, Seq: seq} }

// Delta returns what the layer's batch changed, or nil once that is on disk.
func (l *Layer) Delta() *Delta { return l.unsaved.Load() }

// Saved frees the deltas of l and of its shard's layers below. A reader that finds a layer
// cleared looks on disk, so their rows must be there already.
func (l *Layer) Saved() {
	for shard := l.Shard; l.Shard == shard; {
		d := l.unsaved.Swap(nil)
		if d == nil {
			break
		}
		l = d.Below
	}
}

// Inherits reports whether the chain of unsaved layers leads into another shard's.
func (l *Layer) Inherits() bool {
	for d := l.unsaved.Load(); d != nil; d = d.Below.unsaved.Load() {
		if d.Below.Shard != l.Shard {
			return true
		}
	}
	return false
}

// Unsaved returns, oldest first, the batches of v that are not on disk, and the
// layer on disk that they build on.
func (v *Version) Unsaved() (base *Layer, deltas []*Delta) {
	base = v.top
	for d := base.unsaved.Load(); d != nil; d = base.unsaved.Load() {
		deltas, base = append(deltas, d), d.Below
	}
	slices.Reverse(deltas)
	return base, deltas
}

// ChangesFrom returns the changes to key and all later keys.
func ChangesFrom(changes []rows.Change, key []byte) []rows.Change {
	return changes[sort.Search(len(changes), func(i int) bool { return bytes.Compare(changes[i].Key, key) >= 0 }):]
}

// ChangesWithin returns the changes to keys in [lo, hi).
func ChangesWithin(changes []rows.Change, lo, hi []byte) []rows.Change {
	changes = ChangesFrom(changes, lo)
	if len(hi) == 0 {
		return changes
	}
	return changes[:len(changes)-len(ChangesFrom(changes, hi))]
}

// Meets reports whether a key's state meets a condition.
func Meets(state *rows.Change, condition wire.Condition, valueHash *wire.Hash) bool {
	switch condition {
	case wire.IfAbsent:
		return state.Deleted
	case wire.IfValueHash:
		return !state.Deleted && state.ValueHash == *valueHash
	}
	return true
}
