// Package wal is a node's write-ahead log: numbered segment files of
// checksummed records.
//
// A segment is an 8-byte magic, then a frame for each record (see package frame),
// whose payload is a stamp of its place, the record's kind and its body.
// Each Append starts with an empty frame, which is not replayed.
// Where the file system allows, appends go around the kernel's file
// cache, since only a restart reads the log. A record of kind 0, which is not
// replayed either, then pads each to whole blocks, so no block is written twice.
//
// Reading skips whatever fails a checksum, has another place's stamp or cannot be read. That is
// safe because the log is not the authority on what was sealed: a replica that misses a sealed
// batch learns so from the sealers, and repairs itself. But a failed read may pass,
// and no peer may have the batch, so such a segment stays until GiveUpUnread.
// Only a record with its own stamp can tell of a later format, and Open then refuses the log.
package wal

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

const (
	// magic is for people. No checksum covers it, so no reader heeds it.
	magic = "srwal\x00\x00\x02"
	// mostTries is how often one Append writes its records while their segment is displaced each time.
	mostTries = 3
	// writeBytes is how much is gathered for one write call.
	writeBytes = 1 << 20
	// paddingKind is the kind of the record that ends an Append at a block's end.
	paddingKind = 0
	// recordOverhead is what a record takes beside its body.
	recordOverhead = frame.Overhead + stampBytes + 1
)

// appendStart is the empty frame that starts each Append.
var appendStart = frame.Append(nil, codec.Func(func(*codec.C) {}))

// ErrFull means that the disk had no room, the process no descriptor, or that no segment stayed in its place.
// Nothing of that Append may be relied on, and it may be repeated later. After any other error the process
// must stop (R13).
var ErrFull = errors.New("wal: the disk is full")

// ErrUnsynced is a failed fsync in deleting old segments, after which the process must stop too.
var ErrUnsynced = errors.New("wal: the folder could not be synced")

// A Log is used by one goroutine at a time.
type Log struct {
	fs         vfs.FS
	dir        string
	dirHandle  vfs.File // so that no sync of the folder needs a descriptor
	tag        uint64
	segments   []segment // those on disk, ascending
	file       vfs.File  // the last segment, unless the next Append must start one
	filePath   string
	fileBytes  int64
	buf        []byte
	blockBytes int // of which the file takes only multiples

	// holes are the reads that failed in Open, and unread is the first one's error.
	holes  []hole
	unread error
	// kept has the segments with holes, which Detach leaves.
	kept []segment
	// damage is the first that Open found, other than what a crash can leave.
	damage error
	// unsettled has the ends of segments that Open had no room to write again.
	unsettled []ending
	// lost is for Lost.
	lost error
}

// A hole is the rest of a segment, from where a read failed.
type hole struct {
	segment segment
	at      int64
}

// Open reads the log in dir, creating it if need be, and passes each intact record to replay,
// which may keep it. Its error is codec.ErrVersion for a record of a later format, and any other is damage.
// Everything replayed is durable, unless Unsettled. Open itself holds no more than one Append at a time.
// The tag marks what this Log writes, and must be random and not zero.
func Open(fs vfs.FS, dir string, tag uint64, replay func(record []byte) error) (*Log, error) {
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, fmt.Errorf("wal: %w", err)
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, fmt.Errorf("wal: %w", err)
	}
	l := &Log{fs: fs, dir: dir, tag: tag}
	slices.Sort(names)
	for _, name := range names {
		if s, ok := parseName(name); ok {
			l.segments = append(l.segments, s)
		} else if _, condemned := parseName(strings.TrimSuffix(name, durable.TempSuffix)); condemned {
			_ = l.remove(fs.PathJoin(dir, name)) // It only takes room, and the next start tries again.
		}
	}
	for _, s := range l.segments {
		if err := l.read(s, replay); err != nil {
			return nil, fmt.Errorf("wal: %s: %w", l.path(s), err)
		}
	}
	if l.dirHandle, err = fs.OpenDir(dir); err != nil {
		return nil, fmt.Errorf("wal: %w", err)
	}
	if err := l.dirHandle.Sync(); err != nil {
		return nil, errors.Join(fmt.Errorf("wal: fsync: %w", err), l.Close())
	}
	return l, nil
}

