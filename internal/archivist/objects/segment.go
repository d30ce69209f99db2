package objects

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is the format of segments and parts. docs/formats.md describes it.

const (
	segmentMagic, partMagic = "shardroot segment 1\n", "shardroot blobs 1\n"
	// An object takes nothing more once it has fullBytes. A reader refuses one of over maxObjectBytes.
	fullBytes, maxObjectBytes = 4 << 20, 256 << 20
	maxSegmentEpochs          = 1024
)

// A segment is some epochs in a row.
type segment []Epoch

func (s segment) repeatsTable(i int) bool { return i > 0 && bytes.Equal(s[i].table, s[i-1].table) }

func (s segment) encode() []byte {
	bytes := len(segmentMagic)
	for i := range s {
		if bytes += 2*mostFramingBytes + len(s[i].SignedRoot); !s.repeatsTable(i) {
			bytes += len(s[i].table)
		}
		for _, b := range s[i].blobs() {
			bytes += b.mostBytes()
		}
	}
	object := append(make([]byte, 0, bytes), segmentMagic...)
	for i := range s {
		e := &s[i]
		table := piece{kind: tablePiece, epoch: e.Number, body: e.table}
		if s.repeatsTable(i) {
			table.body = nil
		}
		object = table.appendTo(piece{kind: rootPiece, epoch: e.Number, body: e.SignedRoot}.appendTo(object))
		for c, b := range e.blobs() {
			object = appendBlob(object, e.Number, c, b)
		}
	}
	return object
}

// decodeSegment returns each of some epochs, with what an object has of it. It reports whether nothing seems to be missing.
func decodeSegment(object []byte, epochs wire.Epochs) (s segment, whole bool) {
	s, end, whole := make(segment, epochs.End-epochs.First), len(segmentMagic), true
	for p := range piecesOf(object, end) {
		_, follows := pieceAt(object, end)
		if whole, end = whole && follows && epochs.Has(p.epoch), p.end; !epochs.Has(p.epoch) {
			continue
		}
		i := p.epoch - epochs.First
		switch b, isBlob := p.blob(); {
		case isBlob:
			s[i].Changes = p.addTo(s[i].Changes, b)
		case p.kind == rootPiece:
			s[i].SignedRoot = p.body
		case p.kind == tablePiece && len(p.body) > 0:
			s[i].table = p.body
		case p.kind == tablePiece && i > 0:
			s[i].table = s[i-1].table
		default:
			whole = false
		}
	}
	for i := range s {
		s[i].Number, whole = epochs.First+uint64(i), whole && s[i].SignedRoot != nil && s[i].table != nil
	}
	return s, whole && end == len(object)
}

// An Epoch is what a run has of one.
type Epoch struct {
	Number     uint64
	SignedRoot []byte
	// Changes has the shards that are not as in the epoch before, and not lacked.
	Changes []Change
	table   []byte
	// unchecked says that it comes from Remains.
	unchecked bool
}

// Table returns the shards that overlap the archive's keys.
func (e *Epoch) Table() (t Table, _ error) {
	if err := codec.Decode(e.table, &t); err != nil {
		return nil, fmt.Errorf("epoch %d: %w: %w", e.Number, ErrDamaged, err)
	}
	return t, nil
}

// Change returns a shard's, or nil.
func (e *Epoch) Change(shard uint32) *Change {
	if i := slices.IndexFunc(e.Changes, func(c Change) bool { return c.Shard == shard }); i >= 0 {
		return &e.Changes[i]
	}
	return nil
}

// A Shard is one at an epoch.
type Shard struct {
	Number uint32
	Lo, Hi []byte
	Seq    uint64
	Data   curve.Compressed
	// top is its opening of the top levels, backwards, so that it ends as its neighbour's does.
	top []byte
	// Lacked says that the archive went on without its records.
	Lacked bool
}

// SetTop takes an A for each top level, and then B.
func (s *Shard) SetTop(points []curve.Compressed) {
	s.top = make([]byte, 0, len(points)*len(s.Data))
	for _, p := range slices.Backward(points) {
		s.top = append(s.top, p[:]...)
	}
}

// Fill gives a sealed shard its seq, data and top opening, and reports whether those are well formed.
func (s *Shard) Fill(levels int, sealed *wire.SealedShard) bool {
	if len(s.top) != (levels+1)*len(s.Data) {
		return false
	}
	var packed []curve.Compressed
	for point := range slices.Chunk(s.top, len(s.Data)) {
		packed = append(packed, curve.Compressed(point))
	}
	slices.Reverse(packed)
	points := make([]commitment.Point, levels+2)
	if !curve.Decompress(points, append(packed, s.Data)) {
		return false
	}
	sealed.Cut.Seq, sealed.TopA, sealed.TopB, sealed.Data = s.Seq, points[:levels], points[levels], points[levels+1]
	return true
}

