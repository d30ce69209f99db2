package pages

import (
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A crownTable has the crowns of a shard whose pages are mostly cached. They lie in one piece, since
// the collector waits for memory once for each object. A crown names its page's digest, so none is ever taken out.
//
// The ShardCache's mu guards the table. Only the holder of applying changes a crown, so it alone may read one without mu.
type crownTable struct {
	keepsCrowns bool
	crowns      []page.Crown // by slot
}

// crownOf returns a slot's crown, or nil. Those that it has returned before may be left behind, which only costs time.
func (b *ShardCache) crownOf(slot uint32, pages int) *page.Crown {
	if !b.keepsCrowns {
		return nil
	}
	b.crowns = reach(b.crowns, max(slot, uint32(pages-1)), &b.cache.Indexes)
	return &b.crowns[slot]
}

// giveUpperNodes reports whether c has the upper nodes of a page of v, or has got them from its crown. The caller holds mu, at
// least for reading.
func (b *ShardCache) giveUpperNodes(c *page.UpperNodes, params *scheme.Params, v *Version, slot uint32) bool {
	digest := v.Values().Get(slot)
	return c.IsOf(digest) ||
		c != nil && int(slot) < len(b.crowns) && c.TakeCrown(&b.crowns[slot], params, v.Shard(), slot, digest)
}

func (b *ShardCache) dropCrowns() {
	b.cache.Indexes.Count(-cap(b.crowns) * int(unsafe.Sizeof(page.Crown{})))
	b.crowns = nil
}

// reviewCrowns goes before each batch, and follows a change of rank. The caller holds mu.
func (b *ShardCache) reviewCrowns() {
	if b.keepsCrowns = b.ranked() != stray && b.cache.mostlyFits(b.keepsCrowns); !b.keepsCrowns {
		b.dropCrowns()
	}
}
