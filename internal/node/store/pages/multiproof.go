package pages

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file makes and uses multiproofs, with which a backup applies a batch without its own pages (R19).
//
// A multiproof has an entry for each page that the batch names, in key order. A field is a length
// and so many bytes, and numbers are varints.
//
//	a page:  a field with its count of cells and its patches, and a field with the tops of its other subtrees;
//	         or one empty field, if the backup is to read the page
//	a patch: the cells before it since the last, its count of cells, fields with its two outer fences, and its rows
//
// A write's patch is the cell that holds its key, since an insertion cuts that cell in two and moves
// no other fence. A deletion's has both neighbours too. The backup hashes the old tree, and compares it with
// its own slot. It then edits the patches itself, and hashes the new tree. So it believes nothing
// but the lengths of replaced values, which no hash covers, and which only estimates of room use.

// MaxMultiproofBytes bounds a multiproof. Further pages are left out.
const MaxMultiproofBytes = 8 << 20

var errBadMultiproof = errors.New("the multiproof does not fit the batch")

// A prover is a primary's room for making a multiproof.
type prover struct {
	out []byte
	// pagesLeft bounds how many more it gets.
	pagesLeft int
	offsets   []int32 // of one page's entries
	// The others hold the pages of one group, until their new trees are known.
	noted   []notedPage
	patches []page.Patch
	encoded []byte
}

type notedPage struct {
	tree, cells            int // It has no cells if it is left out.
	patchesEnd, encodedEnd int
}

// notePatches chooses and encodes the patches of d before its writes, and reports whether it has any.
func (b *application) notePatches(d *draft, order []int32) bool {
	x, e := &b.prover, d.entries
	if len(e) == 0 || len(e) >= gather.LargeBytes || len(x.out)+len(x.encoded) > MaxMultiproofBytes/2 || b.visits(order) {
		return false
	}
	x.offsets = e.AppendOffsets(x.offsets[:0])
	at, first, cell := x.offsets, len(x.patches), 0
	fence := func(i int) []byte {
		if i == 0 {
			return b.from.Dir().Fence(d.from)
		} else if i == len(at) {
			return b.from.Dir().Fence(d.to)
		}
		return page.Fence(e[at[i-1]:].Key(), e[at[i]:].Key())
	}
	for _, i := range order {
		w := &b.writes[i]
		for last := len(at) - 1; cell < last; {
			if middle := (cell + last) / 2; bytes.Compare(e[at[middle]:].Key(), w.Key) < 0 {
				cell = middle + 1
			} else {
				last = middle
			}
		}
		if cell > 0 && bytes.Compare(w.Key, fence(cell)) < 0 {
			cell--
		}
		from, to := cell, cell+1
		if w.Delete && bytes.Equal(w.Key, e[at[cell]:].Key()) {
			from, to = max(0, from-1), min(len(at), to+1)
		}
		for n := len(x.patches); n > first && x.patches[n-1].At+x.patches[n-1].Old >= from; n-- {
			last := x.patches[n-1]
			from, to, x.patches = min(from, last.At), max(to, last.At+last.Old), x.patches[:n-1]
		}
		x.patches = append(x.patches, page.Patch{At: from, Old: to - from})
	}
	out, end := binary.AppendUvarint(x.encoded, uint64(len(at))), 0
	b.patched = b.patched[:0]
	for _, p := range x.patches[first:] {
		out, end = binary.AppendUvarint(binary.AppendUvarint(out, uint64(p.At-end)), uint64(p.Old)), p.At+p.Old
		hi := fence(end)
		out = appendField(appendField(out, fence(p.At)), hi)
		b.patched = append(b.patched, patchedCells{hi: out[len(out)-len(hi):]}) // The entries are about to move.
		for _, offset := range at[p.At:end] {
			out = append(out, e[offset:][:e[offset:].Row().Size()]...)
		}
	}
	x.encoded = out
	return true
}

// visits reports whether a transaction names the page of some writes. Its trial needs the whole page.
func (b *application) visits(order []int32) bool { return int(slices.Max(order)) >= b.visitsFrom }

