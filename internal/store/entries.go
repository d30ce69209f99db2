package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/page"
	"github.com/shardroot/shardroot/internal/scheme"
)

// entries is a page's records as memory holds them: free of pointers, in key
// order, each as its key's length (2 bytes), its value's length (4), the
// value's hash and the key. It never comes from outside the process.
type entries []byte

const (
	entryHashAt = 6
	entryKeyAt  = entryHashAt + sha256.Size
)

// The methods from size to rest concern the first entry.

func (e entries) size() int { return entryKeyAt + int(binary.LittleEndian.Uint16(e)) }

func (e entries) key() []byte { return e[entryKeyAt:e.size():e.size()] }

func (e entries) hash() *[sha256.Size]byte { return (*[sha256.Size]byte)(e[entryHashAt:]) }

// recordBytes returns the length of the key and the value.
func (e entries) recordBytes() int64 {
	return int64(binary.LittleEndian.Uint16(e)) + int64(binary.LittleEndian.Uint32(e[2:]))
}

func (e entries) rest() entries { return e[e.size():] }

// seek returns the entries from key on, and whether the first is key's.
func (e entries) seek(key []byte) (entries, bool) {
	for ; len(e) > 0; e = e.rest() {
		if c := bytes.Compare(e.key(), key); c >= 0 {
			return e, c == 0
		}
	}
	return nil, false
}

// warm brings pages into the processor's cache. Walking a cold page waits for
// each line in turn, because each entry says where the next one is.
func warm(pages []entries) {
	const lineBytes, mostBytes = 64, 16 << 10
	var sum byte
	for at, more := 0, true; more && at < mostBytes; at += lineBytes {
		more = false
		for _, e := range pages {
			if at < len(e) {
				sum, more = sum+e[at], true
			}
		}
	}
	runtime.KeepAlive(sum)
}

// totals counts the records and their bytes.
func (e entries) totals() (t totals) {
	for ; len(e) > 0; e = e.rest() {
		t.records++
		t.bytes += e.recordBytes()
	}
	return t
}

func (e entries) add(key []byte, hash *[sha256.Size]byte, valueBytes int) entries {
	e = binary.LittleEndian.AppendUint16(e, uint16(len(key)))
	e = binary.LittleEndian.AppendUint32(e, uint32(valueBytes))
	return append(append(e, hash[:]...), key...)
}

// with returns a copy of e after changes, which are in key order.
func (e entries) with(changes []change) entries {
	size := len(e)
	for i := range changes {
		size += entryKeyAt + len(changes[i].Key)
	}
	out := slices.Grow(entries(nil), size)
	for i := range changes {
		c := &changes[i]
		tail, found := e.seek(c.Key)
		out = append(out, e[:len(e)-len(tail)]...)
		if e = tail; found {
			e = e.rest()
		}
		if !c.deleted {
			out = out.add(c.Key, &c.ValueHash, len(c.value))
		}
	}
	return append(out, e...)
}

// appendRecords appends the records to dst. Their keys alias e.
func (e entries) appendRecords(dst []page.Record) []page.Record {
	for ; len(e) > 0; e = e.rest() {
		dst = append(dst, page.Record{Key: e.key(), ValueHash: *e.hash()})
	}
	return dst
}

var scratchPages = sync.Pool{New: func() any { return new(page.Page) }}

// digest returns the digest of the page that holds e between lo and hi.
func (s *Store) digest(shard, slot uint32, lo, hi []byte, e entries) scheme.Scalar {
	p := scratchPages.Get().(*page.Page)
	defer scratchPages.Put(p)
	*p = page.Page{Lo: lo, Hi: hi, Records: e.appendRecords(p.Records[:0])}
	return page.Digest(s.params, shard, slot, p)
}
