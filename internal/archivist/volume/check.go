package volume

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file checks that the rows of the next epoch give its pages' digests. See journal/cheap-archive.md.

const (
	// Pages are hashed together until they have groupBytes of heads, which the processor's cache holds.
	groupBytes = 64 << 10
	// scanPages are read with one iterator, which keeps Pebble from freeing what it has flushed or compacted meanwhile.
	scanPages = 64
	// neighbourPages get their heads together.
	neighbourPages = 16
	// After maxDeletions in a page it is read from the index, which notes where reads can skip deleted rows.
	maxDeletions = longStretch / 2
)

// Check returns those of some ascending pages of l whose rows do not give their digests. older, unless nil, had the same keys last.
func (w *Writer) Check(l, older *List, indexes []int) (wrong []int, err error) {
	c := w.newChecker(l, older)
	defer c.release()
	return c.fromIndex(indexes)
}

// CheckWritten is Check for a caller that knows every row which the epoch has in the shard. Those must ascend, and lie in
// the pages, which are all that are Unlike older's. It reads no row for a page that lies in one of older's whose head is known.
// That head passed its check, so with the new rows it is what the index has. It may keep written until the Commit.
func (w *Writer) CheckWritten(l, older *List, indexes []int, written []wire.Written) (wrong []int, err error) {
	c := w.newChecker(l, older)
	defer c.release()
	unsure := c.fromHeads(indexes, written)
	wrong, err = c.fromIndex(c.withNeighbours(unsure))
	if wrong = slices.DeleteFunc(wrong, func(i int) bool { return !has(unsure, i) }); err == nil && len(wrong) == 0 {
		w.staged.put(l, written)
	}
	return wrong, err
}

func has(ascending []int, i int) bool {
	_, found := slices.BinarySearch(ascending, i)
	return found
}

// A checker hashes some pages of one shard.
type checker struct {
	writer      *Writer
	list, older *List
	failed      []int

	// The pages in the forest have their bytes in heads.
	forest         forest
	pages          []checkedHead
	heads, written head
	reader         headReader

	// source is the page of older that was read last, or -1. The halves of a page that was split both need it.
	source int
	had    pageHead
	buffer []byte
}

// A checkedHead is what a page seems to have.
type checkedHead struct {
	index int
	pageHead
	// before, unless zero, is the digest that its slot had, whose head the edits go on from.
	before scheme.Scalar
}

var checkers spare.List[checker]

func (w *Writer) newChecker(l, older *List) *checker {
	c := checkers.Get()
	c.writer, c.list, c.older, c.source = w, l, older, -1
	return c
}

func (c *checker) release() {
	if c.writer, c.list, c.older, c.had = nil, nil, nil, (pageHead{}); cap(c.heads) <= maxHeadBytes && cap(c.written) <= maxHeadBytes {
		checkers.Put(c)
	}
}

// plant adds a page to the forest. Its crown is that from before some edits, or zero.
func (c *checker) plant(p *checkedHead, edits head) {
	c.forest.plant(c.list.pages[p.index].slot, c.list.Keys(p.index), p.records, &p.crown, edits)
	if c.pages = append(c.pages, *p); len(c.heads) >= groupBytes {
		c.hash()
	}
}

// hash empties the forest, and remembers the heads of the pages that are right.
func (c *checker) hash() {
	c.forest.fell(&c.writer.library.cfg.Params, c.list.Shard, func(k int, digest scheme.Scalar, now *crown) {
		p := &c.pages[k]
		if info := c.list.PageInfo(p.index); digest == info.Digest {
			p.crown = *now
			c.writer.heads.put(c.list.Shard, info, &p.pageHead, p.before)
		} else {
			c.failed = append(c.failed, p.index)
		}
	})
	clear(c.pages)
	c.pages, c.heads = c.pages[:0], c.heads[:0]
}

// finish returns the pages that have failed since the last call, in order.
func (c *checker) finish() (failed []int) {
	c.hash()
	failed, c.failed = c.failed, nil
	slices.Sort(failed)
	return failed
}

// fromHeads returns the pages that it cannot show to be right.
func (c *checker) fromHeads(indexes []int, written []wire.Written) []int {
	c.written = c.written[:0].appendWritten(written)
	left := c.written
	for _, i := range indexes {
		var edits head
		if edits, left = left.below(c.list.Keys(i).Hi); !c.edit(i, edits) {
			c.failed = append(c.failed, i)
		}
	}
	return c.finish()
}

