package store

import (
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// A crownTable has the crowns of a shard whose pages are mostly cached. They lie in one piece, since
// the collector waits for memory once for each object. A crown names its page's digest, so none is ever taken out.
//
// The shardCache's mu guards the table, and its applying the crowns.
type crownTable struct {
	keepsCrowns bool
	crowns      []page.Crown // by slot
}

// crownOf returns a slot's crown, or nil. Those that it has returned before may be left behind, which only costs time.
func (b *shardCache) crownOf(slot uint32, pages int) *page.Crown {
	if !b.keepsCrowns {
		return nil
	}
	b.crowns = reach(b.crowns, max(slot, uint32(pages-1)), &b.cache.indexes)
	return &b.crowns[slot]
}

func (b *shardCache) dropCrowns() {
	b.cache.indexes.add(-cap(b.crowns) * int(unsafe.Sizeof(page.Crown{})))
	b.crowns = nil
}

// reviewCrowns goes before each batch, and follows a change of rank. The caller holds mu.
func (b *shardCache) reviewCrowns() {
	if b.keepsCrowns = b.ranked() != stray && b.cache.mostlyFits(b.keepsCrowns); !b.keepsCrowns {
		b.dropCrowns()
	}
}
