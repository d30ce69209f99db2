package rows

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// Entries are a page's records in key order, as both memory and tables hold them.
// Each is a Row and then its leaf: the hash of its cell, or else one that starts with eight
// zeros. A true leaf that does so is only computed again.
//
// The methods from Row to Rest concern the first entry.
type Entries []byte

// EntryBytes is the length of an entry without its key.
const EntryBytes = KeyAt + page.HashBytes

// Row returns the record.
func (e Entries) Row() Row { return Row(e) }

// Size returns the length of the entry.
func (e Entries) Size() int { return Row(e).Size() + page.HashBytes }

// after returns where the entry at an offset ends.
func (e Entries) after(at int) int {
	return at + EntryBytes + int(binary.LittleEndian.Uint16(e[at:at+2]))
}

// Key returns the record's key.
func (e Entries) Key() []byte { return Row(e).Key() }

// Leaf returns the hash of the record's cell.
func (e Entries) Leaf() *page.Hash { return (*page.Hash)(e[Row(e).Size():]) }

// DropLeaf must be called when either fence of the cell moves. e may be empty.
func (e Entries) DropLeaf() {
	if len(e) > 0 {
		binary.LittleEndian.PutUint64(e[Row(e).Size():], 0)
	}
}

// RecordBytes returns the length of the key and the value.
func (e Entries) RecordBytes() int64 { return int64(len(e.Key()) + Row(e).ValueBytes()) }

// Rest returns the entries after the first.
func (e Entries) Rest() Entries { return e[e.Size():] }

// DropLeaves has every cell hashed again.
func (e Entries) DropLeaves() {
	for ; len(e) > 0; e = e.Rest() {
		e.DropLeaf()
	}
}

// Totals counts the records, and the bytes of their keys and values.
func (e Entries) Totals() (records, bytes int64) {
	for ; len(e) > 0; e = e.Rest() {
		records++
		bytes += e.RecordBytes()
	}
	return records, bytes
}

// AppendOffsets appends where each entry starts.
func (e Entries) AppendOffsets(dst []int32) []int32 {
	at := 0
	if len(e) > 0 {
		size, keyBytes := e.Size(), binary.LittleEndian.Uint16(e) // as in passBelow
		for ; at < len(e) && binary.LittleEndian.Uint16(e[at:at+2]) == keyBytes; at += size {
			dst = append(dst, int32(at))
		}
	}
	for ; at < len(e); at = e.after(at) {
		dst = append(dst, int32(at))
	}
	return dst
}

// Add appends a record without a leaf.
func (e Entries) Add(r Row) Entries { return withoutLeaf(append(e, r[:r.Size()]...)) }

// AddChange appends the record that c gives its key, without a leaf.
func (e Entries) AddChange(c *Change) Entries { return withoutLeaf(c.AppendRow(e)) }

// AddUnhashed appends a record whose value hash and leaf are yet to be filled in.
func (e Entries) AddUnhashed(key []byte, valueBytes int, seq uint64) Entries {
	at := len(e)
	e = slices.Grow(e, EntryBytes+len(key))[:at+EntryBytes+len(key)]
	binary.LittleEndian.PutUint16(e[at:], uint16(len(key)))
	binary.LittleEndian.PutUint64(e[at+2:], seq<<seqShift|uint64(valueBytes))
	copy(e[at+KeyAt:], key)
	return e
}

func withoutLeaf(e Entries) Entries {
	e = slices.Grow(e, page.HashBytes)[:len(e)+page.HashBytes]
	*(*page.Hash)(e[len(e)-page.HashBytes:]) = page.Hash{}
	return e
}

// A Cursor moves through entries in key order.
type Cursor struct {
	// From starts at the cursor, and Previous one entry before, unless that is the start.
	Previous, From Entries
}

// Seek moves on to key or the first key after it, and reports whether key is there.
func (c *Cursor) Seek(key []byte) bool {
	e, found := c.From, false
	previous, at := e.skipBelow(key)
	for at < len(e) {
		if order := bytes.Compare(e[at:].Key(), key); order >= 0 {
			found = order == 0
			break
		}
		previous, at = at, at+e[at:].Size()
	}
	if c.From = e[at:]; previous >= 0 {
		c.Previous = e[previous:]
	}
	return found
}

// skipBelow passes all but a few of the entries whose keys are below key. It returns
// where the last of those that it has passed starts, or -1, and where the next does.
func (e Entries) skipBelow(key []byte) (previous, at int) {
	if len(e) == 0 {
		return -1, 0
	}
	prefix := PrefixOf(key)
	at, size := e.passBelow(prefix)
	if previous = max(at-size, -1); at == len(e) || PrefixOf(e[at:].Key()) > prefix {
		return previous, at
	}
	// Names differ in length, and start alike. Only one of every few is compared.
	const few = 6
	for at < len(e) {
		last, next := at, at
		for n := 0; n < few && next < len(e); n++ {
			last, next = next, e.after(next)
		}
		if bytes.Compare(e[last+KeyAt:next-page.HashBytes], key) >= 0 {
			break
		}
		previous, at = last, next
	}
	return previous, at
}

