package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// Page returns the page of v that holds key, and its slot.
func (s *Store) Page(v *Version, key []byte) (slot uint32, p *page.Page, err error) {
	return s.pageOf(v, key, nil)
}

// PageTree is Page, and also returns the page's tree. Every page is hashed and
// compared with its slot on its way out, so the tree costs only a copy.
func (s *Store) PageTree(v *Version, key []byte) (slot uint32, p *page.Page, tree page.Tree, err error) {
	slot, p, err = s.pageOf(v, key, &tree)
	return slot, p, tree, err
}

func (s *Store) pageOf(v *Version, key []byte, tree *page.Tree) (slot uint32, p *page.Page, err error) {
	i, err := v.find(key)
	if err != nil {
		return 0, nil, err
	}
	p, err = s.pageAt(v, i, tree)
	return v.dir.slots[i], p, err
}

// PageAt returns the i'th page of v in key order.
func (s *Store) PageAt(v *Version, i int) (*page.Page, error) { return s.pageAt(v, i, nil) }

func (s *Store) pageAt(v *Version, i int, keep *page.Tree) (*page.Page, error) {
	b, h := s.shelf.binder(v.shard), newHasher()
	defer h.release()
	b.noteRead(v.Seq())
	var queue *readerQueue
	if keep != nil { // Only proofs need the tree. Repairs and splits are few, and must not be refused.
		queue = &s.readers
	}
	e, err := s.entriesOf(b, h, v, i, queue, entries.dropLeaves)
	if err != nil {
		return nil, err
	}
	if keep != nil {
		*keep = slices.Clone(h.forest.Tree(0))
	}
	return &page.Page{Lo: v.dir.fence(i), Hi: v.dir.fence(i + 1), Records: e.records(h.forest.Cells())}, nil
}

// An Excerpt is what a proof about one key needs of a page.
type Excerpt struct {
	Slot  uint32
	Index int // of Cell in its page
	Cell  page.Cell
	Tree  page.Tree
}

// Excerpt is a cheaper PageTree for one key. The key's cell is hashed, and from it
// the path to the slot's digest, but the other cells only if memory lacks their leaves.
func (s *Store) Excerpt(v *Version, key []byte) (x Excerpt, err error) {
	i, err := v.find(key)
	if err != nil {
		return x, err
	}
	b, h := s.shelf.binder(v.shard), newHasher()
	defer h.release()
	b.noteRead(v.Seq())
	e, err := s.entriesOf(b, h, v, i, &s.readers, func(e entries) {
		_, _, from := e.locate(key)
		from.dropLeaf()
	})
	if err != nil {
		return x, err
	}
	x = Excerpt{Slot: v.dir.slots[i], Cell: page.Cell{Lo: v.dir.fence(i), Hi: v.dir.fence(i + 1)}, Tree: slices.Clone(h.forest.Tree(0))}
	if len(e) == 0 {
		return x, nil
	}
	var previous entries
	x.Index, previous, e = e.locate(key)
	x.Cell.Record = page.Record{Key: slices.Clone(e.key()), ValueHash: *e.hash()}
	if previous != nil {
		x.Cell.Lo = page.Fence(previous.key(), x.Cell.Key)
	}
	if next := e.rest(); len(next) > 0 {
		x.Cell.Hi = slices.Clone(page.Fence(x.Cell.Key, next.key()))
	}
	return x, nil
}

// find returns the place in key order of the page that holds key.
func (v *Version) find(key []byte) (int, error) {
	if lo, hi := v.Range(); !page.Within(key, lo, hi) {
		return 0, v.errorf("the key is outside the shard's range")
	}
	return v.dir.find(key), nil
}

// entriesOf returns page i of v in h.spare, checked against its slot, and leaves
// its tree in h.forest. Of a page from memory, distrust drops the leaves of the
// cells that the caller will rely on, so that they are checked too. Reading the
// disk takes a turn in queue, unless that is nil.
func (s *Store) entriesOf(b *binder, h *hasher, v *Version, i int, queue *readerQueue, distrust func(entries)) (entries, error) {
	slot, ok := v.dir.slots[i], false
	if h.spare, ok = b.recall(h.spare[:0], slot, stamp(v.Seq())); ok {
		if distrust(h.spare); h.matches(&s.params, v, i, h.spare) {
			return h.spare, nil
		}
	}
	if queue != nil {
		if !queue.enter() {
			return nil, v.errorf("%w", ErrBusy)
		}
		defer queue.leave()
	}
	s.pageReads.Add(1)
	err := s.readPages(h, v, i, i+1, false, func(_ *scanner, _ int, e entries) bool {
		h.spare = append(h.spare[:0], e...)
		return true
	})
	if err == nil && !s.superseded(v, slot) {
		b.offer(slot, newSheet(v.values.Get(slot), h.spare, v.Seq()))
	}
	return h.spare, err
}

