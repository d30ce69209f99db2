package cache

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds pages with their values, and makes one from an older one and the records that differ.

// A record is, in memory and on the wire:
//
//	the SHA-256 of the value, 32 bytes, which the receiver fills in if the value follows
//	the key's length, 2 bytes, little-endian
//	the value's length, or leftOut or deleted, 2 bytes
//	the key
//	the value, if it has a length
//
// A value of the type may go on with further records.
type record []byte

const (
	recordHeadBytes = sha256.Size + 4
	// A value that is longer than maxInlineBytes is left out of its page, and fetched when it is read.
	maxInlineBytes   = 16 << 10
	leftOut, deleted = math.MaxUint16, math.MaxUint16 - 1
)

func appendRecord(dst []byte, r *page.Record, valueField uint16, value []byte) []byte {
	dst = binary.LittleEndian.AppendUint16(append(dst, r.ValueHash[:]...), uint16(len(r.Key)))
	return append(append(binary.LittleEndian.AppendUint16(dst, valueField), r.Key...), value...)
}

func (r record) valueField() int { return int(binary.LittleEndian.Uint16(r[sha256.Size+2:])) }

func (r record) keyEnd() int {
	return recordHeadBytes + int(binary.LittleEndian.Uint16(r[sha256.Size:]))
}

func (r record) key() []byte { return r[recordHeadBytes:r.keyEnd():r.keyEnd()] }

func (r record) inline() bool { return r.valueField() < deleted }

func (r record) size() int {
	if r.inline() {
		return r.keyEnd() + r.valueField()
	}
	return r.keyEnd()
}

func (r record) value() []byte { return r[r.keyEnd():r.size():r.size()] }

func (r record) head() page.Record {
	return page.Record{Key: r.key(), ValueHash: [sha256.Size]byte(r)}
}

// A body is records that successive versions of a page share.
type body struct {
	records []byte
	counted uint64 // see Cache.weigh
}

// A heldPage is a page with its values and its tree. It is immutable, and has no pointer for each record.
type heldPage struct {
	shard, slot uint32
	wire.KeyRange
	digest scheme.Scalar
	tree   page.Tree
	// starts has the place of each record in the body, or counting on from its end, in extra.
	starts  []uint32
	body    *body
	extra   []byte
	counted uint64
}

func (p *heldPage) record(i int) record {
	at := int(p.starts[i])
	if at < len(p.body.records) {
		return p.body.records[at:]
	}
	return p.extra[at-len(p.body.records):]
}

// search returns the place of the first record at or after key.
func (p *heldPage) search(key []byte) int {
	return sort.Search(len(p.starts), func(i int) bool { return bytes.Compare(key, p.record(i).key()) <= 0 })
}

// fence returns the key at which cell i starts, or Hi after the last cell.
func (p *heldPage) fence(i int) []byte {
	switch {
	case i == 0:
		return p.Lo
	case i >= len(p.starts):
		return p.Hi
	}
	return page.Fence(p.record(i-1).key(), p.record(i).key())
}

// cell returns the cell that holds key, which lies in p's range, with its place.
func (p *heldPage) cell(key []byte) (int, page.Cell) {
	if len(p.starts) == 0 {
		return 0, page.Cell{Lo: p.Lo, Hi: p.Hi}
	}
	i := min(p.search(key), len(p.starts)-1)
	cell := page.Cell{Lo: p.fence(i)}
	if bytes.Compare(key, cell.Lo) < 0 {
		i--
		cell.Lo, cell.Hi = p.fence(i), cell.Lo
	} else {
		cell.Hi = p.fence(i + 1)
	}
	cell.Record = p.record(i).head()
	return i, cell
}

// heads returns p without its values, in the memory of room.
func (p *heldPage) heads(room []page.Record) *page.Page {
	room = room[:0]
	for i := range p.starts {
		room = append(room, p.record(i).head())
	}
	return &page.Page{Lo: p.Lo, Hi: p.Hi, Records: room}
}

// ownBytes is the memory of p beside its body.
func (p *heldPage) ownBytes() int64 {
	const structBytes, startBytes = 256, 4
	return int64(structBytes + len(p.Lo) + len(p.Hi) + len(p.tree)*page.HashBytes + startBytes*cap(p.starts) + cap(p.extra))
}

var errMalformed = errors.New("a page is malformed")