// countNew says how many cells each patch has after the changes.
func countNew(patches []page.Patch, cells []patchedCells, changes []rows.Change) {
	for i := range patches {
		p := &patches[i]
		for p.New = p.Old; len(changes) > 0 && (i == len(patches)-1 || page.Below(changes[0].Key, cells[i].hi)); {
			if changes[0].Deleted {
				p.New--
			} else if !changes[0].Replaces {
				p.New++
			}
			changes = changes[1:]
		}
	}
}

// endPatches follows the edit of each page. It has patches and is to be the hasher's next tree, or is left out.
func (b *application) endPatches(patched bool, changes []rows.Change) {
	x, last := &b.prover, notedPage{}
	if len(x.noted) > 0 {
		last = x.noted[len(x.noted)-1]
	}
	if !patched {
		x.patches, x.encoded, last.cells = x.patches[:last.patchesEnd], x.encoded[:last.encodedEnd], 0
		x.noted = append(x.noted, last)
		return
	}
	countNew(x.patches[last.patchesEnd:], b.patched, changes)
	x.noted = append(x.noted, notedPage{len(b.hasher.Sums), len(x.offsets), len(x.patches), len(x.encoded)})
}

// endGroup writes out the noted pages, whose new trees f has hashed.
func (x *prover) endGroup(f *page.Forest) {
	var last notedPage
	for _, p := range x.noted {
		// The tops are put together behind the patches, since their length goes first.
		end := len(x.encoded)
		if p.cells > 0 {
			x.encoded = f.Tree(p.tree).AppendShared(x.encoded, p.cells, x.patches[last.patchesEnd:p.patchesEnd])
		}
		patches, tops := x.encoded[last.encodedEnd:p.encodedEnd], x.encoded[end:]
		x.reserve(len(patches) + len(tops) + 2*binary.MaxVarintLen32)
		if x.out = appendField(x.out, patches); p.cells > 0 {
			x.out = appendField(x.out, tops)
		}
		last, x.encoded, x.pagesLeft = p, x.encoded[:end], x.pagesLeft-1
	}
	x.noted, x.patches, x.encoded = x.noted[:0], x.patches[:0], x.encoded[:0]
}

