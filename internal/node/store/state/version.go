// Package state describes a shard after a batch: its list of pages, their digests, and the changes that are not on disk
// yet. It is what the store's two halves hand each other. Package pages makes versions, and package versions stores them.
//
// Nothing here waits for the disk or takes a lock.
package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A Version is the state of one shard after one batch. It never changes, and
// can be read at once, before and after it is committed, until it is pruned.
type Version struct {
	shard  uint32
	dir    *Directory
	values commitment.Vector
	totals Totals
	top    *Layer
	// A partial version has one reader, and gets its values later.
	partial, bare bool
	reuses        bool // it is the first under a number that has had another shard
}

// Totals count some records, and the length of their keys and values.
type Totals struct{ Records, Bytes int64 }

// Add counts more records, or fewer.
func (t *Totals) Add(records, bytes int64) {
	t.Records += records
	t.Bytes += bytes
}

// New returns the version that a layer's batch has made.
func New(top *Layer, dir *Directory, values commitment.Vector, totals Totals) *Version {
	return &Version{shard: top.Shard, dir: dir, values: values, totals: totals, top: top}
}

// NewBare returns a partial version of the one page in dir. Its digests follow with Fill.
func NewBare(shard uint32, seq uint64, dir *Directory) *Version {
	assert.That(dir.Len() == 1, "a partial version has one page")
	return &Version{shard: shard, dir: dir, top: &Layer{Shard: shard, Seq: seq}, partial: true, bare: true}
}

// Fill gives a bare version its digests. Only its one reader may call it.
func (v *Version) Fill(values commitment.Vector) {
	assert.That(v.partial, "only a partial version gets its digests late")
	v.values, v.bare = values, false
}

// WithTotals returns a copy of v that has been counted anew.
func (v *Version) WithTotals(totals Totals) *Version {
	counted := *v
	counted.totals = totals
	return &counted
}

// Repage gives v other pages for the same records. Nobody but its maker may have v yet.
func (v *Version) Repage(dir *Directory, values commitment.Vector) { v.dir, v.values = dir, values }

// Dir returns the shard's pages in key order.
func (v *Version) Dir() *Directory { return v.dir }

// Top returns the layer of v's last batch.
func (v *Version) Top() *Layer { return v.top }

// Totals returns Records and Bytes as they were counted.
func (v *Version) Totals() Totals { return v.totals }

// Reuses reports whether v is from Reusing.
func (v *Version) Reuses() bool { return v.reuses }

// Shard returns the shard's number.
func (v *Version) Shard() uint32 { return v.shard }

// Seq returns the number of the last batch applied.
func (v *Version) Seq() uint64 { return v.top.Seq }

// Partial reports whether v has only what Around found for one key: one page, some digests and no totals.
func (v *Version) Partial() bool { return v.partial }

// Bare reports whether v is a partial version that has no Values yet.
func (v *Version) Bare() bool { return v.bare }

// Range returns the keys that the shard owns. An empty hi means no bound.
func (v *Version) Range() (lo, hi []byte) { return v.dir.Fence(0), v.dir.Fence(v.dir.Len()) }

// Values returns the digest in each slot.
func (v *Version) Values() commitment.Vector { return v.values }

// Records returns how many records the shard has.
func (v *Version) Records() int64 { return v.totals.Records }

// Bytes returns the total length of the shard's keys and values. False multiproofs can make it wrong until the next Load.
func (v *Version) Bytes() int64 { return max(v.totals.Bytes, 0) }

// SlotsUsed returns how many pages the shard has.
func (v *Version) SlotsUsed() int { return v.dir.Len() }

// FenceBytes returns the total length of the keys at which the shard's pages start.
func (v *Version) FenceBytes() int { return len(v.dir.fences) }

// Slot returns the slot of the page that holds key, which lies in v's range.
func (v *Version) Slot(key []byte) uint32 { return v.dir.slots[v.dir.Find(key)] }

// PageOf returns the place in key order of the page that holds key, which lies in v's range.
func (v *Version) PageOf(key []byte) int { return v.dir.Find(key) }

// PageInfo describes the shard's i'th page in key order.
func (v *Version) PageInfo(i int) wire.PageInfo {
	slot := v.dir.slots[i]
	return wire.PageInfo{Slot: slot, Lo: v.dir.Fence(i), Digest: v.values.Get(slot)}
}

// PageEnd returns the key at which that page ends.
func (v *Version) PageEnd(i int) []byte { return v.dir.Fence(i + 1) }

// PageList describes all the pages, in key order.
func (v *Version) PageList() []wire.PageInfo {
	list := make([]wire.PageInfo, v.dir.Len())
	for i := range list {
		list[i] = v.PageInfo(i)
	}
	return list
}

// FromList returns the version of a layer that has the given pages, the last of which ends at hi.
func FromList(top *Layer, hi []byte, list []wire.PageInfo, totals Totals) *Version {
	return New(top, NewDirectory(list, hi), WithPages(commitment.Vector{}, list), totals)
}

var slotChanges spare.List[[]commitment.Change]

// WithPages returns values with the digests of some pages in their slots.
func WithPages(values commitment.Vector, pages []wire.PageInfo) commitment.Vector {
	room := slotChanges.Get()
	defer slotChanges.Put(room)
	changes := slices.Grow((*room)[:0], len(pages))[:len(pages)]
	for i := range pages {
		changes[i] = commitment.Change{Slot: pages[i].Slot, Value: pages[i].Digest}
	}
	*room = changes
	return values.With(changes)
}

// Errorf returns an error that names v.
func (v *Version) Errorf(format string, args ...any) error {
	return fmt.Errorf("store: shard %d at batch %d: %w", v.shard, v.Seq(), fmt.Errorf(format, args...))
}

// SameRange reports whether two versions own the same keys.
func SameRange(a, b *Version) bool {
	lo, hi := a.Range()
	otherLo, otherHi := b.Range()
	return bytes.Equal(lo, otherLo) && bytes.Equal(hi, otherHi)
}

// Reusing returns the upper half from Split as it is under a number that starts at firstSeq (M6).
func (v *Version) Reusing(firstSeq uint64) *Version {
	if firstSeq == 0 {
		return v
	}
	half := *v
	half.top, half.reuses = NewLayer(v.shard, &Delta{Seq: max(v.Seq(), firstSeq), Below: v.top.unsaved.Load().Below}), true
	return &half
}

// Find returns the place in key order of the page that holds key.
func (v *Version) Find(key []byte) (int, error) {
	if lo, hi := v.Range(); !page.Within(key, lo, hi) {
		return 0, v.Errorf("the key is outside the shard's range")
	}
	return v.dir.Find(key), nil
}

// StoredBytes returns about how much room v takes in a store that has no other version.
func (v *Version) StoredBytes() int64 { return v.Bytes() + v.totals.Records*rows.EntryBytes }

// EditsSince returns the entries of v's page list that differ from older's, with a zero digest for a freed slot.
func (v *Version) EditsSince(older *Version) (edits []wire.PageInfo) {
	var changed []bool
	for slot, digest := range older.values.Diff(v.values) {
		if digest.IsZero() {
			edits = append(edits, wire.PageInfo{Slot: slot})
		} else {
			changed = append(append(changed, make([]bool, int(slot)-len(changed))...), true)
		}
	}
	for i, slot := range v.dir.slots {
		if int(slot) < len(changed) && changed[slot] {
			edits = append(edits, v.PageInfo(i))
		}
	}
	return edits
}
