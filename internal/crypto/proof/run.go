// Package proof holds the byte formats of proofs, as docs/formats.md gives them:
// it makes them for servers and parses them for package verify. Parsing shows
// only that a proof is well formed, never that it is true.
package proof

import (
	"crypto/sha256"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// The first byte of a proof: the version, 1, and then the kind.
const (
	formatRecord  = 0x11
	formatAbsence = 0x12
	formatRange   = 0x13
	formatShard   = 0x14
	formatChanges = 0x15
	formatMany    = 0x16
	formatDiff    = 0x17
	formatPacked  = 0x19
)

// Limits that bound the time and memory that any input can cost.
const (
	MaxBytes     = 8 << 20 // of one proof or segment
	maxPageCells = 1 << 30
)

// An Opened is a page with what shows it under a root.
type Opened struct {
	Shard, Slot    uint32
	DeedLo, DeedHi []byte
	Page           *page.Page
	Tree           page.Tree // Page.Tree(), or nil to have it computed for this proof
	Opening        scheme.Opening
	Compressed     *Opening // Compress(Opening), or nil to have it computed for this proof
}

// A Run is what a proof shows of one page: some adjacent cells, the hashes that
// lead from them to the page's digest, and the page's opening.
type Run struct {
	Shard, Slot    uint32
	DeedLo, DeedHi []byte
	Opening        Opening
	PageCells      uint32 // how many cells the whole page has
	First          uint32 // the index of Cells[0] among them
	Cells          []Cell
	Path           []page.Hash // the largest subtrees outside Cells, from left to right
}

// A Cell is a page's cell, with its value if the proof carries that.
type Cell struct {
	page.Cell
	HasValue bool
	// Held says that a diff leaves the record out. It is the one after Skipped more of
	// the reader's own.
	Held    bool
	Skipped uint32
	Value   []byte
}

// run returns the run of o that shows cells, which start at index first.
func (o *Opened) run(first int, cells []Cell) Run {
	return o.runWith(first, cells, make([]page.Hash, 0, 8))
}

// runWith is run, with room for the path.
func (o *Opened) runWith(first int, cells []Cell, path []page.Hash) Run {
	tree := o.Tree
	if tree == nil {
		tree = o.Page.Tree()
	}
	r := Run{
		Shard: o.Shard, Slot: o.Slot, DeedLo: o.DeedLo, DeedHi: o.DeedHi,
		PageCells: uint32(tree.Cells()), First: uint32(first), Cells: cells, Path: path,
	}
	if o.Compressed != nil {
		r.Opening = *o.Compressed
	} else {
		r.Opening = Compress(o.Opening)
	}
	r.outside(0, tree.Cells(), func(from, to int) { r.Path = append(r.Path, tree.Subtree(from, to)) })
	return r
}

// misses reports whether none of the page's cells [from, to) is in r.
func (r *Run) misses(from, to int) bool {
	return to <= int(r.First) || from >= int(r.First)+len(r.Cells)
}

// outside visits the subtrees of [from, to) that belong in r.Path.
func (r *Run) outside(from, to int, visit func(from, to int)) {
	if r.misses(from, to) {
		visit(from, to)
	} else if to-from > 1 {
		mid := page.Middle(from, to)
		r.outside(from, mid, visit)
		r.outside(mid, to, visit)
	}
}

// Digest returns the digest of the page that r describes (condition 3).
func (r *Run) Digest(params scheme.Params) scheme.Scalar {
	path := r.Path
	var subtree func(from, to int) page.Hash
	subtree = func(from, to int) page.Hash {
		if r.misses(from, to) {
			h := path[0]
			path = path[1:]
			return h
		}
		if to-from == 1 {
			return r.Cells[from-int(r.First)].Hash()
		}
		mid := page.Middle(from, to)
		return page.Join(subtree(from, mid), subtree(mid, to))
	}
	return page.TreeDigest(params, r.Shard, r.Slot, int(r.PageCells), subtree(0, int(r.PageCells)))
}

// walkPosition walks the shard and the slot, which must lie in shape (condition 2).
// An encoder passes no shape.
func (r *Run) walkPosition(c *codec.C, shape scheme.Shape) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Slot)
	if c.Decoding() && (uint64(r.Shard) >= uint64(shape.Shards()) || uint64(r.Slot) >= uint64(shape.Slots())) {
		c.Fail("position outside the registry's shape")
	}
}

// walkPath walks the place of r.Cells in their page, and the path.
func (r *Run) walkPath(c *codec.C) {
	codec.Uint(c, &r.PageCells)
	codec.Uint(c, &r.First)
	if c.Decoding() {
		if r.PageCells > maxPageCells || len(r.Cells) == 0 || uint64(r.First)+uint64(len(r.Cells)) > uint64(r.PageCells) {
			c.Fail("cells outside their page")
			return
		}
		hashes := 0
		r.outside(0, int(r.PageCells), func(int, int) { hashes++ })
		r.Path = append(r.Path, make([]page.Hash, hashes)...)
	}
	for i := range r.Path {
		c.Fixed(r.Path[i][:])
	}
}

// walkNear walks a key or fence as its difference from base: how many bytes they
// share, and the rest. A rest of up to two bytes has its length in the same number.
func walkNear(c *codec.C, key *[]byte, base []byte) {
	const long = 3
	shared := page.Shared(*key, base)
	rest := (*key)[shared:]
	head, more := uint16(shared<<2|min(len(rest), long)), uint16(max(len(rest)-long, 0))
	codec.Uint(c, &head)
	if head&long == long {
		codec.Uint(c, &more)
	}
	if !c.Decoding() {
		c.Fixed(rest)
		return
	}
	shared = int(head >> 2)
	length := shared + int(head&long) + int(more)
	if shared > len(base) || length > page.MaxKeyBytes {
		c.Fail("key too long")
		return
	}
	*key = make([]byte, length)
	copy(*key, base[:shared])
	c.Fixed((*key)[shared:])
	if page.Shared(*key, base) != shared {
		c.Fail("key shares more than it says")
	}
}

// walkValue walks a cell's value if it has one, and otherwise the value's hash.
func walkValue(c *codec.C, cell *Cell) {
	if !cell.HasValue {
		c.Fixed(cell.ValueHash[:])
		return
	}
	c.Bytes(&cell.Value)
	if len(cell.Value) > page.MaxValueBytes {
		c.Fail("value too long")
	} else if c.Decoding() {
		cell.ValueHash = sha256.Sum256(cell.Value)
	}
}

func decode(data []byte, w codec.Func) error {
	if len(data) > MaxBytes {
		return fmt.Errorf("%w: a proof has at most %d bytes", codec.ErrMalformed, MaxBytes)
	}
	return codec.Decode(data, w)
}
