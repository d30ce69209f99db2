package reads

import (
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A keptPage is a page with its tree, as the cache holds it. It is immutable.
//
// A record has no pointer, which every collection would have to follow.
type keptPage struct {
	lo, hi []byte
	tree   page.Tree
	proving.KeyIndex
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
	k := &keptPage{tree: p.tree, starts: numbers[count:], KeyIndex: proving.KeyIndex{Prefixes: numbers[:count], Skip: page.Shared(p.Lo, p.Hi)}}
	// The fences are copied too, or the page would keep its version's whole directory in memory.
	k.records = append(append(make([]byte, 0, size), p.Lo...), p.Hi...)
	k.lo, k.hi = k.records[:len(p.Lo):len(p.Lo)], k.records[len(p.Lo):len(k.records):len(k.records)]
	for i := range p.Records {
		r := &p.Records[i]
		k.Prefixes[i], k.starts[i] = k.PrefixOf(r.Key), uint32(len(k.records))
		k.records = append(append(k.records, r.ValueHash[:]...), r.Key...)
	}
	k.starts[count] = uint32(len(k.records))
	return k
}

func (k *keptPage) key(i int) []byte {
	end := k.starts[i+1]
	return k.records[int(k.starts[i])+valueHashBytes : end : end]
}

func (k *keptPage) record(i int) page.Record {
	return page.Record{Key: k.key(i), ValueHash: [valueHashBytes]byte(k.records[k.starts[i]:])}
}

// excerpt returns the cell that holds key, which lies in k's range.
func (k *keptPage) excerpt(key []byte) store.Excerpt {
	i, cell := k.Cell(key, k.lo, k.hi, k.key)
	if len(k.Prefixes) > 0 {
		cell.Record = k.record(i)
	}
	return store.Excerpt{Index: i, Cell: cell, Tree: k.tree}
}

// whole returns the page for a reader of many of its records.
func (k *keptPage) whole() *hashedPage {
	p := &page.Page{Lo: k.lo, Hi: k.hi, Records: make([]page.Record, len(k.Prefixes))}
	for i := range p.Records {
		p.Records[i] = k.record(i)
	}
	return &hashedPage{p, k.tree}
}

func (k *keptPage) bytes() int64 {
	const pageBytes, numberBytes = 256, 4
	return int64(pageBytes + len(k.records) + len(k.tree)*page.HashBytes + 2*numberBytes*len(k.Prefixes))
}
