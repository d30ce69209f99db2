package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// Remembers reports whether At will probably need no disk.
func (s *Store) Remembers(shard uint32, seq uint64) (kept bool) {
	s.viewHistory(shard, func(h *history) { kept = len(h.kept) > 0 && h.kept[0].seq <= seq && h.hasStep(seq) })
	return kept || s.inMemory(shard, seq) != nil
}

// HasSpare reports whether memory could cache values of so many bytes, and still be far from full.
func (s *Store) HasSpare(sizeBytes int64) bool {
	return s.cache.bytes()+sizeBytes <= s.cache.limitBytes.Load()/2
}

// Page returns the page of v that holds key, and its slot.
func (s *Store) Page(v *Version, key []byte) (slot uint32, p *page.Page, err error) {
	slot, p, _, err = s.PageTree(new(PageRoom), v, key)
	return slot, p, err
}

// PageTree is Page, and also returns the page's tree. Every page is hashed and
// compared with its slot on its way out, so the tree costs only a copy.
func (s *Store) PageTree(room *PageRoom, v *Version, key []byte) (slot uint32, p *page.Page, tree page.Tree, err error) {
	i, err := v.find(key)
	if err != nil {
		return 0, nil, nil, err
	}
	if p, err = s.pageAt(room, v, i, &tree); err != nil {
		p, tree, err = s.pageAside(err, v, i)
	}
	return v.dir.slots[i], p, tree, err
}

// A PageRoom is the memory of some pages and their trees. Its zero value is empty.
type PageRoom struct {
	records []page.Record
	keys    []byte
	trees   page.Tree
}

// Reset lets the next pages overwrite those that r has. It lets go of unusually much memory.
func (r *PageRoom) Reset() {
	const usualRecords, usualKeyBytes = 1 << 10, 64 << 10
	if cap(r.records) > usualRecords || cap(r.keys) > usualKeyBytes {
		*r = PageRoom{}
	}
	r.records, r.keys, r.trees = r.records[:0], r.keys[:0], r.trees[:0]
}

// carve returns room for count elements after those of a buffer, which it replaces if need be.
func carve[S ~[]E, E any](buffer *S, count int) S {
	if len(*buffer)+count > cap(*buffer) {
		*buffer = make(S, 0, count+cap(*buffer))
	}
	at := len(*buffer)
	*buffer = (*buffer)[:at+count]
	return (*buffer)[at : at : at+count]
}

// PageAt returns the i'th page of v in key order.
func (s *Store) PageAt(v *Version, i int) (*page.Page, error) {
	return s.pageAt(new(PageRoom), v, i, nil)
}

// pageAt hashes every cell, since its caller may serve any.
func (s *Store) pageAt(room *PageRoom, v *Version, i int, keep *page.Tree) (*page.Page, error) {
	b, h := s.cache.shard(v.shard), newHasher()
	defer h.release()
	if b.noteRead(); !s.recall(b, h, v, i, entries.DropLeaves) {
		g := s.newGatherer(v)
		defer g.Release()
		g.want(i, rows.Heads)
		if err := g.Run(); err != nil {
			return nil, g.explain(err)
		}
		if err := g.readPage(h, i, g.Stretches(0), entries.DropLeaves); err != nil {
			return nil, err
		}
	}
	if keep != nil {
		*keep = append(carve(&room.trees, len(h.Forest.Tree(0))), h.Forest.Tree(0)...)
	}
	count := h.Forest.Cells()
	records := h.spare.AppendRecords(carve(&room.records, count), carve(&room.keys, max(0, len(h.spare)-count*rows.EntryBytes)))
	return &page.Page{Lo: v.dir.fence(i), Hi: v.dir.fence(i + 1), Records: records}, nil
}

// find returns the place in key order of the page that holds key.
func (v *Version) find(key []byte) (int, error) {
	if lo, hi := v.Range(); !page.Within(key, lo, hi) {
		return 0, v.errorf("the key is outside the shard's range")
	}
	return v.dir.find(key), nil
}

// recall puts page i of v in h.spare if memory has it, checked against its slot, and
// leaves its tree in h.Forest. distrust drops the leaves of the cells that the caller
// will rely on, so that they are checked too.
func (s *Store) recall(b *shardCache, h *hasher, v *Version, i int, distrust func(entries)) (ok bool) {
	if h.spare, ok = b.recall(h.spare[:0], v.dir.slots[i], v.Seq()); !ok {
		return false
	}
	distrust(h.spare)
	return h.matches(&s.params, v, i, h.spare)
}

// readPage is recall for a page that memory lacked, given its Rows. It offers the page to the cache.
func (g *gatherer) readPage(h *hasher, i int, items []rows.Item, distrust func(entries)) error {
	s, v := g.store, g.version
	s.pageReads.Add(1)
	h.spare = g.page(h.spare[:0], h, i, items)
	distrust(h.spare)
	if err := h.check(&s.params, v, i, h.spare); err != nil {
		return g.explain(err)
	}
	if b, slot := s.cache.shard(v.shard), v.dir.slots[i]; !s.superseded(v, slot) && b.admits(slot, len(h.spare)) {
		b.offer(slot, newCachedPage(v.values.Get(slot), h.spare, v.Seq()))
	}
	return nil
}

