package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// entries is a page's records as memory holds them: free of pointers, in key
// order, each as
//
//	the key's length (2 bytes), the value's length (4), a stamp (4),
//	the hash of its cell or else zeros, the value's hash, the key
//
// It never comes from outside the process.
type entries []byte

const (
	entryBornAt = 6
	entryLeafAt = 10
	entryHashAt = entryLeafAt + page.HashBytes
	entryKeyAt  = entryHashAt + sha256.Size
)

// A stamp is the low half of a batch's seq. Stamps only choose the records of
// a page that is then checked against its digest, so wrapping costs a miss.
type stamp uint32

// The methods from size to rest concern the first entry.

func (e entries) size() int { return entryKeyAt + int(binary.LittleEndian.Uint16(e)) }

func (e entries) key() []byte { return e[entryKeyAt:e.size():e.size()] }

func (e entries) hash() *[sha256.Size]byte { return (*[sha256.Size]byte)(e[entryHashAt:]) }

func (e entries) valueBytes() int { return int(binary.LittleEndian.Uint32(e[2:])) }

// born returns the batch that wrote the record.
func (e entries) born() stamp { return stamp(binary.LittleEndian.Uint32(e[entryBornAt:])) }

func (e entries) leaf() *page.Hash { return (*page.Hash)(e[entryLeafAt:]) }

// hasLeaf may rarely be false of a true leaf, which is then computed again.
func (e entries) hasLeaf() bool { return binary.LittleEndian.Uint64(e[entryLeafAt:]) != 0 }

// dropLeaf must be called when either fence of the cell moves. e may be empty.
func (e entries) dropLeaf() {
	if len(e) > 0 {
		binary.LittleEndian.PutUint64(e[entryLeafAt:], 0)
	}
}

// recordBytes returns the length of the key and the value.
func (e entries) recordBytes() int64 { return int64(len(e.key()) + e.valueBytes()) }

func (e entries) rest() entries { return e[e.size():] }

// A cursor moves through entries in key order.
type cursor struct {
	// from starts at the cursor, and previous one entry before, unless that is the start.
	previous, from entries
}

// seek moves on to key or the first key after it, and reports whether key is there.
func (c *cursor) seek(key []byte) bool {
	for ; len(c.from) > 0; c.previous, c.from = c.from, c.from.rest() {
		if order := bytes.Compare(c.from.key(), key); order >= 0 {
			return order == 0
		}
	}
	return false
}

// cutAt returns the entries before key, the others, and whether those start with key.
func (e entries) cutAt(key []byte) (before, from entries, found bool) {
	c := cursor{from: e}
	found = c.seek(key)
	return e[:len(e)-len(c.from)], c.from, found
}

// totals counts the records and their bytes.
func (e entries) totals() (t totals) {
	for ; len(e) > 0; e = e.rest() {
		t.records++
		t.bytes += e.recordBytes()
	}
	return t
}

// add appends an entry without a leaf.
func (e entries) add(key []byte, hash *[sha256.Size]byte, valueBytes int, born stamp) entries {
	at := len(e)
	e = slices.Grow(e, entryKeyAt+len(key))[:at+entryKeyAt+len(key)]
	fresh := e[at:]
	binary.LittleEndian.PutUint16(fresh, uint16(len(key)))
	binary.LittleEndian.PutUint32(fresh[2:], uint32(valueBytes))
	binary.LittleEndian.PutUint32(fresh[entryBornAt:], uint32(born))
	*fresh.leaf(), *fresh.hash() = page.Hash{}, *hash
	copy(fresh[entryKeyAt:], key)
	return e
}

// addBare appends the first entry of from, without its leaf.
func (e entries) addBare(from entries) entries {
	return e.add(from.key(), from.hash(), from.valueBytes(), from.born())
}

// dropLeaves has every cell hashed again.
func (e entries) dropLeaves() {
	for ; len(e) > 0; e = e.rest() {
		e.dropLeaf()
	}
}

// locate returns the index of the cell that holds key, and the entries from
// the cell before and from that cell on.
func (e entries) locate(key []byte) (i int, previous, from entries) {
	for from = e; len(from) > 0; i++ {
		next := from.rest()
		if len(next) == 0 || bytes.Compare(key, next.key()) < 0 && bytes.Compare(key, page.Fence(from.key(), next.key())) < 0 {
			break
		}
		previous, from = from, next
	}
	return i, previous, from
}

// addChanged appends old after the changes of one batch, which are in key order.
func (e entries) addChanged(old entries, changes []change, batch stamp) entries {
	for i := range changes {
		c := &changes[i]
		before, from, found := old.cutAt(c.Key)
		if e, old = append(e, before...), from; found {
			old = old.rest()
		}
		if !c.deleted {
			e = e.add(c.Key, &c.ValueHash, len(c.value), batch)
		}
	}
	return append(e, old...)
}

// records returns a copy of the records, which make count cells.
func (e entries) records(count int) []page.Record {
	records, keys := make([]page.Record, 0, count), make([]byte, 0, max(0, len(e)-count*entryKeyAt))
	for ; len(e) > 0; e = e.rest() {
		at := len(keys)
		keys = append(keys, e.key()...)
		records = append(records, page.Record{Key: keys[at:len(keys):len(keys)], ValueHash: *e.hash()})
	}
	return records
}
