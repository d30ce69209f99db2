package store

import (
	"slices"

	"github.com/shardroot/shardroot/internal/page"
	"github.com/shardroot/shardroot/internal/scheme"
	"github.com/shardroot/shardroot/internal/wire"
)

// This file decides where pages start and which slots they take. Replicas must
// agree on every choice, so a change here is a change of the protocol.

// A draft is the new content of the pages [from, to) of a version.
type draft struct {
	from, to int
	slot     uint32
	entries  entries
	count    int
	shrunk   bool // it has fewer records than before
	appended bool // all its new keys come after all its old ones
	claim    int  // the free slots that are set aside for it
}

func newDraft(v *Version, i int, e entries) draft {
	return draft{from: i, to: i + 1, slot: v.dir.slots[i], entries: e, count: int(e.totals().records)}
}

// roomyRecords is the most records that a merge or an even split puts in a
// page, so that the next write does not split it again.
func (s *Store) roomyRecords() int { return max(1, s.pageRecords*3/4) }

// arrange returns v with the dirty pages merged, split and hashed, and completes
// d with the slots that changed.
func (s *Store) arrange(v *Version, dirty []draft, records int64, d *delta) (*Version, error) {
	dirty, freed, err := s.mergeSparse(v, dirty)
	if err != nil {
		return nil, err
	}
	dirty, alsoFreed, err := s.relieve(v, dirty, records, s.params.Slots()-v.dir.len()+len(freed))
	if err != nil {
		return nil, err
	}
	freed = append(freed, alsoFreed...)
	d.pages = make([]wire.PageInfo, 0, len(freed)+len(dirty)+len(dirty)/4)
	d.retired = make([]scheme.Scalar, 0, len(freed)+len(dirty))
	for _, slot := range freed {
		d.pages = append(d.pages, wire.PageInfo{Slot: slot})
		d.retired = append(d.retired, v.values.Get(slot))
	}
	free := freeSlots{dir: v.dir, freed: freed, left: s.params.Slots() - v.dir.len() + len(freed)}
	for i := range dirty {
		dirty[i].claim = min(dirty[i].claim, free.left)
		free.left -= dirty[i].claim
	}
	fresh := freshPages{store: s, shard: v.shard}
	for i := range dirty {
		d.retired = append(d.retired, v.values.Get(dirty[i].slot))
		d.pages = s.cut(d.pages, v, &dirty[i], &free, &fresh)
	}
	fresh.cache()
	next := &Version{shard: v.shard, dir: v.dir, values: withPages(v.values, d.pages), top: newLayer(d)}
	if len(d.pages) != len(dirty) {
		next.dir = v.dir.replace(dirty, d.pages[len(freed):])
	}
	return next, nil
}

// mergeSparse joins each page that has shrunk to a quarter or less with its left
// neighbour or else its right, for as long as one of the two is empty or the
// result is roomy. The result keeps the lower slot.
func (s *Store) mergeSparse(v *Version, dirty []draft) (merged []draft, freed []uint32, err error) {
	merged = dirty[:0]
	// join merges d with page i, which is the last of done or the first of todo if it is dirty.
	join := func(d *draft, i int) (bool, error) {
		var other draft
		done, todo := merged, dirty
		switch {
		case i < 0 || i == v.dir.len():
			return false, nil
		case len(done) > 0 && done[len(done)-1].to == i+1:
			other, done = done[len(done)-1], done[:len(done)-1]
		case len(todo) > 0 && todo[0].from == i:
			other, todo = todo[0], todo[1:]
		default:
			var err error
			if other, err = s.loadDraft(v, i); err != nil {
				return false, err
			}
		}
		if d.count > 0 && other.count > 0 && d.count+other.count > s.roomyRecords() {
			return false, nil
		}
		left, right := *d, other
		if i < d.from {
			left, right = right, left
		}
		merged, dirty, freed = done, todo, append(freed, max(left.slot, right.slot))
		*d = joinDrafts(left, right)
		return true, nil
	}
	for len(dirty) > 0 {
		d := dirty[0]
		dirty = dirty[1:]
		for joined := d.shrunk; joined && d.count <= s.pageRecords/4; {
			if joined, err = join(&d, d.from-1); err == nil && !joined {
				joined, err = join(&d, d.to)
			}
			if err != nil {
				return nil, nil, err
			}
		}
		merged = append(merged, d)
	}
	return merged, freed, nil
}

