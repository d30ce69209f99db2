// Package wal is a node's write-ahead log: numbered segment files of
// checksummed records.
//
// A segment is an 8-byte magic with the format version, then records:
//
//	length (4 bytes) | CRC-32C of the payload (4) | CRC-32C of those 8 bytes (4) | payload
//
// Each Append starts with an empty record, which is not replayed.
//
// Reading skips whatever fails a checksum. That is safe because the log is not
// the authority on what was sealed: a replica that misses a sealed batch learns
// so from the sealers, and repairs itself.
package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	magic       = "srwal\x00\x00\x01"
	nameFormat  = "%016x.wal"
	headerBytes = 12
	// writeBytes is how much is gathered for one write call.
	writeBytes = 1 << 20
)

// ErrFull means that the disk had no room. Nothing of that Append may be
// relied on, and it may be repeated later. After any other error the process
// must stop (R13).
var ErrFull = errors.New("wal: the disk is full")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Log is used by one goroutine at a time.
type Log struct {
	fs       vfs.FS
	dir      string
	segments []uint64 // those on disk, ascending
	file     vfs.File // the last segment, unless the next Append must start one
	buf      []byte
}

// Open reads the log in dir, creating it if need be, and passes each intact
// record to replay, which may keep it. Everything replayed is durable.
func Open(fs vfs.FS, dir string, replay func(record []byte)) (*Log, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("wal: %w", err)
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, fmt.Errorf("wal: %w", err)
	}
	l := &Log{fs: fs, dir: dir}
	for _, name := range names {
		var n uint64
		if _, err := fmt.Sscanf(name, nameFormat, &n); err == nil && name == fmt.Sprintf(nameFormat, n) {
			l.segments = append(l.segments, n)
		}
	}
	slices.Sort(l.segments)
	for _, n := range l.segments {
		if err := l.read(n, replay); err != nil {
			return nil, fmt.Errorf("wal: segment %d: %w", n, err)
		}
	}
	return l, errors.Join(l.syncDir(dir), l.syncDir(fs.PathDir(dir)))
}

func (l *Log) path(segment uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf(nameFormat, segment))
}

// read replays a segment, and makes it durable, since its records are about to
// be attested. A process that was killed may have left its last Append in the
// page cache only. If that Append's fsync failed, the cache takes its pages for
// clean and no later fsync writes them, so they are written again.
func (l *Log) read(segment uint64, replay func([]byte)) (err error) {
	f, err := l.fs.OpenReadWrite(l.path(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	var data bytes.Buffer
	if _, err := io.Copy(&data, f); err != nil {
		return err
	}
	last := scan(data.Bytes(), replay)
	// A file system may scribble on what it is given to write.
	if _, err := f.WriteAt(bytes.Clone(data.Bytes()[last:]), int64(last)); err != nil {
		return err
	}
	return f.Sync()
}

// scan passes on the intact records of a segment, and returns the offset of the
// last Append. It stops at a damaged header: searching for the next one could
// take a user's value for a record.
func scan(segment []byte, replay func([]byte)) (lastAppend int) {
	data, ok := bytes.CutPrefix(segment, []byte(magic))
	for ok && len(data) >= headerBytes {
		length := uint64(binary.LittleEndian.Uint32(data))
		if crc32.Checksum(data[:8], castagnoli) != binary.LittleEndian.Uint32(data[8:]) || length > uint64(len(data)-headerBytes) {
			break
		}
		offset, payload := len(segment)-len(data), data[headerBytes:][:length:length]
		if length == 0 && offset > len(magic) { // The first Append also wrote the magic.
			lastAppend = offset
		} else if length > 0 && crc32.Checksum(payload, castagnoli) == binary.LittleEndian.Uint32(data[4:]) {
			replay(payload)
		}
		data = data[headerBytes+length:]
	}
	return lastAppend
}

// frame fills in the header of a record.
func frame(record []byte) {
	payload := record[headerBytes:]
	binary.LittleEndian.PutUint32(record, uint32(len(payload)))
	binary.LittleEndian.PutUint32(record[4:], crc32.Checksum(payload, castagnoli))
	binary.LittleEndian.PutUint32(record[8:], crc32.Checksum(record[:8], castagnoli))
}

// A Record is written as its kind byte followed by its body.
type Record struct {
	Kind byte
	Body []byte
}

// Append writes records and returns once they are durable.
func (l *Log) Append(records []Record) error {
	if err := l.write(records); err != nil {
		// The segment may end in part of a record, so nothing more goes in it.
		_ = l.Close()
		if errors.Is(err, syscall.ENOSPC) {
			return ErrFull
		}
		return fmt.Errorf("wal: %w", err)
	}
	if err := l.file.SyncData(); err != nil {
		return fmt.Errorf("wal: fsync: %w", err)
	}
	return nil
}

func (l *Log) write(records []Record) error {
	l.buf = l.buf[:0]
	if l.file == nil {
		n := l.next()
		f, err := l.fs.Create(l.path(n), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.file, l.segments, l.buf = f, append(l.segments, n), append(l.buf, magic...)
		if err := l.syncDir(l.dir); err != nil {
			return err
		}
	}
	l.buf = append(l.buf, make([]byte, headerBytes)...)
	frame(l.buf[len(l.buf)-headerBytes:])
	for i, r := range records {
		at := len(l.buf)
		l.buf = append(append(append(l.buf, make([]byte, headerBytes)...), r.Kind), r.Body...)
		frame(l.buf[at:])
		if len(l.buf) >= writeBytes || i == len(records)-1 {
			if _, err := l.file.Write(l.buf); err != nil {
				return err
			}
			l.buf = l.buf[:0]
		}
	}
	return nil
}

func (l *Log) next() uint64 {
	if len(l.segments) == 0 {
		return 1
	}
	return l.segments[len(l.segments)-1] + 1
}

func (l *Log) syncDir(dir string) error {
	d, err := l.fs.OpenDir(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(d.Sync(), d.Close()); err != nil {
		// The cause is not wrapped: a failed fsync is never taken for a full disk.
		return errors.New("fsync " + dir + ": " + err.Error())
	}
	return nil
}

// Rotate makes the next Append start a segment, and returns that segment's number.
func (l *Log) Rotate() (uint64, error) { return l.next(), l.Close() }

// Detach forgets the segments before the given one, and returns a function
// that deletes them. That function may run beside later Appends.
func (l *Log) Detach(before uint64) func() error {
	n, _ := slices.BinarySearch(l.segments, before)
	old := l.segments[:n:n]
	l.segments = l.segments[n:]
	return func() error {
		var errs []error
		for _, segment := range old {
			errs = append(errs, l.fs.Remove(l.path(segment)))
		}
		return errors.Join(errs...)
	}
}

// Close closes the segment being written.
func (l *Log) Close() error {
	f := l.file
	if l.file = nil; f == nil {
		return nil
	}
	return f.Close()
}