// reserve makes room for one page's entry. If it must grow for that, it also makes room for the pages to come.
func (x *prover) reserve(sizeBytes int) {
	const usualBytes = 900
	if len(x.out)+sizeBytes > cap(x.out) {
		old, more := x.out, min(max(x.pagesLeft*usualBytes, len(x.out)/4), MaxMultiproofBytes/2)
		x.out = append(spare.Take(len(old)+sizeBytes+more), old...)
		spare.Give(old)
	}
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// A fieldReader takes a multiproof apart. After a fault it gives only zeros and empty fields.
type fieldReader struct {
	rest   []byte
	failed bool
}

func (r *fieldReader) number(most int) int {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || n > uint64(most) {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[size:]
	return int(n)
}

func (r *fieldReader) field(mostBytes int) (field []byte) {
	if n := r.number(mostBytes); n <= len(r.rest) {
		field, r.rest = r.rest[:n:n], r.rest[n:]
	} else {
		r.rest, r.failed = nil, true
	}
	return field
}

// page returns the entry of the next page, or nil if it has none.
func (r *fieldReader) page() []byte {
	start := r.rest
	if len(start) == 0 || len(r.field(MaxMultiproofBytes)) == 0 {
		return nil
	}
	r.field(MaxMultiproofBytes)
	// Each length says where the next is, so without this they would be waited for one by one.
	const aheadBytes = 4 << 10
	size := len(start) - len(r.rest)
	prefetch.Slice(start[min(len(start), aheadBytes):min(len(start), aheadBytes+size)])
	return start[:size]
}

// patchedCells are the outer fences of a patch's old cells, and the keys of the first and the last.
type patchedCells struct{ lo, hi, first, last []byte }

// readPatches gives d the entries of its patches alone, and returns the rest of its multiproof.
func (b *application) readPatches(d *draft) (patches []page.Patch, tops []byte, ok bool) {
	whole := fieldReader{rest: d.multiproof}
	r := fieldReader{rest: whole.field(MaxMultiproofBytes)}
	cells, end := r.number(page.MaxSparseCells), 0
	patches, b.patched, b.read = b.givenPatches[:0], b.patched[:0], b.read[:0]
	for len(r.rest) > 0 {
		p := page.Patch{At: end + r.number(cells-end)}
		if p.Old = r.number(cells - p.At); p.Old == 0 {
			return nil, nil, false
		}
		c := patchedCells{lo: r.field(page.MaxKeyBytes), hi: r.field(page.MaxKeyBytes)}
		for i := range p.Old {
			row := rows.Row(r.rest)
			if !row.IsRecord() {
				return nil, nil, false
			}
			if b.read, r.rest, c.last = b.read.Add(row), r.rest[row.Size():], row.Key(); i == 0 {
				c.first = c.last
			}
		}
		patches, b.patched, end = append(patches, p), append(b.patched, c), p.At+p.Old
	}
	d.entries, d.count, b.givenPatches = b.read, int32(cells), patches
	return patches, whole.field(MaxMultiproofBytes), !r.failed && !whole.failed
}

// editProven is edit for a page that only the multiproof has. It gives b.sparse the old tree and the
// new. Nothing that it does may be kept unless the old digest then turns out to be the slot's.
func (b *application) editProven(d *draft, order []int32) (changed bool, _ error) {
	patches, tops, ok := b.readPatches(d)
	if !ok || !b.patchesHold(order) || b.visits(order) {
		return false, errBadMultiproof
	}
	cells, first, e := int(d.count), len(b.changes), d.entries
	for i, p := range patches {
		e = b.addCells(e, p.Old, &b.patched[i])
	}
	changed = b.edit(d, order)
	changes := b.changes[first:]
	countNew(patches, b.patched, changes)
	if last := patches[len(patches)-1]; last.At+last.Old < cells && slices.ContainsFunc(changes, inserts) {
		d.appended = false // The end of the patches is not that of the page.
	}
	e, d.entries = d.entries, nil
	for i, p := range patches {
		// Deleting a cell moves the fences of its neighbours, so those must be in the patch too.
		c := &b.patched[i]
		if p.At > 0 && deletes(changes, c.first) || p.At+p.Old < cells && deletes(changes, c.last) {
			return false, errBadMultiproof
		}
		e = b.addCells(e, p.New, c)
	}
	if d.hashed = true; !b.keepsItsFences(d) || !b.sparse.EndPage(d.slot, cells, patches, tops) {
		return false, errBadMultiproof
	}
	return changed, nil
}

// patchesHold reports whether the key of each write lies in one of b.patched.
func (b *application) patchesHold(order []int32) bool {
	patched := b.patched
	for _, i := range order {
		for len(patched) > 0 && !page.Within(b.writes[i].Key, patched[0].lo, patched[0].hi) {
			patched = patched[1:]
		}
	}
	return len(patched) > 0
}

func inserts(c rows.Change) bool { return !c.Replaces }

func deletes(changes []rows.Change, key []byte) bool {
	if len(changes) > 1 {
		changes = state.ChangesFrom(changes, key)
	}
	return len(changes) > 0 && changes[0].Deleted && bytes.Equal(changes[0].Key, key)
}

// addCells gives b.sparse up to count of the first entries as the cells of a patch, and returns the others.
func (b *application) addCells(e entries, count int, patch *patchedCells) entries {
	for c := (page.Cell{Hi: patch.lo}); count > 0 && len(e) > 0; count-- {
		c.Lo, c.Hi, c.Key, c.ValueHash = c.Hi, patch.hi, e.Key(), *e.Row().Hash()
		if e = e.Rest(); count > 1 && len(e) > 0 {
			c.Hi = page.Fence(c.Key, e.Key())
		}
		b.sparse.AddCell(&c)
	}
	return e
}
