package proving

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// A KeyIndex finds the cells of a page whose records are packed. Its methods are given the key of each record.
type KeyIndex struct {
	// Prefixes has, for each record, the first bytes of its key after the Skip that all share.
	// A search among them touches a tenth of the memory that one among the keys does.
	Prefixes []uint32
	Skip     int
}

// PrefixOf returns what Prefixes has for a key.
func (x *KeyIndex) PrefixOf(key []byte) uint32 {
	var prefix [4]byte
	copy(prefix[:], key[min(x.Skip, len(key)):])
	return binary.BigEndian.Uint32(prefix[:])
}

// Search returns the place of the first record at or after key, which lies in the page's range.
func (x *KeyIndex) Search(key []byte, keyAt func(int) []byte) int {
	prefix := x.PrefixOf(key)
	return sort.Search(len(x.Prefixes), func(i int) bool {
		return prefix < x.Prefixes[i] || prefix == x.Prefixes[i] && bytes.Compare(key, keyAt(i)) <= 0
	})
}

// Fence returns the key at which cell i of the page from lo to hi starts, or hi after the last cell.
func (x *KeyIndex) Fence(i int, lo, hi []byte, keyAt func(int) []byte) []byte {
	switch {
	case i == 0:
		return lo
	case i >= len(x.Prefixes):
		return hi
	}
	return page.Fence(keyAt(i-1), keyAt(i))
}

// Cell returns the place and the fences of the cell that holds key. The caller adds its record, if the page has any.
func (x *KeyIndex) Cell(key, lo, hi []byte, keyAt func(int) []byte) (int, page.Cell) {
	// It is that of the first record at or after key, or of the one before.
	i := max(0, min(x.Search(key, keyAt), len(x.Prefixes)-1))
	fence := x.Fence(i, lo, hi, keyAt)
	if bytes.Compare(key, fence) < 0 {
		return i - 1, page.Cell{Lo: x.Fence(i-1, lo, hi, keyAt), Hi: fence}
	}
	return i, page.Cell{Lo: fence, Hi: x.Fence(i+1, lo, hi, keyAt)}
}