func findItem(items []rows.Item, key []byte) (int, bool) {
	return slices.BinarySearchFunc(items, key, func(item rows.Item, key []byte) int { return bytes.Compare(item.Row.Key(), key) })
}

// superseded reports whether a later committed version has another page in the
// slot. Caching such pages would push out the ones that writes need.
func (s *Store) superseded(v *Version, slot uint32) (yes bool) {
	s.viewHistory(v.shard, func(h *history) {
		yes = h.newest != nil && h.newest.Seq() > v.Seq() && h.newest.values.Get(slot) != v.values.Get(slot)
	})
	return yes
}

// Dump lends record the keys and values of a version's pages [from, to), and
// calls endPage after each page, until that returns false. It is far cheaper than
// EachValue, and checks nothing: it is for a repair, whose other end does.
func (s *Store) Dump(v *Version, from, to int, record func(key, value []byte), endPage func() bool) error {
	g := s.newGatherer(v)
	defer g.Release()
	change, endPage := g.withUnsaved(from, 0, func(c Change) {
		if !c.Deleted {
			record(c.Key, c.Value)
		}
	}, endPage)
	return g.explain(g.eachRecord(from, to, g.Rows, func(row rows.Row, value []byte) { change(Change{Key: row.Key(), Value: value}) }, endPage))
}

// eachRecord lends record the rows that found takes from the disk of the pages [from, to), with
// their values, and calls endPage after each page, until that returns false.
func (g *gatherer) eachRecord(from, to int, found func(number int) []rows.Item, record func(row rows.Row, value []byte), endPage func() bool) error {
	return g.eachRow(from, to, groupPages, func(i int) int64 {
		_, sizeBytes := g.want(i, rows.Values)
		return sizeBytes
	}, found, record, endPage)
}

// eachRow is eachRecord for the rows that want asks for, of up to so many pages at once.
func (g *gatherer) eachRow(from, to, pages int, want func(i int) (sizeBytes int64), found func(number int) []rows.Item,
	record func(row rows.Row, value []byte), endPage func() bool,
) error {
	var items []rows.Item
	var ends []int
	for more := true; more && from < to; g.Reset() {
		count := 0
		for sizeBytes := int64(0); from < to && count < pages && sizeBytes < groupBytes; from, count = from+1, count+1 {
			sizeBytes += want(from)
		}
		if err := g.Run(); err != nil {
			return err
		}
		// The values of all these pages that lie in the log are read together.
		items, ends = items[:0], ends[:0]
		for k := range count {
			items = append(items, found(k)...)
			ends = append(ends, len(items))
		}
		left := ends
		reach := func(item int) bool {
			for ; more && len(left) > 0 && left[0] <= item; left = left[1:] {
				more = endPage()
			}
			return more
		}
		err := g.EachValue(items, func(i int, value []byte) bool {
			if reach(i) {
				record(items[i].Row, value)
			}
			return more
		})
		if err != nil {
			return err
		}
		reach(len(items))
	}
	return nil
}

// Scrub checks what the disk holds of v, values included, from the page that
// holds the key start until it has read about budgetBytes. It returns the key to
// go on from, or nil at the end of the shard. An empty start is the beginning.
func (s *Store) Scrub(v *Version, start []byte, budgetBytes int) (next []byte, err error) {
	first := v.dir.find(start)
	if first == 0 {
		if err := s.checkHead(v.shard); err != nil {
			return nil, err
		}
	}
	g := s.newGatherer(v)
	defer g.Release()
	err = g.scrub(first, v.dir.len(), func(i int, e entries) error {
		_, sizeBytes := e.Totals()
		if budgetBytes -= len(e) + int(sizeBytes); budgetBytes > 0 || i+1 == v.dir.len() {
			return nil
		}
		next = slices.Clone(v.dir.fence(i + 1))
		return errEnough
	})
	return next, err
}

// Reopen goes before a pass of Scrub, which then finds files that were deleted or replaced while open.
func (s *Store) Reopen() {
	s.dir.Reopen()
	s.scratch.Reopen()
}

// checkHead returns ErrDamaged if the disk does not give the page list that a restart would need.
func (s *Store) checkHead(shard uint32) error {
	if head, ok := s.head(shard); ok {
		if _, _, err := s.readVersion(shard, head.seq); errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

// scrub checks the pages [from, to) with their values, and passes each to yield until that returns an error.
func (g *gatherer) scrub(from, to int, yield func(i int, e entries) error) error {
	h := newHasher()
	defer h.release()
	return g.eachPage(h, from, to, rows.Values, true, func(i int, e entries, items []rows.Item) error {
		if sound, err := g.soundItems(items); err != nil {
			return err
		} else if len(sound) < len(items) {
			return errBadValue
		}
		return yield(i, e)
	})
}

// soundItems returns the items whose values match their hashes, in the same memory.
func (g *gatherer) soundItems(items []rows.Item) ([]rows.Item, error) {
	sound := items[:0]
	err := g.EachValue(items, func(i int, value []byte) bool {
		if holds(value, items[i].Row.Hash()) {
			sound = append(sound, items[i])
		}
		return true
	})
	return sound, err
}