// cut appends to pages those that d becomes. An overfull draft
// is cut evenly into roomy pages, or into full ones and a rest if its keys were
// appended, or evenly into as many as there are slots for.
func (s *Store) cut(pages []wire.PageInfo, v *Version, d *draft, free *freeSlots, fresh *freshPages) []wire.PageInfo {
	pieces, packed := 1, false
	free.left += d.claim
	if d.count > s.pageRecords {
		each := s.roomyRecords()
		if packed = d.appended; packed {
			each = s.pageRecords
		}
		if pieces = (d.count + each - 1) / each; pieces > free.left+1 {
			pieces, packed = free.left+1, false
		}
	}
	rest, lo, slot := d.entries, v.dir.fence(d.from), d.slot
	for i := range pieces {
		e, hi := rest, v.dir.fence(d.to)
		if i < pieces-1 {
			n := d.count*(i+1)/pieces - d.count*i/pieces
			if packed {
				n = s.pageRecords
			}
			var last []byte
			for range n {
				last, rest = rest.key(), rest.rest()
			}
			e, hi = e[:len(e)-len(rest)], page.Fence(last, rest.key())
		}
		if pieces > 1 {
			e = slices.Clone(e) // or the cache would hold more than it counts
		}
		if i > 0 {
			slot = free.take()
		}
		pages = append(pages, fresh.add(slot, lo, hi, e))
		lo = hi
	}
	return pages
}

// freshPages hashes a shard's new pages, and caches them in groups.
type freshPages struct {
	store   *Store
	shard   uint32
	n       int
	digests [groupPages]scheme.Scalar
	entries [groupPages]entries
}

func (f *freshPages) add(slot uint32, lo, hi []byte, e entries) wire.PageInfo {
	digest := f.store.digest(f.shard, slot, lo, hi, e)
	f.digests[f.n], f.entries[f.n] = digest, e
	if f.n++; f.n == groupPages {
		f.cache()
	}
	return wire.PageInfo{Slot: slot, Lo: lo, Digest: digest}
}

// cache must be called after the last add.
func (f *freshPages) cache() {
	f.store.pages.Warm(f.digests[:f.n])
	for k := range f.n {
		f.store.pages.Put(f.digests[k], f.entries[k])
	}
	f.n = 0
}

// replace returns d with pages in place of those that the drafts cover.
func (d *directory) replace(drafts []draft, pages []wire.PageInfo) *directory {
	most, fenceBytes := d.len()+len(pages)-len(drafts), len(d.fences)
	for _, p := range pages {
		fenceBytes += len(p.Lo)
	}
	next := &directory{make([]uint32, 0, most), make([]uint32, 0, most+1), make([]byte, 0, fenceBytes)}
	copied := 0
	for _, draft := range drafts {
		next.addRun(d, copied, draft.from)
		for hi := d.fence(draft.to); len(pages) > 0 && page.Below(pages[0].Lo, hi); pages = pages[1:] {
			next.add(pages[0].Slot, pages[0].Lo)
		}
		copied = draft.to
	}
	next.addRun(d, copied, d.len())
	next.addFence(d.fence(d.len()))
	return next
}

// freeSlots hands out the slots that no page has, lowest first.
type freeSlots struct {
	dir   *directory
	freed []uint32
	left  int
	used  []bool // made on first use; slots past its end are free
	next  uint32
}

func (f *freeSlots) take() uint32 {
	if f.used == nil {
		f.used = make([]bool, slices.Max(f.dir.slots)+1)
		for _, slot := range f.dir.slots {
			f.used[slot] = true
		}
		for _, slot := range f.freed {
			f.used[slot] = false
		}
	}
	for int(f.next) < len(f.used) && f.used[f.next] {
		f.next++
	}
	f.left--
	f.next++
	return f.next - 1
}