// A Table has neighbouring shards, in key order.
type Table []Shard

// Walk implements codec.Walker.
func (t *Table) Walk(c *codec.C) {
	var before Shard
	first := true
	codec.Each(c, (*[]Shard)(t), func(c *codec.C, s *Shard) {
		if codec.Uint(c, &s.Number); first {
			c.Bytes(&s.Lo)
		} else if len(before.Hi) == 0 {
			c.Fail("a shard follows the last")
		} else if c.Decoding() {
			s.Lo = before.Hi
		}
		if c.Bytes(&s.Hi); !page.Below(s.Lo, s.Hi) {
			c.Fail("a shard has no keys")
		}
		codec.Uint(c, &s.Seq)
		c.Fixed(s.Data[:])
		c.BytesAfter(&s.top, before.top)
		c.Bool(&s.Lacked)
		before, first = *s, false
	})
	if len(*t) == 0 {
		c.Fail("a table has no shards")
	}
}

// Find returns a shard, or nil.
func (t Table) Find(number uint32) *Shard {
	if i := slices.IndexFunc(t, func(s Shard) bool { return s.Number == number }); i >= 0 {
		return &t[i]
	}
	return nil
}

// Over returns the shards that overlap some keys, or nil unless they cover those.
func (t Table) Over(lo, hi []byte) Table {
	first, _ := slices.BinarySearchFunc(t, lo, func(s Shard, lo []byte) int {
		if page.Below(lo, s.Hi) {
			return 1
		}
		return -1
	})
	if first == len(t) || bytes.Compare(t[first].Lo, lo) > 0 {
		return nil
	}
	for last := first; last < len(t); last++ {
		if len(t[last].Hi) == 0 || !page.Below(t[last].Hi, hi) {
			return t[first : last+1]
		}
	}
	return nil
}

// Lacking counts the shards that are lacked.
func (t Table) Lacking() (count uint32) {
	for i := range t {
		if t[i].Lacked {
			count++
		}
	}
	return count
}

// A Change takes a shard to its cut at an epoch.
type Change struct {
	Shard uint32
	// Whole says that Rows has all its records. Otherwise it has the keys that were written since the epoch before.
	Whole bool
	// Pages is a wire.PageEdits, and each of Rows some rows. Those ascend.
	Pages Blob
	Rows  []Blob
}

// A Blob is some bytes, which lie in their segment or in a part.
type Blob struct {
	// From is the first key of some rows.
	From []byte
	// data is empty if the bytes are those from offset to end in a part of the blob's epoch.
	data        []byte
	part        wire.Hash
	offset, end uint32
}

// Walk implements codec.Walker. The data come last.
func (b *Blob) Walk(c *codec.C) {
	c.Bytes(&b.From)
	if c.Bytes(&b.data); len(b.data) == 0 {
		b.part.Walk(c)
		codec.Uint(c, &b.offset)
		codec.Uint(c, &b.end)
	}
}

// mostBytes bounds the length of b's piece.
func (b *Blob) mostBytes() int { return mostFramingBytes + len(b.From) + len(b.data) }

// endAt has b stand for the same bytes in a part, where its piece has that end.
func (b *Blob) endAt(end int) { b.offset, b.end, b.data = uint32(end-len(b.data)), uint32(end), nil }

// blobs yields all of an epoch's, each with its change.
func (e *Epoch) blobs() iter.Seq2[*Change, *Blob] {
	return func(yield func(*Change, *Blob) bool) {
		for i := range e.Changes {
			c := &e.Changes[i]
			more := yield(c, &c.Pages)
			for k := 0; k < len(c.Rows) && more; k++ {
				more = yield(c, &c.Rows[k])
			}
			if !more {
				return
			}
		}
	}
}

func (e *Epoch) partName(b *Blob) name {
	return name{isPart: true, first: e.Number, last: e.Number, hash: b.part}
}

// parts returns those that s refers to.
func (s segment) parts() map[name]bool {
	all := map[name]bool{}
	for i := range s {
		for _, b := range s[i].blobs() {
			if len(b.data) == 0 {
				all[s[i].partName(b)] = true
			}
		}
	}
	return all
}
