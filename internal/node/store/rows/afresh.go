package rows

import (
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// This file hashes pages from their keys and value hashes alone, as a start must for every record (R10).

// AddAfresh is Add for a page none of whose leaves is believed. It leaves e as it is, and returns its Totals.
func (h *Hasher) AddAfresh(slot uint32, lo, hi []byte, e Entries) (records, bytes int64) {
	defer h.Forest.EndPage(slot)
	edge := func(row Row, lo, hi []byte) {
		h.Forest.AddCell(&page.Cell{Lo: lo, Hi: hi, Record: page.Record{Key: row.Key(), ValueHash: *row.Hash()}})
	}
	if len(e) == 0 {
		h.Forest.AddCell(&page.Cell{Lo: lo, Hi: hi})
		return 0, 0
	}
	for key, loBytes := e.Key(), 0; ; {
		row := e.Row()
		records, bytes = records+1, bytes+int64(len(key)+row.ValueBytes())
		if e = e[EntryBytes+len(key):]; len(e) == 0 {
			if records > 1 {
				lo = key[:loBytes]
			}
			edge(row, lo, hi)
			return records, bytes
		}
		next := e.Key()
		if records > 1 {
			loBytes = h.Forest.AddBetween(loBytes, key, next, row.Hash())
		} else {
			loBytes = len(page.Fence(key, next))
			edge(row, lo, next[:loBytes])
		}
		key = next
	}
}

// LeafSum returns the checksum of the leaves of a page's tree.
func LeafSum(t page.Tree) (sum uint64) {
	for i := range t.Cells() {
		sum += binary.LittleEndian.Uint64(t[2*i][:])
	}
	return sum
}

// TakeLeaves gives a page's entries the leaves of its tree.
func (e Entries) TakeLeaves(t page.Tree) {
	for i := 0; len(e) > 0; i, e = i+1, e.Rest() {
		*e.Leaf() = t[2*i]
	}
}
