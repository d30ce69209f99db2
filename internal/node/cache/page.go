package cache

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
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
	starts []uint32
	proving.KeyIndex
	liveBytes int // of the records in the body and in extra that are still the page's
	body      *body
	extra     []byte
	counted   uint64
}

func (p *heldPage) record(i int) record {
	at := int(p.starts[i])
	if at < len(p.body.records) {
		return p.body.records[at:]
	}
	return p.extra[at-len(p.body.records):]
}

// search returns the place of the first record at or after key, which lies in p's range.
func (p *heldPage) search(key []byte) int { return p.Search(key, p.key) }

func (p *heldPage) key(i int) []byte { return p.record(i).key() }

// setBody gives p all of some ascending records, and no others.
func (p *heldPage) setBody(records []byte, count int) {
	p.body, p.extra, p.liveBytes = &body{records: records}, nil, len(records)
	p.starts, p.Prefixes = make([]uint32, 0, count), make([]uint32, 0, count)
	for at := 0; at < len(records); at += record(records[at:]).size() {
		p.starts, p.Prefixes = append(p.starts, uint32(at)), append(p.Prefixes, p.PrefixOf(record(records[at:]).key()))
	}
}

// fence returns the key at which cell i starts, or Hi after the last cell.
func (p *heldPage) fence(i int) []byte { return p.Fence(i, p.Lo, p.Hi, p.key) }

// cell returns the cell that holds key, which lies in p's range, with its place.
func (p *heldPage) cell(key []byte) (int, page.Cell) {
	i, cell := p.Cell(key, p.Lo, p.Hi, p.key)
	if len(p.starts) > 0 {
		cell.Record = p.record(i).head()
	}
	return i, cell
}

// heads returns p without its values.
func (p *heldPage) heads() *page.Page {
	room := make([]page.Record, 0, len(p.starts))
	for i := range p.starts {
		room = append(room, p.record(i).head())
	}
	return &page.Page{Lo: p.Lo, Hi: p.Hi, Records: room}
}

// ownBytes is the memory of p beside its body.
func (p *heldPage) ownBytes() int64 {
	const structBytes, startBytes = 256, 8
	return int64(structBytes + len(p.Lo) + len(p.Hi) + len(p.tree)*page.HashBytes + startBytes*cap(p.starts) + cap(p.extra))
}

var errMalformed = errors.New("a page is malformed")

// A builder makes pages, and has the memory that it needs meanwhile.
type builder struct {
	params scheme.Params
	sent   []uint32 // the starts of the records that came
	values []page.Message
	// kept has, for each record of the page, its place in the one before, or -1.
	kept []int
}

