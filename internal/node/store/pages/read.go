package pages

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// HasSpare reports whether memory could cache values of so many bytes, and still be far from full.
func (s *Memory) HasSpare(sizeBytes int64) bool {
	return s.cache.Bytes()+sizeBytes <= s.cache.LimitBytes.Load()/2
}

// Page returns the page of v that holds key, and its slot.
func (s *Memory) Page(v *Version, key []byte) (slot uint32, p *page.Page, err error) {
	slot, p, _, err = s.PageTree(new(PageRoom), v, key)
	return slot, p, err
}

// PageTree is Page, and also returns the page's tree. Every page is hashed and
// compared with its slot on its way out, so the tree costs only a copy.
func (s *Memory) PageTree(room *PageRoom, v *Version, key []byte) (slot uint32, p *page.Page, tree page.Tree, err error) {
	i, err := v.Find(key)
	if err != nil {
		return 0, nil, nil, err
	}
	if p, err = s.pageAt(room, v, i, &tree); err != nil {
		p, tree, err = s.pageAside(err, v, i)
	}
	return v.Dir().Slot(i), p, tree, err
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
func (s *Memory) PageAt(v *Version, i int) (*page.Page, error) {
	return s.pageAt(new(PageRoom), v, i, nil)
}

// pageAt hashes every cell, since its caller may serve any.
func (s *Memory) pageAt(room *PageRoom, v *Version, i int, keep *page.Tree) (*page.Page, error) {
	b, h := s.cache.shard(v.Shard()), gather.NewHasher()
	defer h.Release()
	if b.noteRead(); !s.recall(b, h, v, i, entries.DropLeaves) {
		g := s.source.Gather(v)
		defer g.Release()
		g.WantPage(i, rows.Heads)
		if err := g.Run(); err != nil {
			return nil, g.Explain(err)
		}
		if err := s.readPage(&g, h, i, g.Stretches(0), entries.DropLeaves); err != nil {
			return nil, err
		}
	}
	if keep != nil {
		*keep = append(carve(&room.trees, len(h.Forest.Tree(0))), h.Forest.Tree(0)...)
	}
	count := h.Forest.Cells()
	records := h.Spare.AppendRecords(carve(&room.records, count), carve(&room.keys, max(0, len(h.Spare)-count*rows.EntryBytes)))
	return &page.Page{Lo: v.Dir().Fence(i), Hi: v.Dir().Fence(i + 1), Records: records}, nil
}

// recall puts page i of v in h.spare if memory has it, checked against its slot, and
// leaves its tree in h.Forest. distrust drops the leaves of the cells that the caller
// will rely on, so that they are checked too.
func (s *Memory) recall(b *ShardCache, h *gather.Hasher, v *Version, i int, distrust func(entries)) (ok bool) {
	if h.Spare, ok = b.recall(h.Spare[:0], v.Dir().Slot(i), v.Seq()); !ok {
		return false
	}
	distrust(h.Spare)
	return h.Matches(&s.params, v, i, h.Spare)
}

// readPage is recall for a page that memory lacked, given its Rows. It offers the page to the cache.
func (s *Memory) readPage(g *gather.Gatherer, h *gather.Hasher, i int, items []rows.Item, distrust func(entries)) error {
	v := g.Of
	s.pageReads.Add(1)
	h.Spare = g.Page(h.Spare[:0], i, items)
	distrust(h.Spare)
	if err := h.Check(&s.params, v, i, h.Spare); err != nil {
		return g.Explain(err)
	}
	if b, slot := s.cache.shard(v.Shard()), v.Dir().Slot(i); !s.superseded(v, slot) && b.admits(slot, len(h.Spare)) {
		b.offer(slot, newCachedPage(v.Values().Get(slot), h.Spare, v.Seq()))
	}
	return nil
}

// superseded reports whether a later committed version has another page in the
// slot. Caching such pages would push out the ones that writes need.
func (s *Memory) superseded(v *Version, slot uint32) bool {
	newest := s.disk.Newest(v.Shard())
	return newest != nil && newest.Seq() > v.Seq() && newest.Values().Get(slot) != v.Values().Get(slot)
}
