package rows

import (
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A Hasher computes the digests of several pages together. It hashes only the
// cells whose entries have no leaf.
type Hasher struct {
	Forest *page.Forest
	bare   []bareEntry
	// Sums has, after GiveLeaves, a checksum of the leaves of each page.
	Sums []uint64
}

type bareEntry struct {
	leaf *page.Hash
	cell int32 // in the forest
	page int32
}

// NewHasher returns an empty Hasher.
func NewHasher() Hasher { return Hasher{Forest: page.NewForest()} }

// Reset empties h.
func (h *Hasher) Reset() {
	h.Forest.Reset()
	clear(h.bare)
	h.bare, h.Sums = h.bare[:0], h.Sums[:0]
}

// Add takes the page that holds e between lo and hi.
func (h *Hasher) Add(slot uint32, lo, hi []byte, e Entries) {
	if len(e) == 0 {
		h.Forest.AddCell(&page.Cell{Lo: lo, Hi: hi})
	}
	h.addCells(lo, hi, e, true)
	h.Forest.EndPage(slot)
}

// AddBare takes only those cells of a page that have no leaf, and returns how many
// records it has. Such a page gets its leaves and their sum, but no digest.
func (h *Hasher) AddBare(lo, hi []byte, e Entries) (records int) { return h.addCells(lo, hi, e, false) }

// Leaves are copied from runBytes of entries at a time. The room for them goes by the shortest entry, and
// for all of a page with long keys it would be almost as large as the page.
const runBytes = 64 << 10

func (h *Hasher) addCells(lo, hi []byte, e Entries, known bool) (records int) {
	var c page.Cell
	var sum uint64
	for previous, at, afterLeaf := 0, 0, true; at < len(e); records++ {
		next := e.after(at)
		leaf := (*page.Hash)(e[next-page.HashBytes : next])
		if binary.LittleEndian.Uint64(leaf[:]) != 0 {
			end := min(len(e), at+runBytes)
			count, last, runSum := e.copyLeaves(at, end, h.Forest.Room((end-at)/EntryBytes+1))
			if known {
				h.Forest.AddLeaves(count)
			}
			previous, at = last, e.after(last)
			records, sum, afterLeaf = records+count-1, sum+runSum, true
			continue
		}
		c.Lo, c.Hi, c.Key, c.ValueHash = c.Hi, hi, e[at:].Key(), *e[at:].Row().Hash()
		if at == 0 {
			c.Lo = lo
		} else if afterLeaf {
			c.Lo = page.Fence(e[previous:].Key(), c.Key)
		}
		if next < len(e) {
			c.Hi = page.Fence(c.Key, e[next:].Key())
		}
		h.bare = append(h.bare, bareEntry{leaf, int32(h.Forest.Cells()), int32(len(h.Sums))})
		h.Forest.AddCell(&c)
		previous, at, afterLeaf = at, next, false
	}
	h.Sums = append(h.Sums, sum)
	return records
}

// copyLeaves copies and sums the leaves of the entries that start in [at, stop), up to the first that has none.
// It returns how many those are, and where the last starts.
func (e Entries) copyLeaves(at, stop int, to page.Tree) (count, last int, sum uint64) {
	take := func(end int) bool {
		leaf := (*page.Hash)(e[end-page.HashBytes : end])
		word := binary.LittleEndian.Uint64(leaf[:])
		if word != 0 {
			to.SetLeaf(count, leaf)
			count, last, at, sum = count+1, at, end, sum+word
		}
		return word != 0
	}
	// While keys have one length, the processor need not wait for each entry to learn where the next one is.
	size := e.after(at) - at
	for at < stop && e.after(at) == at+size {
		if !take(at + size) {
			break
		}
	}
	for at < stop {
		if !take(e.after(at)) {
			break
		}
	}
	return count, last, sum
}

// Digests returns those of the pages added. They are valid until the next Reset.
func (h *Hasher) Digests(params *scheme.Params, shard uint32) []scheme.Scalar {
	h.Forest.Hash()
	return h.Forest.Digests(params, shard)
}

// GiveLeaves gives the entries the leaves that Digests computed.
func (h *Hasher) GiveLeaves() {
	for _, b := range h.bare {
		*b.leaf = *h.Forest.Leaf(int(b.cell))
		h.Sums[b.page] += binary.LittleEndian.Uint64(b.leaf[:])
	}
}
