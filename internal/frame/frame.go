// Package frame wraps the records of a sealer's files in checksums, and
// replaces whole files atomically.
//
// A frame is its payload's length, the CRC-32C of that length, the CRC-32C of
// the payload, each as four little-endian bytes, and then the payload.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/codec"
)

// Overhead is how many bytes a frame adds to its payload.
const Overhead = 12

// ErrBroken means that the bytes are not a whole frame as it was written.
var ErrBroken = errors.New("checksum mismatch")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append appends a frame that holds the encoding of w.
func Append(dst []byte, w codec.Walker) []byte {
	start := len(dst)
	dst = codec.Append(append(dst, make([]byte, Overhead)...), w)
	head, payload := dst[start:], dst[start+Overhead:]
	binary.LittleEndian.PutUint32(head, uint32(len(payload)))
	binary.LittleEndian.PutUint32(head[4:], crc32.Checksum(head[:4], castagnoli))
	binary.LittleEndian.PutUint32(head[8:], crc32.Checksum(payload, castagnoli))
	return dst
}

// Next decodes the first frame of data into w, and returns what follows it.
// With ErrBroken, rest is set only if the frame's length could be trusted. Any
// other error means an intact frame in a format that this program cannot read.
func Next(data []byte, w codec.Walker) (rest []byte, err error) {
	if len(data) < Overhead || crc32.Checksum(data[:4], castagnoli) != binary.LittleEndian.Uint32(data[4:]) {
		return nil, ErrBroken
	}
	end := Overhead + uint64(binary.LittleEndian.Uint32(data))
	if end > uint64(len(data)) {
		return nil, ErrBroken
	}
	payload := data[Overhead:end]
	if crc32.Checksum(payload, castagnoli) != binary.LittleEndian.Uint32(data[8:]) {
		return data[end:], ErrBroken
	}
	return data[end:], codec.Decode(payload, w)
}

// ReadFile returns the contents of a file.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	return data, errors.Join(err, f.Close())
}

// TempSuffix ends the name of a file that WriteFile has not finished.
const TempSuffix = ".tmp"

// WriteFile durably replaces a file, and may overwrite data. After a crash the
// file has its old contents or its new ones. It returns the file, open for
// appending.
func WriteFile(fs vfs.FS, path string, data []byte) (vfs.File, error) {
	f, err := fs.Create(path+TempSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err = WriteSync(f, data); err == nil {
		err = fs.Rename(path+TempSuffix, path)
	}
	if err == nil {
		err = SyncDir(fs, fs.PathDir(path))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("write %s: %w", path, err), f.Close())
	}
	return f, nil
}

// WriteSync appends data to f durably, and may overwrite data.
func WriteSync(f vfs.File, data []byte) error {
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.Sync()
}

// MakeDir creates a directory and its parents durably. One that exists is synced
// too, since the process that made it may have died before it did that.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); err == nil {
		if err := SyncDir(fs, parent); !errors.Is(err, os.ErrPermission) {
			return err
		}
		return nil // Somebody else made it, in a folder that is not ours.
	}
	if parent != dir {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