// edit plants the i'th page as some edits make it from one of older's, and reports whether it could.
func (c *checker) edit(i int, edits head) bool {
	keys, slot := c.list.Keys(i), c.list.pages[i].slot
	source, ok := c.older.indexOf(slot)
	if !ok || !bytes.Equal(c.older.pages[source].lo, keys.Lo) {
		source = c.older.Find(keys.Lo)
	}
	was := c.older.Keys(source)
	if !was.Has(keys.Lo) || !bytes.Equal(page.MinBound(was.Hi, keys.Hi), keys.Hi) || !c.read(source) {
		return false
	}
	p := checkedHead{index: i, pageHead: c.had}
	for e := range edits.entries() {
		if e.deleted() {
			p.deletions++
		}
	}
	if p.deletions >= maxDeletions {
		return false
	}
	start := len(c.heads)
	c.heads = c.heads.appendEdited(c.had.edits, edits, true)
	p.edits, start = c.heads[start:], len(c.heads)
	c.heads = c.heads.appendEdited(c.had.records, p.edits, false)
	if p.records = c.heads[start:]; !bytes.Equal(was.Lo, keys.Lo) || !bytes.Equal(was.Hi, keys.Hi) {
		_, p.records = p.records.cut(keys.Lo)
		p.records, _ = p.records.below(keys.Hi)
		p.crown = crown{}
	} else if c.older.Shard == c.list.Shard && c.older.pages[source].slot == slot {
		p.before = c.older.Values.Get(slot)
	}
	c.plant(&p, edits)
	return true
}

// read reports whether a page of older has a head.
func (c *checker) read(source int) bool {
	if source != c.source {
		if c.source = -1; !c.writer.heads.get(c.older.Shard, c.older.PageInfo(source), &c.had, &c.buffer) {
			return false
		}
		c.source = source
	}
	return true
}

// withNeighbours adds to some ascending pages those near them that have never had a head, as after a restart.
// Most of a page's cost is in finding its first row at each level of the index.
func (c *checker) withNeighbours(indexes []int) (all []int) {
	for n, i := range indexes {
		first := i - i%neighbourPages
		if n > 0 && indexes[n-1] >= first {
			continue
		}
		for k := first; k < min(first+neighbourPages, c.list.SlotsUsed()); k++ {
			if has(indexes, k) || c.writer.heads.want(c.list.Shard, c.list.pages[k].slot) {
				all = append(all, k)
			}
		}
	}
	return all
}

// fromIndex returns the pages that are wrong.
func (c *checker) fromIndex(indexes []int) (wrong []int, err error) {
	w := c.writer
	var stretched []int
	for some := range slices.Chunk(indexes, scanPages) {
		if err == nil {
			err = w.use(func(db *pebble.DB) error {
				return w.scan(db, c.list.Keys(some[0]), 0, w.Next(), func(s *scan) error {
					for _, i := range some {
						start := len(c.heads)
						s.within(c.list.Keys(i))
						var whole bool
						if c.heads, whole = c.reader.read(c.heads, s, c.list.Keys(i).Lo, func(_, _ []byte, _ int) ([]byte, bool) { return nil, false }); s.Error() != nil {
							break
						} else if !whole {
							stretched = append(stretched, i)
						} else {
							c.plant(&checkedHead{index: i, pageHead: pageHead{records: c.heads[start:]}}, nil)
						}
					}
					return nil
				})
			})
		}
	}
	for n := 0; n < len(stretched) && err == nil; n++ {
		err = c.checkStretched(stretched[n])
	}
	if wrong = c.finish(); err != nil {
		return nil, err
	}
	return wrong, nil
}

// checkStretched is for a page with long stretches of deleted keys. It gets no head, since each of its digests needs a note of those.
func (c *checker) checkStretched(i int) error {
	var like []scheme.Scalar
	if keys := c.list.Keys(i); c.older != nil {
		for j := c.older.Find(keys.Lo); j < c.older.SlotsUsed() && page.Below(c.older.Keys(j).Lo, keys.Hi); j++ {
			like = append(like, c.older.PageInfo(j).Digest)
		}
	}
	p, found, err := c.writer.checkedPage(c.writer.Next(), c.list, i, like)
	if p == nil {
		c.failed = append(c.failed, i)
		return err
	}
	return c.writer.addRows(func(_ *pebble.DB, b *rowBatch) error {
		return b.Set(emptyKey(c.list.PageInfo(i).Digest), codec.Append(nil, &found), nil)
	})
}