// A builder makes pages, and has the memory that it needs meanwhile.
type builder struct {
	params scheme.Params
	sent   []uint32 // the starts of the records that came
	starts []uint32
	extra  []byte
	values []page.Message
	heads  []page.Record
}

// parse finds the records that came, checks their order, and hashes their values.
func (b *builder) parse(p *wire.ProvenPage) error {
	if !p.Keys.Valid() {
		return errMalformed
	}
	b.sent, b.values = b.sent[:0], b.values[:0]
	var last []byte
	for at := 0; at < len(p.Records); {
		r := record(p.Records[at:])
		if len(r) < recordHeadBytes || len(r) < r.size() || len(r.key()) > page.MaxKeyBytes || bytes.Compare(last, r.key()) >= 0 || !p.Keys.Has(r.key()) {
			return errMalformed
		}
		if r.inline() {
			b.values = append(b.values, page.Message{Data: r.value(), Sum: (*[sha256.Size]byte)(r)})
		}
		b.sent, last, at = append(b.sent, uint32(at)), r.key(), at+r.size()
	}
	page.SumAll(b.values)
	return nil
}

// build returns the page that has the records which came, and for other keys those of base. That is
// some touching pages, or none. The caller has yet to check the page's digest.
func (b *builder) build(shard uint32, sent *wire.ProvenPage, base []*entry) (*heldPage, error) {
	if err := b.parse(sent); err != nil {
		return nil, err
	}
	if base = overlapping(base, sent.Keys); len(base) == 1 && len(b.sent) == 0 {
		if old := base[0].heldPage; old.shard == shard && old.slot == sent.Slot && bytes.Equal(old.Lo, sent.Keys.Lo) && bytes.Equal(old.Hi, sent.Keys.Hi) {
			return old, nil
		}
	}
	p := &heldPage{shard: shard, slot: sent.Slot, KeyRange: sent.Keys, body: &body{records: sent.Records}}
	if len(base) > 0 {
		p.body = base[0].body
	}
	b.merge(p, sent.Records, base)
	whole := p.heads(b.heads)
	b.heads, p.tree = whole.Records, whole.Tree()
	p.digest = page.TreeDigest(b.params, shard, p.slot, whole.Cells(), p.tree.Subtree(0, whole.Cells()))
	return p, nil
}

// merge gives p its records. It copies only those that its body lacks, until they would be a large part.
func (b *builder) merge(p *heldPage, sent []byte, base []*entry) {
	b.starts, b.extra = b.starts[:0], b.extra[:0]
	bodyBytes, liveBytes := len(p.body.records), 0
	add := func(r record, at uint32, inBody bool) {
		switch {
		case r.valueField() == deleted:
		case inBody:
			b.starts, liveBytes = append(b.starts, at), liveBytes+r.size()
		default:
			b.starts, b.extra = append(b.starts, uint32(bodyBytes+len(b.extra))), append(b.extra, r[:r.size()]...)
		}
	}
	left := b.sent
	for _, old := range base {
		for i := old.search(p.Lo); i < len(old.starts) && page.Below(old.record(i).key(), p.Hi); i++ {
			r, order := old.record(i), 1
			for ; len(left) > 0 && order != 0; left = left[1:] {
				if order = bytes.Compare(record(sent[left[0]:]).key(), r.key()); order > 0 {
					break
				}
				add(sent[left[0]:], 0, false)
			}
			if order != 0 {
				add(r, old.starts[i], old.body == p.body && int(old.starts[i]) < bodyBytes)
			}
		}
	}
	for _, at := range left {
		add(sent[at:], at, len(base) == 0)
	}
	p.starts, p.extra = append(make([]uint32, 0, len(b.starts)), b.starts...), b.extra
	if 4*len(b.extra) <= liveBytes && 4*liveBytes >= 3*bodyBytes {
		p.extra = append([]byte(nil), b.extra...)
		return
	}
	flat, at := p.appendRecords(make([]byte, 0, liveBytes+len(b.extra))), 0
	for i := range p.starts {
		p.starts[i], at = uint32(at), at+record(flat[at:]).size()
	}
	p.body, p.extra = &body{records: flat}, nil
}

func (p *heldPage) appendRecords(dst []byte) []byte {
	for i := range p.starts {
		r := p.record(i)
		dst = append(dst, r[:r.size()]...)
	}
	return dst
}
