package main

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// Every key lies in [shardLo, shardHi), which is one 8,192nd of the key space.
var shardLo, shardHi = []byte{0x9c, 0x40}, []byte{0x9c, 0x48}

// pages holds a shard's records in the product's pages, page i in slot i. All
// slots are in use, so pages grow and never split.
type pages struct {
	params scheme.Params
	shard  uint32
	list   []page.Page
	trees  map[uint32]page.Tree // of the pages read since the last batch
}

// newPages cuts records into pages of two thirds to four thirds of the mean size.
func newPages(params scheme.Params, shard uint32, records []Record) *pages {
	slots := params.Slots()
	p := &pages{params: params, shard: shard, list: make([]page.Page, slots), trees: map[uint32]page.Tree{}}
	from, lo, third := 0, shardLo, len(records)/slots/3
	for i := range p.list {
		to, hi := (i+1)*len(records)/slots, shardHi
		if i < slots-1 {
			if i%2 == 0 {
				to += i/2%(2*third+1) - third
			}
			hi = page.Fence(records[to-1].Key, records[to].Key)
		}
		p.list[i] = page.Page{Lo: lo, Hi: hi, Records: make([]page.Record, 0, to-from)}
		for _, r := range records[from:to] {
			p.list[i].Records = append(p.list[i].Records, hashed(r))
		}
		from, lo = to, hi
	}
	return p
}

func hashed(r Record) page.Record { return page.Record{Key: r.Key, ValueHash: sha256.Sum256(r.Value)} }

func (p *pages) find(key []byte) uint32 {
	return uint32(sort.Search(len(p.list), func(i int) bool { return page.Below(key, p.list[i].Hi) }))
}

func (p *pages) digest(slot uint32) commitment.Change {
	return commitment.Change{Slot: slot, Value: page.Digest(p.params, p.shard, slot, &p.list[slot])}
}

func (p *pages) digests() (all []commitment.Change) {
	for slot := range p.list {
		all = append(all, p.digest(uint32(slot)))
	}
	return all
}

// put applies a batch, and returns the new digest of each page that it changed.
func (p *pages) put(batch []Record) (changes []commitment.Change) {
	var dirty []uint32
	for _, r := range batch {
		slot := p.find(r.Key)
		records := &p.list[slot].Records
		i, found := slices.BinarySearchFunc(*records, r.Key, func(a page.Record, key []byte) int { return bytes.Compare(a.Key, key) })
		if found {
			(*records)[i] = hashed(r)
		} else {
			*records = slices.Insert(*records, i, hashed(r))
		}
		dirty = append(dirty, slot)
	}
	clear(p.trees)
	slices.Sort(dirty)
	for _, slot := range slices.Compact(dirty) {
		changes = append(changes, p.digest(slot))
	}
	return changes
}

func (p *pages) tree(slot uint32) page.Tree {
	if p.trees[slot] == nil {
		p.trees[slot] = p.list[slot].Tree()
	}
	return p.trees[slot]
}
