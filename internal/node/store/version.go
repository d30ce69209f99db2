package store

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A Version is the state of one shard after one batch. It never changes, and
// can be read at once, before and after it is committed, until it is pruned.
type Version struct {
	shard  uint32
	dir    *directory
	values commitment.Vector
	totals
	top *layer
	// A partial version has one reader, and gets its values later.
	partial, bare bool
	reuses        bool // it is the first under a number that has had another shard
}

type totals struct{ records, bytes int64 }

func (t *totals) add(records, bytes int64) {
	t.records += records
	t.bytes += bytes
}

// Shard returns the shard's number.
func (v *Version) Shard() uint32 { return v.shard }

// Seq returns the number of the last batch applied.
func (v *Version) Seq() uint64 { return v.top.seq }

// Partial reports whether v has only what Around found for one key: one page, some digests and no totals.
func (v *Version) Partial() bool { return v.partial }

// Bare reports whether v is a partial version that has no Values yet.
func (v *Version) Bare() bool { return v.bare }

// Range returns the keys that the shard owns. An empty hi means no bound.
func (v *Version) Range() (lo, hi []byte) { return v.dir.fence(0), v.dir.fence(v.dir.len()) }

// Values returns the digest in each slot.
func (v *Version) Values() commitment.Vector { return v.values }

// Records returns how many records the shard has.
func (v *Version) Records() int64 { return v.records }

// Bytes returns the total length of the shard's keys and values. False extracts can make it wrong until the next Load.
func (v *Version) Bytes() int64 { return max(v.bytes, 0) }

// SlotsUsed returns how many pages the shard has.
func (v *Version) SlotsUsed() int { return v.dir.len() }

// FenceBytes returns the total length of the keys at which the shard's pages start.
func (v *Version) FenceBytes() int { return len(v.dir.fences) }

// Slot returns the slot of the page that holds key, which lies in v's range.
func (v *Version) Slot(key []byte) uint32 { return v.dir.slots[v.dir.find(key)] }

// PageOf returns the place in key order of the page that holds key, which lies in v's range.
func (v *Version) PageOf(key []byte) int { return v.dir.find(key) }

// PageInfo describes the shard's i'th page in key order.
func (v *Version) PageInfo(i int) wire.PageInfo {
	slot := v.dir.slots[i]
	return wire.PageInfo{Slot: slot, Lo: v.dir.fence(i), Digest: v.values.Get(slot)}
}

// PageEnd returns the key at which that page ends.
func (v *Version) PageEnd(i int) []byte { return v.dir.fence(i + 1) }

func (v *Version) pageList() []wire.PageInfo {
	list := make([]wire.PageInfo, v.dir.len())
	for i := range list {
		list[i] = v.PageInfo(i)
	}
	return list
}

// Empty returns a shard's first version: one empty page, in slot 0.
func (s *Store) Empty(shard uint32, lo, hi []byte) *Version {
	digest := page.Digest(s.params, shard, 0, &page.Page{Lo: lo, Hi: hi})
	return fromList(shard, 0, hi, []wire.PageInfo{{Lo: lo, Digest: digest}})
}

// fromList returns the version with the given pages, whose rows are on disk.
func fromList(shard uint32, seq uint64, hi []byte, list []wire.PageInfo) *Version {
	dir := &directory{slots: make([]uint32, 0, len(list)), ends: make([]uint32, 0, len(list)+1)}
	for _, p := range list {
		dir.add(p.Slot, p.Lo)
	}
	dir.addFence(hi)
	return &Version{shard: shard, dir: dir, values: withPages(commitment.Vector{}, list), top: &layer{shard: shard, seq: seq}}
}

var slotChanges spare.List[[]commitment.Change]

func withPages(values commitment.Vector, pages []wire.PageInfo) commitment.Vector {
	room := slotChanges.Get()
	defer slotChanges.Put(room)
	changes := slices.Grow((*room)[:0], len(pages))[:len(pages)]
	for i := range pages {
		changes[i] = commitment.Change{Slot: pages[i].Slot, Value: pages[i].Digest}
	}
	*room = changes
	return values.With(changes)
}

// A layer is one batch's link in a chain of versions. The chain of a split's upper
// half leads into its parent's.
type layer struct {
	shard uint32
	seq   uint64
	// unsaved is nil once the shard's rows up to this batch are on disk, which frees
	// them and all the layers below.
	unsaved atomic.Pointer[delta]
}

// A delta is what one batch changed.
type delta struct {
	seq     uint64
	below   *layer
	changes []rows.Change // in key order
	// garbageBytes is the size of the records that they replace.
	garbageBytes int64
	merges       bool
}

func newLayer(shard uint32, d *delta) *layer {
	l := &layer{shard: shard, seq: d.seq}
	l.unsaved.Store(d)
	return l
}

// unsaved returns, oldest first, the batches of v that are not on disk, and the
// layer on disk that they build on.
func (v *Version) unsaved() (base *layer, deltas []*delta) {
	base = v.top
	for d := base.unsaved.Load(); d != nil; d = base.unsaved.Load() {
		deltas, base = append(deltas, d), d.below
	}
	slices.Reverse(deltas)
	return base, deltas
}

// errorf returns an error that names v.
func (v *Version) errorf(format string, args ...any) error {
	return fmt.Errorf("store: shard %d at batch %d: %w", v.shard, v.Seq(), fmt.Errorf(format, args...))
}

// from returns the changes to key and all later keys.
func from(changes []rows.Change, key []byte) []rows.Change {
	return changes[sort.Search(len(changes), func(i int) bool { return bytes.Compare(changes[i].Key, key) >= 0 }):]
}

// within returns the changes to keys in [lo, hi).
func within(changes []rows.Change, lo, hi []byte) []rows.Change {
	changes = from(changes, lo)
	if len(hi) == 0 {
		return changes
	}
	return changes[:len(changes)-len(from(changes, hi))]
}