func (l *Log) path(s segment) string { return l.fs.PathJoin(l.dir, s.name()) }

// A Record is written as its kind byte followed by its body. Kinds start at 1.
type Record struct {
	Kind byte
	Body []byte
}

// Append writes records and returns once they are durable.
func (l *Log) Append(records []Record) error {
	if err := l.settle(); err != nil {
		return err
	}
	for range mostTries {
		if l.leaveDisplaced(); l.file == nil {
			// A new segment must not go into the folder of another log.
			if err := l.checkFolder(); err != nil {
				return err
			}
		}
		kept := len(l.segments)
		err := l.writeAndSync(records)
		if err == nil {
			// The folder or the segment may be displaced at any moment, so only a
			// look after the sync shows that a start will find the records.
			if err = l.checkFolder(); err == nil && !l.leaveDisplaced() {
				return nil
			}
		}
		if err != nil && !errors.Is(err, ErrFull) {
			return err
		}
		// Otherwise each try would leave a file, and take whatever room was freed.
		if len(l.segments) > kept && l.remove(l.path(l.segments[kept])) == nil {
			l.segments = l.segments[:kept]
		}
		if err != nil {
			return err
		}
	}
	return ErrFull
}

func (l *Log) writeAndSync(records []Record) error {
	if err := l.write(records); err != nil {
		// The segment may end in part of a record, so nothing more goes in it.
		created := l.file != nil
		_ = l.closeSegment()
		if !durable.IsFull(err) && (created || !durable.IsShortage(err)) {
			return fmt.Errorf("wal: %w", err)
		}
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	if err := l.file.SyncData(); err != nil {
		return fmt.Errorf("wal: fsync: %w", err)
	}
	return nil
}

// leaveDisplaced ends the last segment if a start would no longer find it as it was written, and reports whether it did.
func (l *Log) leaveDisplaced() bool {
	if l.file == nil || !durable.Displaced(l.fs, l.filePath, l.file, l.fileBytes) {
		return false
	}
	l.lost = fmt.Errorf("%s was deleted or replaced while in use", l.filePath)
	_ = l.closeSegment() // All of it has been synced.
	return true
}

func (l *Log) checkFolder() error {
	if err := durable.CheckDir(l.fs, l.dir, l.dirHandle); err != nil {
		return fmt.Errorf("wal: %w", err)
	}
	return nil
}

func (l *Log) remove(path string) error {
	if err := l.fs.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Lost returns an error, once, after an Append has found earlier records gone from the disk.
// Its own are durable, and the caller must log again those that it still needs.
func (l *Log) Lost() (err error) {
	err, l.lost = l.lost, nil
	return err
}

func (l *Log) write(records []Record) error {
	l.buf = l.buf[:0]
	l.reserve(len(magic) + frame.Overhead)
	if l.file == nil {
		s := segment{l.next(), l.tag}
		f, err := l.fs.Create(l.path(s), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.file, l.blockBytes, l.segments = f, disk.WriteDirectly(f), append(l.segments, s)
		l.filePath, l.fileBytes, l.buf = l.path(s), 0, append(l.buf, magic...)
		if err := l.dirHandle.Sync(); err != nil {
			// The cause is not wrapped: a failed fsync is never taken for a full disk.
			return errors.New("fsync " + l.dir + ": " + err.Error())
		}
	}
	l.buf = append(l.buf, appendStart...)
	for i := range records {
		if l.add(&records[i]); len(l.buf) >= writeBytes {
			if err := l.writeBlocks(); err != nil {
				return err
			}
		}
	}
	if end := len(l.buf); end%l.blockBytes != 0 {
		l.add(&Record{paddingKind, zeros[:l.blockBytes-1-(end+recordOverhead-1)%l.blockBytes]})
	}
	return l.writeBlocks()
}

var zeros [disk.PaddingBytes]byte

func (l *Log) add(r *Record) {
	l.reserve(recordOverhead + len(r.Body))
	stamp := l.last().stamp(l.fileBytes + int64(len(l.buf)))
	l.buf = frame.Append(l.buf, codec.Func(func(c *codec.C) {
		c.Fixed(stamp[:])
		c.Fixed([]byte{r.Kind})
		c.Fixed(r.Body)
	}))
}

// reserve makes room in the buffer. Growing it by append would lose its alignment.
func (l *Log) reserve(bytes int) {
	if need := len(l.buf) + bytes; need > cap(l.buf) {
		l.buf = append(disk.Buffer(need+need/2), l.buf...)
	}
}

// writeBlocks writes the buffer's whole blocks, and keeps the rest.
func (l *Log) writeBlocks() error {
	whole := len(l.buf) - len(l.buf)%l.blockBytes
	if whole == 0 {
		return nil
	}
	_, err := l.file.Write(l.buf[:whole])
	l.fileBytes += int64(whole)
	l.buf = l.buf[:copy(l.buf, l.buf[whole:])]
	return err
}

func (l *Log) next() uint64 {
	if len(l.segments) == 0 {
		return 1
	}
	return l.last().number + 1
}

func (l *Log) last() segment { return l.segments[len(l.segments)-1] }

// Rotate makes the next Append start a segment, and returns that segment's number.
func (l *Log) Rotate() (uint64, error) { return l.next(), l.closeSegment() }

// Detach forgets the segments in [first, before), but for those that could not be read,
// and returns a function that deletes them. That function may run beside later Appends.
func (l *Log) Detach(first, before uint64) func() error {
	var old []segment
	l.segments = slices.DeleteFunc(l.segments, func(s segment) bool {
		goes := first <= s.number && s.number < before && !slices.Contains(l.kept, s)
		if goes {
			old = append(old, s)
		}
		return goes
	})
	return func() error {
		var paths []string
		for _, s := range old {
			paths = append(paths, durable.Condemn(l.fs, l.path(s)))
		}
		if err := l.dirHandle.Sync(); err != nil {
			return fmt.Errorf("%w: %w", ErrUnsynced, err)
		}
		var errs []error
		for _, path := range paths {
			errs = append(errs, l.remove(path))
		}
		return errors.Join(errs...)
	}
}

// Unread returns the error of the first read that failed in Open, or nil.
func (l *Log) Unread() error { return l.unread }

// ReadsAgain takes one of the failed reads, each in its turn, and reports whether an Open would now get
// past it. It may run beside any other call.
func (l *Log) ReadsAgain(turn int) bool {
	// A sector that reads only now and then would fail the next Open again.
	const tries = 5
	for range tries {
		if len(l.holes) == 0 || !l.readsPast(l.holes[turn%len(l.holes)]) {
			return false
		}
	}
	return true
}

// readsPast reads as Open does. Some file systems fail a whole read for one sector
// in it, so a hole may begin with bytes that a shorter read would get.
func (l *Log) readsPast(h hole) bool {
	return l.reread(h.segment, func([]byte, func() []byte) {}) > h.at
}

// Damage returns an error if Open skipped a record that was once durable. It cannot
// tell that of a segment's last Append, which a crash may have torn.
func (l *Log) Damage() error { return l.damage }

// GiveUpUnread lets Detach have the segments that could not be read.
func (l *Log) GiveUpUnread() { l.kept = nil }

// Close closes the log's files.
func (l *Log) Close() error { return errors.Join(l.closeSegment(), l.dirHandle.Close()) }

func (l *Log) closeSegment() error {
	f := l.file
	if l.file = nil; f == nil {
		return nil
	}
	return f.Close()
}
