package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A table reads one of Pebble's files block by block, past any damage. It relies
// on the settings in instance.go: rows, not columns, and no compression.
type table struct {
	name     string
	file     vfs.File
	blocks   []block.Handle // those not read yet
	erasures []erasure
	damaged  bool
	guessed  bool // blocks were found without the index, and may run into it

	rows  *rowblk.Iter
	key   pebble.InternalKey
	value []byte
}

// An erasure deletes the rows in [start, end) that are older than it.
type erasure struct {
	start, end []byte
	seqNum     pebble.SeqNum
}

func (e erasure) covers(key pebble.InternalKey) bool {
	return key.SeqNum() < e.seqNum && bytes.Compare(key.UserKey, e.start) >= 0 && bytes.Compare(key.UserKey, e.end) < 0
}

func before(a, b pebble.InternalKey) bool {
	c := bytes.Compare(a.UserKey, b.UserKey)
	return c < 0 || c == 0 && a.Trailer > b.Trailer
}

func isSet(key pebble.InternalKey) bool {
	return key.Kind() == pebble.InternalKeyKindSet || key.Kind() == pebble.InternalKeyKindSetWithDelete
}

// unclosed keeps a table reader from closing the file under it.
type unclosed struct{ vfs.File }

func (unclosed) Close() error { return nil }

func openTable(fs vfs.FS, name string) (*table, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	t := &table{name: name, file: f}
	if err = t.readIndex(); err != nil && isDamage(err) {
		t.damaged, t.guessed = true, true
		err = t.findBlocks()
	}
	if err != nil {
		_ = f.Close() // It was only read.
		return nil, err
	}
	return t, nil
}

func (t *table) readIndex() error {
	readable, err := sstable.NewSimpleReadable(unclosed{t.file})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	for _, b := range layout.Data {
		t.blocks = append(t.blocks, b.Handle)
	}
	if layout.RangeDel.Length == 0 {
		return nil
	}
	return t.readErasures(layout.RangeDel)
}

func (t *table) readErasures(h block.Handle) error {
	rows, err := t.readBlock(h)
	if rows != nil {
		for row := rows.First(); row != nil && row.K.Kind() == pebble.InternalKeyKindRangeDelete; row = rows.Next() {
			t.erasures = append(t.erasures, erasure{bytes.Clone(row.K.UserKey), row.InPlaceValue(), row.K.SeqNum()})
		}
	}
	return err
}

// findBlocks lists the blocks of a table whose index is lost, up to the first
// damaged one.
func (t *table) findBlocks() error {
	data, err := io.ReadAll(t.file)
	if err != nil && !isDamage(err) {
		return err
	}
	t.blocks = splitBlocks(data)
	// Erasures follow the rows and the index, and precede two blocks of properties.
	for _, h := range t.blocks[max(0, len(t.blocks)-3):] {
		if err := t.readErasures(h); err != nil {
			return err
		}
	}
	return nil
}

// splitBlocks finds where blocks end by their trailers: a zero, which says "not
// compressed", and the checksum of everything since the last trailer.
func splitBlocks(data []byte) (blocks []block.Handle) {
	start, sum := 0, uint32(0)
	for at := 0; ; {
		zero := bytes.IndexByte(data[at:], 0)
		if zero < 0 || at+zero+block.TrailerLen > len(data) {
			return blocks
		}
		sum = crc32.Update(sum, castagnoli, data[at:at+zero+1])
		if at += zero + 1; binary.LittleEndian.Uint32(data[at:]) == masked(sum) {
			blocks = append(blocks, block.Handle{Offset: uint64(start), Length: uint64(at - 1 - start)})
			at += crc32.Size
			start, sum = at, 0
		}
	}
}

// masked returns a checksum as tables store it.
func masked(sum uint32) uint32 { return bits.RotateLeft32(sum, -15) + 0xa282ead8 }

// readBlock returns a block's rows, or nil if it is damaged.
func (t *table) readBlock(h block.Handle) (*rowblk.Iter, error) {
	const minBlockBytes = 8
	data := make([]byte, h.Length+block.TrailerLen)
	n, err := t.file.ReadAt(data, int64(h.Offset))
	if n < len(data) && !isDamage(err) {
		return nil, err
	}
	if h.Length >= minBlockBytes && masked(crc32.Checksum(data[:h.Length+1], castagnoli)) == binary.LittleEndian.Uint32(data[h.Length+1:]) {
		c := pebble.DefaultComparer
		if rows, err := rowblk.NewIter(c.Compare, c.ComparePointSuffixes, c.Split, data[:h.Length], block.NoTransforms); err == nil {
			return rows, nil
		}
	}
	t.damaged = true
	return nil, nil
}

// next moves to the next readable row.
func (t *table) next() (ok bool, err error) {
	if t.rows != nil {
		if row := t.rows.Next(); row != nil {
			t.setRow(row.K, row.InPlaceValue())
			return true, nil
		}
	}
	for len(t.blocks) > 0 {
		t.rows, err = t.readBlock(t.blocks[0])
		if t.blocks = t.blocks[1:]; err != nil {
			return false, err
		} else if t.rows == nil {
			continue
		}
		row := t.rows.First()
		if row == nil {
			continue
		}
		if t.guessed && !t.continuesRows(row.K) {
			break
		}
		t.setRow(row.K, row.InPlaceValue())
		return true, nil
	}
	return false, nil
}

// continuesRows reports whether a block that starts with key holds rows. The
// index after them starts over with a key already passed, or with a separator.
func (t *table) continuesRows(key pebble.InternalKey) bool {
	kind := key.Kind()
	return (isSet(key) || kind == pebble.InternalKeyKindDelete || kind == pebble.InternalKeyKindDeleteSized) &&
		(t.key.UserKey == nil || before(t.key, key))
}

func (t *table) setRow(key pebble.InternalKey, value []byte) {
	t.key, t.value = pebble.InternalKey{UserKey: append(t.key.UserKey[:0], key.UserKey...), Trailer: key.Trailer}, value
	// Only this kind has a byte before the value, to say where the value is.
	if key.Kind() == pebble.InternalKeyKindSet && len(value) > 0 {
		t.value = value[1:]
	}
}