// parse finds the records that came, checks their order, and hashes their values. Only edits may be deletions.
func (b *builder) parse(p *wire.ProvenPage, edits bool) error {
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
		if r.valueField() == deleted && !edits {
			return errMalformed
		} else if r.inline() {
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
	base = overlapping(base, sent.Keys)
	if err := b.parse(sent, len(base) > 0); err != nil {
		return nil, err
	}
	p := &heldPage{shard: shard, slot: sent.Slot, KeyRange: sent.Keys, KeyIndex: proving.KeyIndex{Skip: page.Shared(sent.Keys.Lo, sent.Keys.Hi)}}
	var old *heldPage
	switch b.kept = b.kept[:0]; {
	case len(base) == 0:
		p.setBody(sent.Records, len(b.sent))
	case !bytes.Equal(base[0].Lo, p.Lo) || !bytes.Equal(base[0].Hi, p.Hi):
		b.edit(p, gather(p, base), sent.Records)
	case len(b.sent) == 0 && base[0].shard == shard && base[0].slot == p.slot:
		return base[0].heldPage, nil
	default:
		old = base[0].heldPage
		b.edit(p, old, sent.Records)
	}
	b.hash(p, old)
	return p, nil
}

// gather returns the records that some pages have of p's keys, as a page without a tree.
func gather(p *heldPage, base []*entry) *heldPage {
	var records []byte
	count := 0
	for _, e := range base {
		for i := range e.starts {
			if r := e.record(i); p.Has(r.key()) {
				records, count = append(records, r[:r.size()]...), count+1
			}
		}
	}
	old := &heldPage{KeyRange: p.KeyRange, KeyIndex: proving.KeyIndex{Skip: p.Skip}}
	old.setBody(slices.Clone(records), count)
	return old
}

// edit gives p the records of old after some edits. It looks at none of the others, and copies none until much of their memory is waste.
func (b *builder) edit(p, old *heldPage, edits []byte) {
	most := len(old.starts) + len(b.sent)
	p.body, p.liveBytes = old.body, old.liveBytes
	p.extra = append(make([]byte, 0, len(old.extra)+len(edits)), old.extra...)
	p.starts, p.Prefixes = make([]uint32, 0, most), make([]uint32, 0, most)
	next := 0
	keepUpTo := func(end int) {
		p.starts, p.Prefixes = append(p.starts, old.starts[next:end]...), append(p.Prefixes, old.Prefixes[next:end]...)
		for ; next < end; next++ {
			b.kept = append(b.kept, next)
		}
	}
	for _, at := range b.sent {
		r := record(edits[at:])
		if keepUpTo(old.search(r.key())); next < len(old.starts) && bytes.Equal(old.record(next).key(), r.key()) {
			p.liveBytes, next = p.liveBytes-old.record(next).size(), next+1
		}
		if r.valueField() != deleted {
			p.starts, p.Prefixes = append(p.starts, uint32(len(p.body.records)+len(p.extra))), append(p.Prefixes, p.PrefixOf(r.key()))
			p.extra, p.liveBytes, b.kept = append(p.extra, r[:r.size()]...), p.liveBytes+r.size(), append(b.kept, -1)
		}
	}
	keepUpTo(len(old.starts))
	if 4*len(p.extra) > p.liveBytes || 3*(len(p.body.records)+cap(p.extra)) > 4*p.liveBytes {
		p.setBody(p.appendRecords(make([]byte, 0, p.liveBytes)), len(p.starts))
	}
}

// hash gives p its tree and its digest. A cell keeps its leaf in old, which may be nil, if it and its neighbours are as they were.
func (b *builder) hash(p, old *heldPage) {
	f := page.NewForest()
	defer f.Release()
	kept := func(i int) bool {
		if old == nil || len(p.starts) == 0 || b.kept[i] < 0 {
			return false
		}
		was := b.kept[i]
		return (i == 0 && was == 0 || i > 0 && was > 0 && b.kept[i-1] == was-1) &&
			(i+1 == len(b.kept) && was+1 == len(old.starts) || i+1 < len(b.kept) && b.kept[i+1] == was+1)
	}
	cells := max(1, len(p.starts))
	for i := 0; i < cells; {
		if !kept(i) {
			c := page.Cell{Lo: p.fence(i), Hi: p.fence(i + 1)}
			if len(p.starts) > 0 {
				c.Record = p.record(i).head()
			}
			f.AddCell(&c)
			i++
			continue
		}
		room, first := f.Room(cells-i), i
		for ; i < cells && kept(i); i++ {
			room.SetLeaf(i-first, new(old.tree.Subtree(b.kept[i], b.kept[i]+1)))
		}
		f.AddLeaves(i - first)
	}
	f.EndPage(p.slot)
	f.Hash()
	p.tree = slices.Clone(f.Tree(0))
	p.digest = page.TreeDigest(b.params, p.shard, p.slot, cells, p.tree.Subtree(0, cells))
}

func (p *heldPage) appendRecords(dst []byte) []byte {
	for i := range p.starts {
		r := p.record(i)
		dst = append(dst, r[:r.size()]...)
	}
	return dst
}
