package store

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file decides where pages start and which slots they take. Replicas must
// agree on every choice, so a change here is a change of the protocol.

// A draft is the new content of the pages [from, to) of a version.
type draft struct {
	from, to int
	slot     uint32
	sheet
	shrunk   bool // it has fewer records than before
	appended bool // all its new keys come after all its old ones
	claim    int  // the free slots that are set aside for it
}

// newDraft returns page i of v, with only a digest for a sheet.
func newDraft(v *Version, i int) draft {
	slot := v.dir.slots[i]
	return draft{from: i, to: i + 1, slot: slot, sheet: sheet{digest: v.values.Get(slot)}}
}

// roomyRecords is the most records that a merge or an even split puts in a
// page, so that the next write does not split it again.
func (s *Store) roomyRecords() int { return max(1, s.pageRecords*3/4) }

// arrange returns the version with the dirty pages merged, split and hashed, and
// completes d with the slots that changed.
func (b *batch) arrange(d *delta) (*Version, error) {
	v, slots := b.from, b.store.params.Slots()
	dirty, freed, err := b.mergeSparse(b.dirty)
	if err != nil {
		return nil, err
	}
	dirty, alsoFreed, err := b.relieve(dirty, slots-v.dir.len()+len(freed))
	if err != nil {
		return nil, err
	}
	freed = append(freed, alsoFreed...)
	d.pages = make([]wire.PageInfo, 0, len(freed)+len(dirty)+len(dirty)/4+1)
	for _, slot := range freed {
		d.pages = append(d.pages, wire.PageInfo{Slot: slot})
		b.binder.put(slot, sheet{})
	}
	free := freeSlots{dir: v.dir, freed: freed, left: slots - v.dir.len() + len(freed)}
	for i := range dirty {
		dirty[i].claim = min(dirty[i].claim, free.left)
		free.left -= dirty[i].claim
	}
	b.hasher.reset()
	for i := range dirty {
		if d.pages = b.cut(d.pages, &dirty[i], &free); len(b.fresh) >= groupPages || i == len(dirty)-1 {
			b.file(d.pages[len(d.pages)-len(b.fresh):])
		}
	}
	next := &Version{shard: v.shard, dir: v.dir, values: withPages(v.values, d.pages), top: newLayer(d)}
	if len(d.pages) != len(dirty) {
		next.dir = v.dir.replace(dirty, d.pages[len(freed):])
	}
	return next, nil
}

// mergeSparse joins each page that has shrunk to a quarter or less with its left
// neighbour or else its right, for as long as one of the two is empty or the
// result is roomy. The result keeps the lower slot.
func (b *batch) mergeSparse(dirty []draft) (merged []draft, freed []uint32, err error) {
	s, v := b.store, b.from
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
			if other, err = b.loadDraft(i); err != nil {
				return false, err
			}
		}
		if d.count > 0 && other.count > 0 && int(d.count+other.count) > s.roomyRecords() {
			return false, nil
		}
		left, right := *d, other
		if i < d.from {
			left, right = right, left
		}
		merged, dirty, freed = done, todo, append(freed, max(left.slot, right.slot))
		*d = b.join(left, right)
		return true, nil
	}
	for len(dirty) > 0 {
		d := dirty[0]
		dirty = dirty[1:]
		for joined := d.shrunk; joined && int(d.count) <= s.pageRecords/4; {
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

// cut appends to pages those that d becomes, without their digests. An overfull
// draft is cut evenly into roomy pages, or into full ones and a rest if its keys
// were appended, or evenly into as many as there are slots for.
func (b *batch) cut(pages []wire.PageInfo, d *draft, free *freeSlots) []wire.PageInfo {
	s, v := b.store, b.from
	count, pieces, packed := int(d.count), 1, false
	free.left += d.claim
	if count > s.pageRecords {
		each := s.roomyRecords()
		if packed = d.appended; packed {
			each = s.pageRecords
		}
		if pieces = (count + each - 1) / each; pieces > free.left+1 {
			pieces, packed = free.left+1, false
		}
	}
	rest, lo, slot := d.entries, v.dir.fence(d.from), d.slot
	for i := range pieces {
		p, hi := d.sheet, v.dir.fence(d.to)
		if i < pieces-1 {
			n := count*(i+1)/pieces - count*i/pieces
			if packed {
				n = s.pageRecords
			}
			var last []byte
			for p.entries = rest; n > 0; n-- {
				last, rest = rest.key(), rest.rest()
			}
			p.entries, hi = p.entries[:len(p.entries)-len(rest)], slices.Clone(page.Fence(last, rest.key()))
			p.next, p.cutIn = free.take(), b.seq
		} else {
			p.entries = rest
		}
		if pieces > 1 {
			p.entries, p.count, p.past = slices.Clone(p.entries), int32(p.entries.totals().records), d.past.within(lo, hi)
		}
		b.hasher.add(slot, lo, hi, p.entries)
		b.fresh, pages = append(b.fresh, p), append(pages, wire.PageInfo{Slot: slot, Lo: lo})
		lo, slot = hi, p.next
	}
	return pages
}

// file gives the fresh sheets and their pages their digests, and puts them in the binder.
func (b *batch) file(pages []wire.PageInfo) {
	digests := b.hasher.digests(&b.store.params, b.from.shard)
	b.binder.mu.Lock()
	b.hasher.giveLeaves()
	for i := range pages {
		pages[i].Digest, b.fresh[i].digest = digests[i], digests[i]
		b.binder.set(pages[i].Slot, &b.fresh[i])
	}
	b.binder.mu.Unlock()
	b.hasher.reset()
	clear(b.fresh)
	b.fresh = b.fresh[:0]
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
