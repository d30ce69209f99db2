package main

import (
	"bytes"
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// A place is where a value lies in the log: its offset above lengthBits, and its length.
type place uint64

const lengthBits = 21

func placeOf(offset int64, length int) place { return place(offset<<lengthBits) | place(length) }
func (p place) offset() int64                { return int64(p >> lengthBits) }
func (p place) length() int                  { return int(p & (1<<lengthBits - 1)) }

// A head is a page without its values, as it lies in its row. For each record, in order:
//
//	the key's length (2 bytes), the value's place (8), the value's hash (32), the leaf's hash (26), the key
//
// A leaf hash of zeros is one that must be computed again.
type head []byte

const (
	placeAt = 2
	hashAt  = placeAt + 8
	leafAt  = hashAt + 32
	keyAt   = leafAt + page.HashBytes
)

// These are about the first record.
func (h head) size() int        { return keyAt + int(binary.LittleEndian.Uint16(h)) }
func (h head) key() []byte      { return h[keyAt:h.size()] }
func (h head) rest() head       { return h[h.size():] }
func (h head) place() place     { return place(binary.LittleEndian.Uint64(h[placeAt:])) }
func (h head) leaf() *page.Hash { return (*page.Hash)(h[leafAt:]) }
func (h head) record() page.Record {
	return page.Record{Key: h.key(), ValueHash: [32]byte(h[hashAt:])}
}

func (h head) add(key []byte, hash *[32]byte, at place) head {
	h = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(h, uint16(len(key))), uint64(at))
	return append(append(append(h, hash[:]...), make([]byte, page.HashBytes)...), key...)
}

// seek returns h from its first record at or after key on, and the record before that.
func (h head) seek(key []byte) (from, previous head) {
	for len(h) > 0 && bytes.Compare(h.key(), key) < 0 {
		previous, h = h, h.rest()
	}
	return h, previous
}

func (h head) has(key []byte) bool { return len(h) > 0 && bytes.Equal(h.key(), key) }

func (h head) dropLeaf() {
	if len(h) > 0 {
		*h.leaf() = page.Hash{}
	}
}

func (h head) count() (n int) {
	for ; len(h) > 0; h = h.rest() {
		n++
	}
	return n
}

// plant adds the page [lo, hi) to a forest, with the leaves that it still has.
func (h head) plant(f *page.Forest, slot uint32, lo, hi []byte) {
	if len(h) == 0 {
		f.AddCell(&page.Cell{Lo: lo, Hi: hi})
	}
	for previous := head(nil); len(h) > 0; previous, h = h, h.rest() {
		if *h.leaf() != (page.Hash{}) {
			f.Room(1).SetLeaf(0, h.leaf())
			f.AddLeaves(1)
			continue
		}
		c := page.Cell{Lo: lo, Hi: hi, Record: h.record()}
		if previous != nil {
			c.Lo = page.Fence(previous.key(), h.key())
		}
		if next := h.rest(); len(next) > 0 {
			c.Hi = page.Fence(h.key(), next.key())
		}
		f.AddCell(&c)
	}
	f.EndPage(slot)
}

// takeLeaves copies the leaves from the forest's cell first on, and returns the next page's first.
func (h head) takeLeaves(f *page.Forest, first int) int {
	if len(h) == 0 {
		return first + 1
	}
	for ; len(h) > 0; h, first = h.rest(), first+1 {
		*h.leaf() = *f.Leaf(first)
	}
	return first
}
