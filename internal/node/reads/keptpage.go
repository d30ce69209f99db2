package reads

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A keptPage is a page with its tree, as the cache holds it. It is immutable.
//
// A record has no pointer, which every collection would have to follow.
type keptPage struct {
	lo, hi []byte
	tree   page.Tree
	// heads has, for each record, the first bytes of its key after the skip that all share.
	// A search among them touches a tenth of the memory that one among the keys does.
	heads []uint32
	skip  int
	// Record i is records[starts[i]:starts[i+1]]: the hash of its value, and then its key.
	starts  []uint32
	records []byte
}

const valueHashBytes = len(page.Record{}.ValueHash)

func newKeptPage(p *hashedPage) *keptPage {
	count, size := len(p.Records), len(p.Lo)+len(p.Hi)
	for i := range p.Records {
		size += valueHashBytes + len(p.Records[i].Key)
	}
	numbers := make([]uint32, 2*count+1)
	k := &keptPage{tree: p.tree, heads: numbers[:count], starts: numbers[count:], skip: page.Shared(p.Lo, p.Hi)}
	// The fences are copied too, or the page would keep its version's whole directory in memory.
	k.records = append(append(make([]byte, 0, size), p.Lo...), p.Hi...)
	k.lo, k.hi = k.records[:len(p.Lo):len(p.Lo)], k.records[len(p.Lo):len(k.records):len(k.records)]
	for i := range p.Records {
		r := &p.Records[i]
		k.heads[i], k.starts[i] = k.headOf(r.Key), uint32(len(k.records))
		k.records = append(append(k.records, r.ValueHash[:]...), r.Key...)
	}
	k.starts[count] = uint32(len(k.records))
	return k
}

func (k *keptPage) headOf(key []byte) uint32 {
	var head [4]byte
	copy(head[:], key[min(k.skip, len(key)):])
	return binary.BigEndian.Uint32(head[:])
}

func (k *keptPage) key(i int) []byte {
	end := k.starts[i+1]
	return k.records[int(k.starts[i])+valueHashBytes : end : end]
}

func (k *keptPage) record(i int) page.Record {
	return page.Record{Key: k.key(i), ValueHash: [valueHashBytes]byte(k.records[k.starts[i]:])}
}

// fence returns the key at which cell i starts, or hi after the last cell.
func (k *keptPage) fence(i int) []byte {
	switch {
	case i == 0:
		return k.lo
	case i >= len(k.heads):
		return k.hi
	}
	return page.Fence(k.key(i-1), k.key(i))
}

// excerpt returns the cell that holds key, which lies in k's range.
func (k *keptPage) excerpt(key []byte) store.Excerpt {
	// It is that of the first record at or after key, or of the one before.
	head := k.headOf(key)
	i := sort.Search(len(k.heads)-1, func(i int) bool {
		return head < k.heads[i] || head == k.heads[i] && bytes.Compare(key, k.key(i)) <= 0
	})
	cell := page.Cell{Lo: k.fence(i)}
	if bytes.Compare(key, cell.Lo) < 0 {
		i--
		cell.Lo, cell.Hi = k.fence(i), cell.Lo
	} else {
		cell.Hi = k.fence(i + 1)
	}
	if len(k.heads) > 0 {
		cell.Record = k.record(i)
	}
	return store.Excerpt{Index: i, Cell: cell, Tree: k.tree}
}

// whole returns the page for a reader of many of its records.
func (k *keptPage) whole() *hashedPage {
	p := &page.Page{Lo: k.lo, Hi: k.hi, Records: make([]page.Record, len(k.heads))}
	for i := range p.Records {
		p.Records[i] = k.record(i)
	}
	return &hashedPage{p, k.tree}
}

func (k *keptPage) bytes() int64 {
	const pageBytes, numberBytes = 256, 4
	return int64(pageBytes + len(k.records) + len(k.tree)*page.HashBytes + 2*numberBytes*len(k.heads))
}
