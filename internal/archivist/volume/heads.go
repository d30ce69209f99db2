package volume

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is the form in which a Writer remembers pages.

// A head has some ascending keys, each with the hash of its value, which is all that a page's digest is made of.
// An entry is the key's length in two bytes, the key and the hash. Among edits, the length may have the deletedBit.
type head []byte

const (
	lengthBytes = 2
	deletedBit  = 1 << 15
)

// key returns that of the first entry.
func (h head) key() []byte {
	return h[lengthBytes : lengthBytes+binary.LittleEndian.Uint16(h)&^deletedBit]
}

func (h head) deleted() bool { return binary.LittleEndian.Uint16(h)&deletedBit != 0 }

// firstBytes returns the length of the first entry.
func (h head) firstBytes() int {
	return lengthBytes + int(binary.LittleEndian.Uint16(h)&^deletedBit) + sha256.Size
}

func (h head) valueHash() *[sha256.Size]byte {
	return (*[sha256.Size]byte)(h[h.firstBytes()-sha256.Size:])
}

// with appends an entry.
func (h head) with(key []byte, valueHash *[sha256.Size]byte, deleted bool) head {
	length := uint16(len(key))
	if deleted {
		length |= deletedBit
	}
	return append(append(binary.LittleEndian.AppendUint16(h, length), key...), valueHash[:]...)
}

// entries yields h from each of its entries on.
func (h head) entries() iter.Seq[head] {
	return func(yield func(head) bool) {
		for len(h) > 0 && yield(h) {
			h = h[h.firstBytes():]
		}
	}
}

// cut returns the entries before a key, and the others.
func (h head) cut(key []byte) (before, rest head) {
	for rest = h; len(rest) > 0 && bytes.Compare(rest.key(), key) < 0; {
		rest = rest[rest.firstBytes():]
	}
	return h[:len(h)-len(rest)], rest
}

// below is cut at a bound, of which an empty one is above all keys.
func (h head) below(hi []byte) (before, rest head) {
	if len(hi) == 0 {
		return h, nil
	}
	return h.cut(hi)
}

// appendEdited appends older after some edits. Deletions stay among its entries if it is itself a list of edits.
func (h head) appendEdited(older, edits head, keepDeletions bool) head {
	for e := range edits.entries() {
		var before head
		if before, older = older.cut(e.key()); len(older) > 0 && bytes.Equal(older.key(), e.key()) {
			older = older[older.firstBytes():]
		}
		if h = append(h, before...); keepDeletions || !e.deleted() {
			h = append(h, e[:e.firstBytes()]...)
		}
	}
	return append(h, older...)
}

// appendWritten appends an entry for each of some ascending writes.
func (h head) appendWritten(written []wire.Written) head {
	const atOnce = 64
	var messages [atOnce]page.Message
	var sums [atOnce][sha256.Size]byte
	for len(written) > 0 {
		some := written[:min(len(written), atOnce)]
		for i := range some {
			messages[i] = page.Message{Data: some[i].Value, Sum: &sums[i]}
		}
		page.SumAll(messages[:len(some)])
		for i := range some {
			h = h.with(some[i].Key, &sums[i], some[i].Deleted)
		}
		written = written[len(some):]
	}
	return h
}
