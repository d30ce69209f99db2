package rows

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// This file finds a value by its hash without reading the head of its block. A proof whose page is in
// memory then reads a sector or two, where the whole block has fifty. What it finds is only a guess.

// offsets says where the values of a table's heads lie. It is made in memory, of the heads that pass through.
type offsets struct {
	mu sync.RWMutex
	// Each word is two bytes of a value's hash and then its length. A longLength is followed by the true one.
	// In a spill, two more follow with the value's Position.
	words []uint32
	spans []span // by block
	// closed says that they are forgotten, and no longer counted.
	closed bool
}

// retiredOffsets are those of every table that is no longer in use.
var retiredOffsets = offsets{closed: true}

// A span is one block's part of the words. It is zero until they are known.
type span struct{ from, to uint32 }

const longLength = 1<<16 - 1

func tagOf(hash *[sha256.Size]byte) uint32 { return uint32(binary.LittleEndian.Uint16(hash[:])) }

func (o *offsets) memoryBytes() int64 {
	return int64(cap(o.words)*4 + cap(o.spans)*int(unsafe.Sizeof(span{})))
}

// KeepOffsets says whether to remember, at four bytes a record, where the values lie of each head that is
// read or written from now on.
func (s *Set) KeepOffsets(keep bool) {
	if s.keepsOffsets.Swap(keep) == keep || keep {
		return
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, p := range s.parts {
		if p.table != nil {
			s.db.forgetOffsets(p.table, nil)
		}
	}
}

// KeepsOffsets returns what KeepOffsets was last told.
func (s *Set) KeepsOffsets() bool { return s.keepsOffsets.Load() }

// forgetOffsets replaces a table's offsets with nil or retiredOffsets.
func (db *DB) forgetOffsets(t *table, with *offsets) {
	o := t.offsets.Swap(with)
	if o == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	db.indexBytes.Add(-o.memoryBytes())
	o.words, o.spans, o.closed = nil, nil, true
}

// noteOffsets takes the head of a table's block i, in which trailerBytes follow each row. The table is
// expected to have heads of allHeadBytes.
func (db *DB) noteOffsets(t *table, i int, head Row, trailerBytes int, allHeadBytes func() int64) {
	o := t.offsets.Load()
	if o == nil {
		if o = new(offsets); !t.offsets.CompareAndSwap(nil, o) {
			return
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed || !head.sound(trailerBytes) || i < len(o.spans) && o.spans[i].to > 0 {
		return
	}
	before, from := o.memoryBytes(), len(o.words)
	if from == 0 {
		count := int(allHeadBytes()) / (head.Size() + trailerBytes)
		if trailerBytes == positionBytes {
			count *= 3
		}
		o.words = slices.Grow(o.words, count)
	}
	for ; head.sound(trailerBytes); head = head[head.Size()+trailerBytes:] {
		length := uint32(head.ValueBytes())
		if o.words = append(o.words, tagOf(head.Hash())<<16|min(length, longLength)); length >= longLength {
			o.words = append(o.words, length)
		}
		if trailerBytes == positionBytes {
			o.words = append(o.words, uint32(positionOf(head)), uint32(positionOf(head)>>32))
		}
	}
	o.spans = append(o.spans, make([]span, max(i+1, len(t.blocks), len(o.spans))-len(o.spans))...)
	o.spans[i] = span{uint32(from), uint32(len(o.words))}
	db.indexBytes.Add(o.memoryBytes() - before)
}

// trimOffsets frees the spare room in the offsets of a table that has just been written.
func (db *DB) trimOffsets(t *table) {
	if o := t.offsets.Load(); o != nil {
		before := o.memoryBytes()
		o.words, o.spans = slices.Clone(o.words), slices.Clone(o.spans)
		db.indexBytes.Add(o.memoryBytes() - before)
	}
}

func (t *table) headBytes() (sizeBytes int64) {
	for i := range t.blocks {
		sizeBytes += int64(t.blocks[i].headBytes)
	}
	return sizeBytes
}

// find returns where among the values of block i one with the hash probably lies, or in a spill its Position.
func (o *offsets) find(i int, hash *[sha256.Size]byte, spilled bool) (offset int64, length int, ok bool) {
	if o == nil {
		return 0, 0, false
	}
	o.mu.RLock()
	defer o.mu.RUnlock()
	if i >= len(o.spans) {
		return 0, 0, false
	}
	for words := o.words[o.spans[i].from:o.spans[i].to]; len(words) > 0; words = words[1:] {
		tag := words[0] >> 16
		if length = int(words[0] & longLength); length == longLength {
			length, words = int(words[1]), words[1:]
		}
		if spilled {
			offset, words = int64(words[1])|int64(words[2])<<32, words[2:]
		}
		if tag == tagOf(hash) {
			return offset, length, true
		}
		offset += int64(length)
	}
	return 0, 0, false
}

// WantValue asks for just the value that a key has or had, if memory says where that lies and it is not
// empty. After Run, Group().Bytes gives a guess, which must be compared with the hash.
func (r *Reader) WantValue(s *Set, key []byte, hash *[sha256.Size]byte) (_ disk.Ticket, ok bool) {
	if s == nil {
		return 0, false
	}
	var unsettled *part
	defer func() { s.settle(unsettled) }()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.parts) == 0 {
		return 0, false
	}
	p := s.parts[s.find(PrefixOf(key), key)]
	if p.unsettled() {
		unsettled = p
	}
	if row := p.rowWith(key, hash); row != nil {
		return r.wantLogged(positionOf(row), row.ValueBytes())
	}
	for _, t := range slices.Backward(p.spills) {
		if at, length, ok := t.offsets.Load().find(t.find(key), hash, true); ok {
			return r.wantLogged(seglog.Position(at), length)
		}
	}
	if t := p.table; t != nil {
		i := t.find(key)
		if offset, length, ok := t.offsets.Load().find(i, hash, false); ok && length > 0 {
			return r.reads.Add(t.file, t.blocks[i].at+t.blocks[i].rowBytes()+offset, length), true
		}
	}
	return 0, false
}

func (r *Reader) wantLogged(at seglog.Position, length int) (_ disk.Ticket, ok bool) {
	if f := r.db.log.File(at); f != nil && length > 0 {
		return r.reads.Add(f, at.Offset(), length), true
	}
	return 0, false
}

// rowWith returns the latest row that gives a key a value with the hash, or nil.
func (p *memory) rowWith(key []byte, hash *[sha256.Size]byte) Row {
	keyBits := p.keyBits(key)
	for _, r := range slices.Backward(p.index[p.sorted:]) {
		if r.keyBits() == keyBits && *p.row(r).Hash() == *hash {
			return p.row(r)
		}
	}
	for _, r := range p.index[p.search(0, keyBits, func() []byte { return key }):p.sorted] {
		if r.keyBits() != keyBits || !bytes.Equal(p.row(r).Key(), key) {
			break
		}
		if *p.row(r).Hash() == *hash {
			return p.row(r)
		}
	}
	return nil
}
