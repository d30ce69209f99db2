package pages

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file decides where pages start and which slots they take. Replicas must
// agree on every choice, so a change here is a change of the protocol.

// A draft is the new content of the pages [from, to) of a version.
type draft struct {
	from, to int
	slot     uint32
	cachedPage
	crown      *page.Crown // or nil
	multiproof []byte      // its entry in the given multiproof, if any
	tree       int         // its number in the hasher, or with a multiproof in the Sparse
	// hashed says that the digest is that of the new content. The entries are then gone, unless present.
	hashed   bool
	shrunk   bool // it has fewer records than before, or transactions may have left it so
	leaving  int  // its records that transactions would delete
	appended bool // all its new keys come after all its old ones
	claim    int  // the free slots that are set aside for it
}

// newDraft returns page i of v, with only a digest for a cached page.
func newDraft(v *Version, i int) draft {
	slot := v.Dir().Slot(i)
	return draft{from: i, to: i + 1, slot: slot, cachedPage: cachedPage{digest: v.Values().Get(slot)}}
}

// roomyRecords is the most records that a merge or an even split puts in a
// page, so that the next write does not split it again.
func roomyRecords(pageRecords int) int { return max(1, pageRecords*3/4) }

// sparse reports whether d is small enough to be merged, or is about to be. A page that a transaction
// empties may never be written again, so it is left for a neighbour that is emptied later to take in.
func (s *Memory) sparse(d *draft) bool { return int(d.count)-d.leaving <= s.pageRecords/4 }

// arrange merges, splits and hashes the dirty pages. It leaves the changed slots in b.pages, and returns the new directory.
func (b *application) arrange() (*state.Directory, error) {
	v, slots := b.from, b.memory.params.Slots()
	if b.keepsFences {
		for _, d := range b.dirty {
			b.pages = append(b.pages, wire.PageInfo{Slot: d.slot, Digest: d.digest})
		}
		return v.Dir(), nil
	}
	dirty, freed, err := b.mergeSparse(b.dirty)
	if err != nil {
		return nil, err
	}
	dirty, alsoFreed, err := b.relieve(dirty, slots-v.Dir().Len()+len(freed))
	if err != nil {
		return nil, err
	}
	freed = append(freed, alsoFreed...)
	for _, slot := range freed {
		b.pages = append(b.pages, wire.PageInfo{Slot: slot})
		b.cache.put(slot, cachedPage{})
		b.cache.sizes.Note(slot, 0)
	}
	free := freeSlots{dir: v.Dir(), freed: freed, left: slots - v.Dir().Len() + len(freed)}
	for i := range dirty {
		dirty[i].claim = min(dirty[i].claim, free.left)
		free.left -= dirty[i].claim
	}
	b.hasher.Reset()
	for i := range dirty {
		if err := b.cut(&dirty[i], &free); err != nil {
			return nil, err
		}
	}
	b.file()
	if len(b.pages) == len(dirty) {
		return v.Dir(), nil
	}
	b.rearranged = dirty
	return v.Dir().Replace(len(dirty), func(i int) (from, to int) { return dirty[i].from, dirty[i].to }, b.pages[len(freed):]), nil
}

