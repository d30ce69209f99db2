package rows

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A Hasher computes the digests of several pages together. It hashes only the
// cells whose entries have no leaf.
type Hasher struct {
	Forest *page.Forest
	bare   []bareEntry
}

type bareEntry struct {
	leaf *page.Hash
	cell int // in the forest
}

// NewHasher returns an empty Hasher.
func NewHasher() Hasher { return Hasher{Forest: page.NewForest()} }

// Reset empties h.
func (h *Hasher) Reset() {
	h.Forest.Reset()
	clear(h.bare)
	h.bare = h.bare[:0]
}

// Add takes the page that holds e between lo and hi.
func (h *Hasher) Add(slot uint32, lo, hi []byte, e Entries) {
	if len(e) == 0 {
		h.Forest.AddCell(&page.Cell{Lo: lo, Hi: hi})
	}
	h.addCells(lo, hi, e, true)
	h.Forest.EndPage(slot)
}

func (h *Hasher) addCells(lo, hi []byte, e Entries, known bool) {
	var previous Entries
	var c page.Cell
	for afterLeaf := true; len(e) > 0; previous, e = e, e.Rest() {
		if e.HasLeaf() {
			if afterLeaf = true; known {
				h.Forest.AddLeaf(e.Leaf())
			}
			continue
		}
		c.Lo, c.Hi, c.Key, c.ValueHash = c.Hi, hi, e.Key(), *e.Row().Hash()
		if previous == nil {
			c.Lo = lo
		} else if afterLeaf {
			c.Lo = page.Fence(previous.Key(), c.Key)
		}
		if next := e.Rest(); len(next) > 0 {
			c.Hi = page.Fence(c.Key, next.Key())
		}
		h.bare, afterLeaf = append(h.bare, bareEntry{e.Leaf(), h.Forest.Cells()}), false
		h.Forest.AddCell(&c)
	}
}

// Digests returns those of the pages added. They are valid until the next Reset.
func (h *Hasher) Digests(params *scheme.Params, shard uint32) []scheme.Scalar {
	h.Forest.Hash()
	return h.Forest.Digests(params, shard)
}

// GiveLeaves gives the entries the leaves that Digests computed.
func (h *Hasher) GiveLeaves() {
	for _, b := range h.bare {
		*b.leaf = *h.Forest.Leaf(b.cell)
	}
}

// fillLeaves gives every entry of a page its leaf, and hashes nothing above them.
func (h *Hasher) fillLeaves(lo, hi []byte, e Entries) {
	h.Reset()
	h.addCells(lo, hi, e, false)
	h.Forest.Hash()
	h.GiveLeaves()
}