// passBelow returns how many bytes at the start of e are entries of the first one's size whose
// keys start below prefix, and that size. Knowing it, the processor need not wait for each
// entry to learn where the next one is.
func (e Entries) passBelow(prefix uint64) (passed, size int) {
	size, keyBytes := e.Size(), binary.LittleEndian.Uint16(e)
	// Of a short key this reads the leaf too, which only makes it stop sooner.
	for ; passed+size <= len(e); passed += size {
		head := e[passed:][:KeyAt+8]
		if binary.LittleEndian.Uint16(head) != keyBytes || binary.BigEndian.Uint64(head[KeyAt:]) >= prefix {
			break
		}
	}
	return passed, size
}

// AddChanged appends old after changes, which are in key order. It drops, in old
// too, the leaves that the changes make wrong.
func (e Entries) AddChanged(old Entries, changes []Change) Entries {
	last := -1 // where the last entry of e starts
	for i := range changes {
		c, at := &changes[i], Cursor{From: old}
		found := at.Seek(c.Key)
		if at.Previous != nil {
			last = len(e) + len(old) - len(at.Previous)
		}
		if e, old = append(e, old[:len(old)-len(at.From)]...), at.From; found {
			old = old.Rest()
		}
		before := Entries(nil)
		if last >= 0 {
			before = e[last:]
		}
		if c.Deleted {
			before.DropLeaf()
			old.DropLeaf()
		} else if !found {
			cellOf(c.Key, before, old).DropLeaf()
		}
		if !c.Deleted {
			last, e = len(e), e.AddChange(c)
		}
	}
	return append(e, old...)
}

// Change is AddChanged for the entries of e from an offset on, in e's own memory if that has the room.
func (e Entries) Change(from int, changes []Change) Entries {
	// Those entries move up by as much as the changes can add, so the result never overtakes them.
	gap := 0
	for i := range changes {
		gap += EntryBytes + len(changes[i].Key)
	}
	if len(e)+gap > cap(e) {
		return append(make(Entries, 0, len(e)+gap+len(e)/8), e[:from]...).AddChanged(e[from:], changes)
	}
	old := e[from+gap : len(e)+gap]
	copy(old, e[from:])
	return e[:from].AddChanged(old, changes)
}

// cellOf returns the one of two neighbours whose cell holds a key between them. Either may be missing.
// To insert the key cuts that cell in two, and moves no other fence.
func cellOf(key []byte, before, after Entries) Entries {
	if len(before) == 0 || len(after) > 0 && page.Shared(before.Key(), key) < page.Shared(key, after.Key()) {
		return after
	}
	return before
}

// Locate returns the index of the cell that holds key, and a cursor at that cell.
func (e Entries) Locate(key []byte) (i int, at Cursor) {
	if at.From = e; len(e) > 0 {
		// The last entry that is below key may still hold it.
		if passed, size := e.passBelow(PrefixOf(key)); passed > size {
			i, at = passed/size-1, Cursor{e[passed-2*size:], e[passed-size:]}
		}
	}
	for ; len(at.From) > 0; i++ {
		next := at.From.Rest()
		if len(next) == 0 || bytes.Compare(key, next.Key()) < 0 && bytes.Compare(key, page.Fence(at.From.Key(), next.Key())) < 0 {
			break
		}
		at = Cursor{at.From, next}
	}
	return i, at
}

// Cells returns those of the entries [from, to) that there are, and the fences around them, given the fences around e.
func (e Entries) Cells(from, to int, lo, hi []byte) (_ Entries, newLo, newHi []byte) {
	start, previous, at := 0, 0, 0
	for i := 1; i <= to && at < len(e); i++ {
		if previous, at = at, at+e[at:].Size(); i == from && at < len(e) {
			start, lo = at, page.Fence(e[previous:].Key(), e[at:].Key())
		}
	}
	if at < len(e) {
		hi = page.Fence(e[previous:].Key(), e[at:].Key())
	}
	return e[start:at], lo, hi
}

// Records returns a copy of the records, which make count cells.
func (e Entries) Records(count int) []page.Record {
	return e.AppendRecords(make([]page.Record, 0, count), make([]byte, 0, max(0, len(e)-count*EntryBytes)))
}

// AppendRecords appends a copy of the records, whose keys it appends to keys.
func (e Entries) AppendRecords(records []page.Record, keys []byte) []page.Record {
	for ; len(e) > 0; e = e.Rest() {
		at := len(keys)
		keys = append(keys, e.Key()...)
		records = append(records, page.Record{Key: keys[at:len(keys):len(keys)], ValueHash: *e.Row().Hash()})
	}
	return records
}
