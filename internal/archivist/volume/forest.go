package volume

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file makes the digests of heads, and hashes again only the parts of a page's tree that an edit has changed.

// boughs is how many subtrees lie three levels below the top of a page's tree.
const boughs = 8

// A crown has the hashes of a page's boughs. Trees are balanced by count, so an insertion shifts the cells of about half of
// those, and an overwrite changes one. A small page is one bough. The zero crown is that of no page.
type crown struct {
	cells  int32
	boughs [boughs]page.Hash
}

const crownBytes = 4 + boughs*page.HashBytes

func (c *crown) appendTo(data []byte) []byte {
	data = binary.LittleEndian.AppendUint32(data, uint32(c.cells))
	for b := range c.boughs {
		data = append(data, c.boughs[b][:]...)
	}
	return data
}

// cutFrom sets c to the crown with which some data end, and returns what comes before it.
func (c *crown) cutFrom(data []byte) []byte {
	before, own := data[:len(data)-crownBytes], data[len(data)-crownBytes:]
	c.cells = int32(binary.LittleEndian.Uint32(own))
	for b := range c.boughs {
		c.boughs[b] = page.Hash(own[4+b*page.HashBytes:])
	}
	return before
}

// edgesOf returns the cells at which the boughs of a tree start, and where the last ends.
func edgesOf(cells int) (edges [boughs + 1]int, count int) {
	if cells < 2*boughs {
		return [boughs + 1]int{1: cells}, 1
	}
	edges[boughs] = cells
	for width := boughs; width > 1; width /= 2 {
		for i := 0; i < boughs; i += width {
			edges[i+width/2] = page.Middle(edges[i], edges[i+width])
		}
	}
	return edges, boughs
}

// A forest hashes several pages together, which fills the lanes of the vector kernel.
type forest struct {
	lower, upper *page.Forest // have a tree for each bough that is to be hashed, and for each crown
	trees        []tree
	starts       []int32 // of the entries of the head that is being planted
}

type tree struct {
	crown
	slot  uint32
	stale [boughs]bool
}

// plant adds the page that has h's records in a range. Unless before is zero, it is the crown that the page had, with the
// same range, until some edits.
func (f *forest) plant(slot uint32, keys wire.KeyRange, h head, before *crown, edits head) {
	if f.lower == nil {
		f.lower, f.upper = page.NewForest(), page.NewForest()
	}
	f.starts = f.starts[:0]
	for rest := range h.entries() {
		f.starts = append(f.starts, int32(len(h)-len(rest)))
	}
	f.trees = append(f.trees, tree{crown: *before, slot: slot})
	t, cells := &f.trees[len(f.trees)-1], max(1, len(f.starts))
	// An edit changes its own cell, and the fences of the two beside it. All others lie outside [first, end).
	first, end := cells, 0
	for e := range edits.entries() {
		at := sort.Search(len(f.starts), func(i int) bool { return bytes.Compare(h[f.starts[i]:].key(), e.key()) >= 0 })
		first, end = min(first, at-1), at+2
	}
	now, count := edgesOf(cells)
	old, oldCount := edgesOf(int(before.cells))
	t.cells = int32(cells)
	for b := range count {
		shift := 0
		if now[b] >= end {
			shift = cells - int(before.cells)
		}
		untouched := now[b+1] <= first || now[b] >= end
		if t.stale[b] = before.cells == 0 || !untouched || count != oldCount || now[b] != old[b]+shift || now[b+1] != old[b+1]+shift; t.stale[b] {
			f.addCells(keys, h, now[b], now[b+1])
			f.lower.EndPage(slot)
		}
	}
}

func (f *forest) addCells(keys wire.KeyRange, h head, from, to int) {
	if len(h) == 0 {
		f.lower.AddCell(&page.Cell{Lo: keys.Lo, Hi: keys.Hi})
		return
	}
	lo := keys.Lo
	if from > 0 {
		lo = page.Fence(h[f.starts[from-1]:].key(), h[f.starts[from]:].key())
	}
	for i := from; i < to; i++ {
		e := h[f.starts[i]:]
		if i > 0 && i+1 < len(f.starts) {
			next := h[f.starts[i+1]:].key()
			lo = next[:f.lower.AddBetween(len(lo), e.key(), next, e.valueHash())]
			continue
		}
		c := page.Cell{Lo: lo, Hi: keys.Hi, Record: page.Record{Key: e.key(), ValueHash: *e.valueHash()}}
		if i+1 < len(f.starts) {
			c.Hi = page.Fence(c.Key, h[f.starts[i+1]:].key())
		}
		f.lower.AddCell(&c)
		lo = c.Hi
	}
}

// fell lends use the digest and the crown of each page, in the order of their planting, and leaves f empty.
func (f *forest) fell(params *scheme.Params, shard uint32, use func(k int, digest scheme.Scalar, c *crown)) {
	if len(f.trees) == 0 {
		return
	}
	f.lower.Hash()
	hashed := 0
	for k := range f.trees {
		t := &f.trees[k]
		edges, count := edgesOf(int(t.cells))
		leaves := f.upper.Room(count)
		for b := range count {
			if t.stale[b] {
				t.boughs[b] = f.lower.Tree(hashed).Subtree(0, edges[b+1]-edges[b])
				hashed++
			}
			leaves.SetLeaf(b, &t.boughs[b])
		}
		f.upper.AddLeaves(count)
		f.upper.EndPage(t.slot)
	}
	f.upper.Hash()
	for k := range f.trees {
		t, top := &f.trees[k], f.upper.Tree(k)
		use(k, page.TreeDigest(*params, shard, t.slot, int(t.cells), top.Subtree(0, top.Cells())), &t.crown)
	}
	f.lower.Release()
	f.upper.Release()
	f.lower, f.upper, f.trees = nil, nil, f.trees[:0]
}
