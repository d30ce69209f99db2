package upgrade

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254/fr"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

const seqBytes = 8

// lowerRow returns the least row key of key and all later keys.
func lowerRow(key []byte) []byte {
	return append([]byte{recordRow}, bytes.ReplaceAll(key, []byte{0}, []byte{0, 0xff})...)
}

// upperRow returns the row key that ends a range of keys at the bound hi.
func upperRow(hi []byte) []byte {
	if len(hi) == 0 {
		return []byte{recordRow + 1}
	}
	return lowerRow(hi)
}

// parseRecord returns a copy of what a record row says, or false if it is malformed.
func parseRecord(key, value []byte) (c rows.Change, ok bool) {
	end := len(key) - 2 - seqBytes
	if end <= 1 {
		return c, false
	}
	c.Key = bytes.ReplaceAll(key[1:end], []byte{0, 0xff}, []byte{0})
	c.Seq = ^binary.BigEndian.Uint64(key[end+2:])
	if c.Deleted = len(value) < sha256.Size; !c.Deleted {
		c.ValueHash, c.Value = [sha256.Size]byte(value), bytes.Clone(value[sha256.Size:])
	}
	return c, len(c.Key) <= page.MaxKeyBytes && len(c.Value) <= page.MaxValueBytes && c.Seq <= rows.MaxSeq
}

// editRows returns the bounds of a shard's edit rows.
func editRows(shard uint32) (start, end []byte) {
	return binary.BigEndian.AppendUint32([]byte{stepRow}, shard), binary.BigEndian.AppendUint32([]byte{stepRow}, shard+1)
}

// An oldEdit says how one commit changed a shard.
type oldEdit struct {
	seq, epoch     uint64
	link           uint8
	previousSeq    uint64
	lo, hi         []byte
	records, bytes int64
	// position was sealed by positionEpoch.
	position      wire.Position
	positionEpoch uint64
	// pages encodes all the pages if whole, and otherwise the slots that changed since the edit previousSeq.
	whole bool
	pages []byte
}

// parseEdit decodes an edit row. The result aliases value.
func parseEdit(key, value []byte) (s oldEdit, ok bool) {
	const keyBytes = 1 + 4 + seqBytes
	if len(key) != keyBytes {
		return s, false
	}
	s.seq = binary.BigEndian.Uint64(key[keyBytes-seqBytes:])
	var meta []byte
	err := codec.Decode(value, codec.Func(func(c *codec.C) {
		c.Version(oldVersion)
		codec.Uint(c, &s.epoch)
		codec.Uint(c, &s.link)
		codec.Uint(c, &s.previousSeq)
		c.Bytes(&s.lo)
		c.Bytes(&s.hi)
		codec.Int(c, &s.records)
		codec.Int(c, &s.bytes)
		codec.Int(c, new(int64)) // a count of garbage
		c.Bytes(&meta)
		c.Bytes(new([]byte)) // request ids
		c.Bool(&s.whole)
		c.Bytes(&s.pages)
	}))
	return s, err == nil && codec.Decode(meta, codec.Func(func(c *codec.C) {
		c.Version(oldVersion)
		s.position.Walk(c)
		codec.Uint(c, &s.positionEpoch)
		codec.Uint(c, new(uint64)) // the epoch from which it knew all request ids
	})) == nil
}

// eachEdit calls f with a shard's edits, oldest first. Each is valid during the call.
func (o *oldStore) eachEdit(shard uint32, f func(*oldEdit) error) error {
	start, end := editRows(shard)
	return o.scan(start, end, func(key, value []byte) error {
		if edit, ok := parseEdit(key, value); ok {
			return f(&edit)
		}
		return fmt.Errorf("the edit %x is malformed", key)
	})
}

// A pageList follows a shard's pages through its edits.
type pageList struct {
	bySlot map[uint32]wire.PageInfo // nil until a whole list has been read, and after a lost edit
	seq    uint64
}

// follow returns the pages after an edit in key order, or nil if they cannot be known.
func (l *pageList) follow(s *oldEdit) []wire.PageInfo {
	if s.whole {
		l.bySlot = map[uint32]wire.PageInfo{}
	}
	var edits []wire.PageInfo
	err := codec.Decode(s.pages, codec.Func(func(c *codec.C) { codec.Each(c, &edits, walkPage) }))
	if err != nil || l.bySlot == nil || !s.whole && s.previousSeq != l.seq {
		l.bySlot = nil
		return nil
	}
	for _, p := range edits {
		if p.Lo = bytes.Clone(p.Lo); p.Digest.IsZero() {
			delete(l.bySlot, p.Slot)
		} else {
			l.bySlot[p.Slot] = p
		}
	}
	l.seq = s.seq
	return slices.SortedFunc(maps.Values(l.bySlot), func(a, b wire.PageInfo) int { return bytes.Compare(a.Lo, b.Lo) })
}

// walkPage decodes an entry of a page list. A zero digest frees the slot.
func walkPage(c *codec.C, p *wire.PageInfo) {
	var digest [fr.Bytes]byte
	codec.Uint(c, &p.Slot)
	c.Bytes(&p.Lo)
	c.Fixed(digest[:])
	if p.Digest.SetBytesCanonical(digest[:]) != nil {
		c.Fail("not a digest")
	}
}
