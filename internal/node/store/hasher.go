package store

import (
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A hasher computes the digests of several pages together. It hashes only the
// cells whose entries have no leaf.
type hasher struct {
	forest *page.Forest
	bare   []bareEntry
	// spare is room for its user to put a page together in.
	spare entries
}

type bareEntry struct {
	leaf *page.Hash
	cell int // in the forest
}

var hashers = sync.Pool{New: func() any { return &hasher{forest: page.NewForest()} }}

func newHasher() *hasher { return hashers.Get().(*hasher) }

func (h *hasher) reset() {
	h.forest.Reset()
	clear(h.bare)
	h.bare = h.bare[:0]
}

func (h *hasher) release() {
	h.reset()
	hashers.Put(h)
}

// add takes the page that holds e between lo and hi.
func (h *hasher) add(slot uint32, lo, hi []byte, e entries) {
	if len(e) == 0 {
		h.forest.AddCell(&page.Cell{Lo: lo, Hi: hi})
	}
	var previous entries
	var c page.Cell
	for known := true; len(e) > 0; previous, e = e, e.rest() {
		if e.hasLeaf() {
			h.forest.AddLeaf(e.leaf())
			known = true
			continue
		}
		c.Lo, c.Hi, c.Key, c.ValueHash = c.Hi, hi, e.key(), *e.hash()
		if previous == nil {
			c.Lo = lo
		} else if known {
			c.Lo = page.Fence(previous.key(), c.Key)
		}
		if next := e.rest(); len(next) > 0 {
			c.Hi = page.Fence(c.Key, next.key())
		}
		h.bare, known = append(h.bare, bareEntry{e.leaf(), h.forest.Cells()}), false
		h.forest.AddCell(&c)
	}
	h.forest.EndPage(slot)
}

// digests returns those of the pages added. They are valid until the next reset.
func (h *hasher) digests(params *scheme.Params, shard uint32) []scheme.Scalar {
	h.forest.Hash()
	return h.forest.Digests(params, shard)
}

// giveLeaves gives the entries the leaves that digests computed.
func (h *hasher) giveLeaves() {
	for _, b := range h.bare {
		*b.leaf = *h.forest.Leaf(b.cell)
	}
}

// digest returns the digest of one page, and gives it its leaves. The forest then
// has that page alone.
func (h *hasher) digest(params *scheme.Params, shard, slot uint32, lo, hi []byte, e entries) scheme.Scalar {
	h.reset()
	h.add(slot, lo, hi, e)
	digest := h.digests(params, shard)[0]
	h.giveLeaves()
	return digest
}

// matches reports whether e is page i of v, by calling digest.
func (h *hasher) matches(params *scheme.Params, v *Version, i int, e entries) bool {
	slot := v.dir.slots[i]
	return h.digest(params, v.shard, slot, v.dir.fence(i), v.dir.fence(i+1), e) == v.values.Get(slot)
}
