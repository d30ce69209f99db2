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
	// After maxDeletions in a page it is read from the index, which notes where reads can skip deleted rows.
	maxDeletions = longStretch / 2
)

// Check returns those of some pages of l whose rows do not give their digests. older, unless nil, had the same keys last.
func (w *Writer) Check(l, older *List, indexes []int) (wrong []int, err error) {
	var h head
	for _, i := range indexes {
		var like []scheme.Scalar
		if keys := l.Keys(i); older != nil {
			for j := older.Find(keys.Lo); j < older.SlotsUsed() && page.Below(older.Keys(j).Lo, keys.Hi); j++ {
				like = append(like, older.PageInfo(j).Digest)
			}
		}
		p, found, err := w.checkedPage(w.Next(), l, i, like)
		switch {
		case err != nil:
		case p == nil:
			wrong = append(wrong, i)
		case len(found) > 0: // It gets no head, since each of its digests needs this note.
			err = w.addRows(func(_ *pebble.DB, b *rowBatch) error {
				return b.Set(emptyKey(l.PageInfo(i).Digest), codec.Append(nil, &found), nil)
			})
		default:
			h = h[:0]
			for k := range p.Records {
				h = h.with(p.Records[k].Key, &p.Records[k].ValueHash, false)
			}
			w.heads.put(l, i, h, lineage{})
		}
		if err != nil {
			return nil, err
		}
	}
	return wrong, nil
}

// CheckWritten is Check for a caller that knows every row which the epoch has in the shard. Those must ascend, and lie in
// the pages, which are all that are Unlike older's. It reads no row for a page that lies in one of older's whose head is known.
// That head passed its check, so with the new rows it is what the index has. It may keep written until the Commit.
func (w *Writer) CheckWritten(l, older *List, indexes []int, written []wire.Written) (wrong []int, err error) {
	c := checkers.Get()
	c.Writer, c.list, c.older, c.from, c.forest, c.written = w, l, older, -1, page.NewForest(), c.written[:0].appendWritten(written)
	left := c.written
	for _, i := range indexes {
		var edits head
		edits, left = left.below(l.Keys(i).Hi)
		if c.add(i, edits); len(c.heads) >= groupBytes {
			c.hash()
		}
	}
	c.hash()
	unsure := c.unsure
	c.forest.Release()
	c.Writer, c.list, c.older, c.forest, c.unsure, c.fromEdits = nil, nil, nil, nil, nil, nil
	checkers.Put(c)
	slices.Sort(unsure)
	if wrong, err = w.Check(l, older, unsure); err == nil && len(wrong) == 0 {
		w.staged.put(l, written)
	}
	return wrong, err
}

var checkers spare.List[checker]

// A checker hashes one shard's pages from their heads.
type checker struct {
	*Writer
	list, older *List
	written     head
	unsure      []int // the pages that are left to the index

	// from is the page of older that was read last, or -1. The halves of a page that was split both need it.
	from                int
	fromHead, fromEdits head
	fromDeletions       int

	// The pages in the forest have their bytes in heads.
	forest *page.Forest
	pages  []plantedPage
	heads  head
}

type plantedPage struct {
	index int
	head  head
	lineage
}

// add plants the i'th page, which has had some edits.
func (c *checker) add(i int, edits head) {
	keys, slot := c.list.Keys(i), c.list.pages[i].slot
	from, had := c.older.indexOf(slot)
	if !had || !bytes.Equal(c.older.pages[from].lo, keys.Lo) {
		from = c.older.Find(keys.Lo)
	}
	was := c.older.Keys(from)
	if !was.Has(keys.Lo) || !bytes.Equal(page.MinBound(was.Hi, keys.Hi), keys.Hi) || !c.read(from) {
		c.unsure = append(c.unsure, i)
		return
	}
	p := plantedPage{index: i, lineage: lineage{deletions: c.fromDeletions}}
	for e := range edits.entries() {
		if e.deleted() {
			p.deletions++
		}
	}
	if p.deletions >= maxDeletions {
		c.unsure = append(c.unsure, i)
		return
	}
	start := len(c.heads)
	c.heads = c.heads.appendEdited(c.fromEdits, edits, true)
	edits, start = c.heads[start:], len(c.heads)
	c.heads = c.heads.appendEdited(c.fromHead, edits, false)
	if p.head = c.heads[start:]; !bytes.Equal(was.Lo, keys.Lo) || !bytes.Equal(was.Hi, keys.Hi) {
		_, p.head = p.head.cut(keys.Lo)
		p.head, _ = p.head.below(keys.Hi)
	} else if c.older.Shard == c.list.Shard && c.older.pages[from].slot == slot {
		p.before, p.edits = c.older.Values.Get(slot), edits
	}
	p.head.plant(c.forest, keys)
	c.forest.EndPage(slot)
	c.pages = append(c.pages, p)
}

// read reports whether a page of older has a head.
func (c *checker) read(from int) bool {
	if from != c.from {
		h, l, ok := c.Writer.heads.get(c.older, from, c.fromHead)
		if c.from = -1; !ok {
			return false
		}
		c.from, c.fromHead, c.fromEdits, c.fromDeletions = from, h, l.edits, l.deletions
	}
	return true
}

// hash empties the forest, and remembers the heads of the pages that are right.
func (c *checker) hash() {
	if len(c.pages) == 0 {
		return
	}
	c.forest.Hash()
	for k, digest := range c.forest.Digests(&c.library.cfg.Params, c.list.Shard) {
		if p := &c.pages[k]; digest == c.list.PageInfo(p.index).Digest {
			c.Writer.heads.put(c.list, p.index, p.head, p.lineage)
		} else {
			c.unsure = append(c.unsure, p.index)
		}
	}
	c.forest.Reset()
	clear(c.pages)
	c.pages, c.heads = c.pages[:0], c.heads[:0]
}