// superseded reports whether a later committed version has another page in the
// slot. Caching such pages would push out the ones that writes need.
func (s *Store) superseded(v *Version, slot uint32) (yes bool) {
	s.withHistory(v.shard, func(h *history) {
		yes = h.newest != nil && h.newest.Seq() > v.Seq() && h.newest.values.Get(slot) != v.values.Get(slot)
	})
	return yes
}

// readPages reads the pages [from, to) of v from disk, checks each against its
// slot, and lends it to yield until that returns false.
func (s *Store) readPages(h *hasher, v *Version, from, to int, checkValues bool, yield func(sc *scanner, i int, e entries) bool) error {
	baseSeq, deltas := v.unsaved()
	err := s.scan(v.dir.fence(from), v.dir.fence(to), baseSeq, func(sc *scanner) error {
		sc.checkValues = checkValues
		for i := from; i < to; i++ {
			slot, lo, hi := v.dir.slots[i], v.dir.fence(i), v.dir.fence(i+1)
			withUnsaved := func(e entries) entries {
				for _, d := range deltas {
					if changes := within(d.changes, lo, hi); len(changes) > 0 {
						e = entries(nil).addChanged(e, changes, stamp(d.seq))
					}
				}
				return e
			}
			if to == from+1 && !checkValues {
				sc.whole = func(e entries) bool { return h.matches(&s.params, v, i, withUnsaved(slices.Clone(e))) }
			}
			e, err := sc.next(hi)
			if err != nil {
				return err
			}
			if e = withUnsaved(e); !h.matches(&s.params, v, i, e) {
				return fmt.Errorf("%w: the page in slot %d does not match its digest", ErrDamaged, slot)
			}
			if !yield(sc, i, e) {
				break
			}
		}
		return nil
	})
	return s.explain(v, baseSeq, err)
}

// Dump lends record the keys and values of a committed version, from page from on,
// and calls endPage after each page, until that returns false. It is far cheaper
// than EachValue, and checks nothing: it is for a repair, whose other end does.
func (s *Store) Dump(v *Version, from int, record func(key, value []byte), endPage func() bool) error {
	baseSeq, deltas := v.unsaved()
	if len(deltas) > 0 {
		return v.errorf("%w", ErrNotKept)
	}
	_, hi := v.Range()
	err := s.scan(v.dir.fence(from), hi, baseSeq, func(sc *scanner) error {
		sc.lend = record
		for i := from; i < v.dir.len(); i++ {
			if _, err := sc.next(v.dir.fence(i + 1)); err != nil || !endPage() {
				return err
			}
		}
		return nil
	})
	return s.explain(v, baseSeq, err)
}

// explain completes an error from reading v's rows. Rows that are missing
// because their version was pruned are no damage.
func (s *Store) explain(v *Version, baseSeq uint64, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, ErrDamaged) && !s.keeps(v, baseSeq) {
		err = ErrNotKept
	}
	return v.errorf("%w", err)
}

// Scrub checks what the disk holds of v, values included, from the page that
// holds the key start until it has read about budgetBytes. It returns the key to
// go on from, or nil at the end of the shard. An empty start is the beginning.
func (s *Store) Scrub(v *Version, start []byte, budgetBytes int) (next []byte, err error) {
	first := v.dir.find(start)
	if head, ok := s.head(v.shard); ok && first == 0 {
		// A restart will need the page list too.
		if _, _, err := s.readVersion(v.shard, head.seq); errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	h := newHasher()
	defer h.release()
	err = s.readPages(h, v, first, v.dir.len(), true, func(sc *scanner, i int, _ entries) bool {
		if sc.readBytes >= budgetBytes && i+1 < v.dir.len() {
			next = slices.Clone(v.dir.fence(i + 1))
		}
		return next == nil
	})
	return next, err
}
