package proof

import (
	"bytes"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// AppendKey appends the proof of key's record, or of its absence, to dst. The
// key lies in o's page. If the page has a record for it, value is that record's.
func AppendKey(dst []byte, o *Opened, key, value []byte) []byte {
	i := o.Page.Find(key)
	return AppendCell(dst, o, i, o.Page.Cell(i), key, value)
}

// AppendCell is AppendKey for a caller that has o.Tree and the cell that holds key,
// which is the i'th, and so needs no o.Page.
func AppendCell(dst []byte, o *Opened, i int, cell page.Cell, key, value []byte) []byte {
	k := keyProofs.Get().(*keyProof)
	k.key, k.cell[0] = key, Cell{Cell: cell, HasValue: bytes.Equal(cell.Key, key), Value: value}
	k.run = o.runWith(i, k.cell[:], k.path[:0])
	dst = k.encoder.Append(dst, k)
	k.run, k.key, k.cell[0] = Run{}, nil, Cell{}
	keyProofs.Put(k)
	return dst
}

// A keyProof is the memory of one AppendCell. Fresh memory would cost more than the encoding.
type keyProof struct {
	run  Run
	key  []byte
	cell [1]Cell
	path [16]page.Hash

	encoder codec.Encoder
}

var keyProofs = sync.Pool{New: func() any { return new(keyProof) }}

// Walk implements codec.Walker.
func (k *keyProof) Walk(c *codec.C) { k.run.walkKey(c, scheme.Shape{}, k.key) }

// AppendKey appends r, which has one cell, to dst as a proof about key.
func (r *Run) AppendKey(dst, key []byte) []byte {
	return codec.Append(dst, codec.Func(func(c *codec.C) { r.walkKey(c, scheme.Shape{}, key) }))
}

// ParseKey parses a proof about key. The run has one cell. In a record proof
// that cell has the key and a value; in an absence proof it has no value.
func ParseKey(data []byte, shape scheme.Shape, key []byte) (*Run, error) {
	r := &Run{Cells: make([]Cell, 1)}
	if err := decode(data, func(c *codec.C) { r.walkKey(c, shape, key) }); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Run) walkKey(c *codec.C, shape scheme.Shape, key []byte) {
	cell := &r.Cells[0]
	format := uint8(formatAbsence)
	if cell.HasValue {
		format = formatRecord
	}
	codec.Uint(c, &format)
	if format != formatRecord && format != formatAbsence {
		c.Fail("not a record or absence proof of version 1")
	}
	r.walkPosition(c, shape)
	r.Opening.walk(c, shape.Levels(), nil)
	walkNear(c, &r.DeedLo, key)
	walkNear(c, &r.DeedHi, key)
	if c.Decoding() {
		cell.HasValue = format == formatRecord
	}
	r.walkCell(c, key)
}

// walkCell walks the one cell of a proof about key, and its path. Whether the
// cell is key's own has been walked already, as HasValue.
func (r *Run) walkCell(c *codec.C, key []byte) {
	cell := &r.Cells[0]
	walkNear(c, &cell.Lo, key)
	walkNear(c, &cell.Hi, key)
	r.walkPath(c)
	if !cell.HasValue {
		walkNear(c, &cell.Key, key)
	} else if c.Decoding() {
		cell.Key = key
	}
	walkValue(c, cell)
}