// mergeSparse joins each page that has shrunk to a quarter or less with its left
// neighbour or else its right, for as long as one of the two is empty or the
// result is roomy. The result keeps the lower slot.
func (b *application) mergeSparse(dirty []draft) (merged []draft, freed []uint32, err error) {
	s, v := b.memory, b.from
	merged = dirty[:0]
	// join merges d with page i, which is the last of done or the first of todo if it is dirty.
	join := func(d *draft, i int) (bool, error) {
		var other draft
		done, todo := merged, dirty
		switch {
		case i < 0 || i == v.Dir().Len():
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
		if d.count > 0 && other.count > 0 && int(d.count+other.count) > roomyRecords(s.pageRecords) {
			return false, nil
		}
		left, right := *d, other
		if i < d.from {
			left, right = right, left
		}
		merged, dirty, freed = done, todo, append(freed, max(left.slot, right.slot))
		var err error
		*d, err = b.join(left, right)
		return err == nil, err
	}
	for len(dirty) > 0 {
		d := dirty[0]
		dirty = dirty[1:]
		for joined := d.shrunk; joined && s.sparse(&d); {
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

// A Cutting says into which pages the records of one are put.
type Cutting struct {
	Pieces        int
	count, packed int // packed is zero if the pieces are even
}

// NewCutting cuts an overfull page evenly into roomy ones, or into full ones and a rest if its keys
// were appended, or evenly into as many as there are slots for.
func NewCutting(count, pageRecords, freeSlots int, appended bool) Cutting {
	if count <= pageRecords {
		return Cutting{Pieces: 1, count: count}
	}
	c, each := Cutting{count: count}, roomyRecords(pageRecords)
	if appended {
		each, c.packed = pageRecords, pageRecords
	}
	if c.Pieces = (count + each - 1) / each; c.Pieces > freeSlots+1 {
		c.Pieces, c.packed = freeSlots+1, 0
	}
	return c
}

// Records returns how many go in piece i, which is not the last.
func (c Cutting) Records(i int) int {
	return cmp.Or(c.packed, c.count*(i+1)/c.Pieces-c.count*i/c.Pieces)
}

// cut adds to b.pages those that d becomes, whose digests file may have to give.
func (b *application) cut(d *draft, free *freeSlots) error {
	v := b.from
	free.left += d.claim
	cutting := NewCutting(int(d.count), b.memory.pageRecords, free.left, d.appended)
	pieces := cutting.Pieces
	if d.hashed && pieces == 1 {
		b.pages = append(b.pages, wire.PageInfo{Slot: d.slot, Lo: v.Dir().Fence(d.from), Digest: d.digest})
		return nil
	}
	if err := b.restore(d); err != nil {
		return err
	}
	b.divide(d, pieces, free, func(i int, rest entries) (entries, []byte) {
		var last []byte
		for range cutting.Records(i) {
			last, rest = rest.Key(), rest.Rest()
		}
		return rest, page.Fence(last, rest.Key())
	})
	return nil
}

// divide adds d, which is present, to b.pages as so many pieces. Given the entries from piece i on, end returns those after it, and its upper fence.
func (b *application) divide(d *draft, pieces int, free *freeSlots, end func(i int, from entries) (rest entries, hi []byte)) {
	if len(b.fresh) == 0 {
		b.hasher.Reset()
	}
	rest, lo, slot := d.entries, b.from.Dir().Fence(d.from), d.slot
	for i := range pieces {
		p, hi := d.cachedPage, b.from.Dir().Fence(d.to)
		if p.entries = rest; i < pieces-1 {
			rest, hi = end(i, rest)
			p.entries, hi = p.entries[:len(p.entries)-len(rest)], slices.Clone(hi)
			p.next, p.cutIn = free.take(), b.seq
		}
		if pieces > 1 {
			records, _ := p.entries.Totals()
			p.entries, p.count, p.past = slices.Clone(p.entries), int32(records), d.past.within(lo, hi)
		}
		b.cache.sizes.Note(slot, len(p.entries))
		b.hasher.Add(slot, lo, hi, p.entries)
		b.fresh, b.pages = append(b.fresh, p), append(b.pages, wire.PageInfo{Slot: slot, Lo: lo})
		lo, slot = hi, p.next
	}
	if len(b.fresh) >= gather.GroupPages {
		b.file()
	}
}

// file gives the fresh cached pages their digests, and with them the last pages that lack
// one, and puts them in the cache.
func (b *application) file() {
	if len(b.fresh) == 0 {
		return
	}
	digests := b.hasher.Digests(&b.memory.params, b.from.Shard())
	b.cache.mu.Lock()
	b.hasher.GiveLeaves()
	for i, k := len(b.pages)-1, len(b.fresh)-1; k >= 0; i-- {
		if p := &b.pages[i]; p.Digest.IsZero() {
			p.Digest, b.fresh[k].digest = digests[k], digests[k]
			b.cache.set(p.Slot, &b.fresh[k])
			k--
		}
	}
	b.cache.mu.Unlock()
	clear(b.fresh)
	b.fresh = b.fresh[:0]
}

// freeSlots hands out the slots that no page has, lowest first.
type freeSlots struct {
	dir   *state.Directory
	freed []uint32
	left  int
	used  []bool // made on first use; slots past its end are free
	next  uint32
}

func (f *freeSlots) take() uint32 {
	if f.used == nil {
		f.used = make([]bool, slices.Max(f.dir.Slots())+1)
		for _, slot := range f.dir.Slots() {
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
