package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table of rows ends with a footer that has no checksum:
//
//	checksum type (1 byte), offset and length of two blocks (4 varints, padded to 40 bytes), footerEnd
//
// Pebble panics on a varint that overflows there, so it is never shown one.
const (
	footerEnd   = "\x04\x00\x00\x00" + "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3" // the format's version and magic
	footerBytes = 1 + 40 + len(footerEnd)
)

var errFooter = fmt.Errorf("%w: a table's footer is malformed", pebble.ErrCorruption)

func checkFooter(table vfs.File) error {
	info, err := table.Stat()
	if err != nil {
		return err
	}
	footer, size := make([]byte, footerBytes), info.Size()
	if size < int64(len(footer)) {
		return errFooter
	}
	if n, err := table.ReadAt(footer, size-int64(len(footer))); n < len(footer) {
		return err
	}
	handles, ok := bytes.CutSuffix(footer[1:], []byte(footerEnd))
	for range 4 {
		value, n := binary.Uvarint(handles)
		if !ok || n <= 0 || value > uint64(size) {
			return errFooter
		}
		handles = handles[n:]
	}
	return nil
}

// Open refuses a table whose footer is malformed.
func (g *guard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := g.FS.Open(name, options...)
	if err != nil || !isTable(name) {
		return f, err
	}
	if err := checkFooter(f); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), f.Close())
	}
	return f, nil
}
