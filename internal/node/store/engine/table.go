package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table reads one of Pebble's files block by block, past any damage. It relies
// on the settings in instance.go: rows, not columns, and no compression.
type table struct {
	name     string
	file     vfs.File
	blocks   []block.Handle // those not read yet
	erasures []erasure
	damaged  bool
	guessed  bool // blocks were found without the index, and may run into it

	row
	rows []row // the rest of its block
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
	if err := checkFooter(t.file); err != nil {
		return err
	}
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
	for _, r := range rows {
		if r.key.Kind() == pebble.InternalKeyKindRangeDelete {
			t.erasures = append(t.erasures, erasure{r.key.UserKey, r.value, r.key.SeqNum()})
		}
	}
	return err
}

// findBlocks lists the blocks of a table whose index is lost.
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

// readBlock returns a block's rows, or none if it is damaged beyond mending.
func (t *table) readBlock(h block.Handle) ([]row, error) {
	data := make([]byte, h.Length+block.TrailerLen)
	if n, err := t.file.ReadAt(data, int64(h.Offset)); n < len(data) && !isDamage(err) {
		return nil, err
	}
	whole, usable := mend(data[:h.Length+1], binary.LittleEndian.Uint32(data[h.Length+1:]))
	if t.damaged = t.damaged || !whole; !usable {
		return nil, nil
	}
	return parseBlock(data[:h.Length]), nil
}

// next moves to the next readable row.
func (t *table) next() (ok bool, err error) {
	for len(t.rows) == 0 && len(t.blocks) > 0 {
		if t.rows, err = t.readBlock(t.blocks[0]); err != nil {
			return false, err
		}
		if t.blocks = t.blocks[1:]; t.guessed && !t.continuesRows() {
			t.rows, t.blocks = nil, nil
		}
	}
	if len(t.rows) == 0 {
		return false, nil
	}
	t.row, t.rows = t.rows[0], t.rows[1:]
	return true, nil
}

// continuesRows reports whether the block just read holds rows. The filter after
// them does not parse, and the index starts with a key already passed or with a
// separator.
func (t *table) continuesRows() bool {
	if len(t.rows) == 0 {
		return false
	}
	key := t.rows[0].key
	return (isSet(key) || key.Kind() == pebble.InternalKeyKindDelete || key.Kind() == pebble.InternalKeyKindDeleteSized) &&
		(t.key.UserKey == nil || before(t.key, key))
}
