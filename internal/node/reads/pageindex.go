package reads

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A pageIndex finds a key's slot as its state does, but mostly by comparing numbers.
type pageIndex struct {
	state  *store.Version
	prefix []byte   // of every fence between two pages
	heads  []uint64 // the next bytes of each such fence
	slots  []uint32
}

func newPageIndex(state *store.Version) pageIndex {
	pages := state.SlotsUsed()
	x := pageIndex{state: state, heads: make([]uint64, pages-1), slots: make([]uint32, pages)}
	if pages > 1 {
		first := state.PageInfo(1).Lo
		x.prefix = first[:page.Shared(first, state.PageInfo(pages-1).Lo)]
	}
	for i := range pages {
		info := state.PageInfo(i)
		if x.slots[i] = info.Slot; i > 0 {
			x.heads[i-1] = x.headOf(info.Lo)
		}
	}
	return x
}

func (x *pageIndex) headOf(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key[len(x.prefix):])
	return binary.BigEndian.Uint64(head[:])
}

// slot returns the slot of a key in the state's range.
func (x *pageIndex) slot(key []byte) uint32 {
	if bytes.HasPrefix(key, x.prefix) {
		if i, tied := slices.BinarySearch(x.heads, x.headOf(key)); !tied {
			return x.slots[i]
		}
	}
	return x.state.Slot(key)
}
