// Package seglog is a log of records in numbered files, which are trimmed oldest
// first. The store has two: one of rows, and one of version edits.
//
// A record is a header, a body and a tail:
//
//	0xa5, flags (1 byte), the lengths of the body (4) and the tail (6),
//	the body's CRC-32C (4), and the CRC-32C of those 16 bytes xor the record's offset xor the file's stamp (4)
//
// A disk that loses a write gives back what another file had there, perhaps of another registry. The stamp
// keeps such records out. Those of an earlier release have none. They all come before the first that has,
// and never after another registry's label.
//
// No checksum covers the tail. It holds values, which are checked against their
// hashes, so that damage to one costs nothing else. Zeros may follow an Append.
package seglog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/node/store/disk"
)

const (
	marker      = 0xa5
	firstFlag   = 1 // the record is the first of its Append
	summedBytes = 16
	headerBytes = summedBytes + 4
	offsetBits  = 36
	nameFormat  = "%08x"
)

// A Position is a place in a log. Later records have greater ones, across restarts too.
type Position uint64

// Segment returns the number of the file that p lies in.
func (p Position) Segment() uint32 { return uint32(p >> offsetBits) }

// Offset returns where in that file it lies.
func (p Position) Offset() int64 { return int64(p & (1<<offsetBits - 1)) }

// Start returns the first Position in a segment.
func Start(segment uint32) Position { return Position(segment) << offsetBits }

// A Segment is one file of a Log.
type Segment struct {
	Number uint32
	File   *disk.File
}

// A Log is safe for concurrent use.
type Log struct {
	unsettled atomic.Pointer[ending]

	dir          *disk.Dir
	suffix       string
	segmentBytes int64
	// stampedFrom is the first segment whose records must have their stamp. It is fixed by Replay.
	stampedFrom uint32

	// Locker is held by whoever appends or trims. It is the caller's to take, so that
	// it can bring its own view of the log up to date before the next one does either.
	sync.Locker
	writer *disk.Writer // of the last segment, unless the next Append starts one
	fresh  bool         // nothing in that segment has been synced
	next   uint32
	flags  byte
	header [headerBytes]byte
	err    error // of the Append under way

	mu       sync.RWMutex
	segments []Segment // ascending
	// trimmed has the segments that are kept after their Trim, and those that a reader who began
	// before it may still ask for.
	trimmed []Segment
	kept    []Segment
}

// New returns the log whose files in dir have a suffix. It must be replayed before use.
func New(dir *disk.Dir, suffix string, segmentBytes int64) *Log {
	l := &Log{dir: dir, suffix: suffix, segmentBytes: segmentBytes, Locker: dir.NewLock(), next: 1}
	for _, f := range dir.Found(suffix) {
		var n uint32
		if _, err := fmt.Sscanf(f.Name(), nameFormat, &n); err == nil && f.Name() == l.name(n) {
			l.segments, l.next = append(l.segments, Segment{n, f}), n+1
		}
	}
	return l
}

func (l *Log) name(segment uint32) string { return fmt.Sprintf(nameFormat, segment) + l.suffix }

// Pass makes sure that new records come after p, which something outside the log
// remembers of segments that may all be gone.
func (l *Log) Pass(p Position) { l.next = max(l.next, p.Segment()+1) }

// Append writes the records that write gives to Put, and returns once they are
// durable. After an error, a restart may find any of them. The caller holds the lock.
func (l *Log) Append(write func()) error {
	l.flags, l.err = firstFlag, l.settle()
	write()
	if l.err == nil && l.flags != firstFlag {
		l.sync()
	}
	return l.err
}

func (l *Log) sync() {
	w := l.writer
	if l.err = w.Sync(); l.err == nil {
		l.fresh = false
		return
	}
	// The file may end in part of a record, so nothing more goes in it.
	l.Roll()
	if l.fresh { // Otherwise each retry would leave a file, and take whatever room was freed.
		l.mu.Lock()
		l.segments = l.segments[:len(l.segments)-1]
		l.mu.Unlock()
		l.dir.Retire(w.File)
		_ = l.dir.Sweep() // The next one reports what this one leaves.
	}
}

// Put adds a record to the Append under way, and returns where its body starts.
// Calls of Tail must then supply tailBytes.
func (l *Log) Put(body []byte, tailBytes int64) Position {
	if l.err == nil && l.writer != nil && l.writer.Offset() >= l.segmentBytes {
		if l.flags != firstFlag {
			l.sync()
		}
		l.Roll()
	}
	if l.err == nil && l.writer == nil {
		l.create()
	}
	if l.err != nil {
		return 0
	}
	h, at := l.header[:], l.writer.Offset()
	h[0], h[1], l.flags = marker, l.flags, 0
	binary.LittleEndian.PutUint32(h[2:], uint32(len(body)))
	binary.LittleEndian.PutUint64(h[6:], uint64(tailBytes))
	binary.LittleEndian.PutUint32(h[12:], disk.Sum(body))
	binary.LittleEndian.PutUint32(h[summedBytes:], disk.Sum(h[:summedBytes])^uint32(at)^l.writer.File.Stamp())
	l.writer.Write(h)
	l.writer.Write(body)
	return Start(l.next-1) + Position(at+headerBytes)
}

// Tail adds to the tail of the last record.
func (l *Log) Tail(data []byte) {
	if l.err == nil {
		l.writer.Write(data)
	}
}

func (l *Log) create() {
	if l.writer, l.err = l.dir.Create(l.name(l.next)); l.err != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, Segment{l.next, l.writer.File})
	l.next, l.fresh = l.next+1, true
}

// Rescue syncs the segment that is being written. If that was deleted, this puts it back, and ends all writing.
func (l *Log) Rescue() {
	l.Lock()
	defer l.Unlock()
	if l.writer != nil {
		_ = l.writer.Sync() // The folder has reported it.
	}
}

// Roll closes the last segment, so that the next record starts one. The caller holds the lock.
func (l *Log) Roll() {
	if l.writer != nil {
		_ = l.writer.Close() // All that counts has been synced.
		l.writer = nil
	}
}

// End returns a Position that no record has reached. The caller holds the lock.
func (l *Log) End() Position { return Start(l.next) }

// Trim takes the segments that lie wholly before p out of the log, and retires them. Those that
// keep names stay readable until a later call's does not, so that one which is still needed
// holds no others back. A restart finds them in the log again. The caller holds the lock.
func (l *Log) Trim(p Position, keep func(segment uint32) bool) {
	if p >= l.End() {
		l.Roll()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trimmed = slices.DeleteFunc(l.trimmed, func(s Segment) bool { return s.File.Gone() })
	for len(l.segments) > 0 && l.segments[0].Number < p.Segment() {
		l.trimmed, l.kept = append(l.trimmed, l.segments[0]), append(l.kept, l.segments[0])
		l.segments = slices.Delete(l.segments, 0, 1)
	}
	l.kept = slices.DeleteFunc(l.kept, func(s Segment) bool {
		if keep(s.Number) {
			return false
		}
		l.dir.Retire(s.File)
		return true
	})
}

// Keeps reports whether any segment that was trimmed is still kept.
func (l *Log) Keeps() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.kept) > 0
}

// File returns the file that p lies in, or nil. The caller was already visiting the
// folder when it learned of p.
func (l *Log) File(p Position) *disk.File {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, list := range [][]Segment{l.segments, l.trimmed} {
		if i, ok := slices.BinarySearchFunc(list, p.Segment(), func(s Segment, n uint32) int { return cmp.Compare(s.Number, n) }); ok {
			return list[i].File
		}
	}
	return nil
}

// Oldest returns the first segment, which is zero if there is none, and the size of them all.
func (l *Log) Oldest() (first Segment, totalBytes int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range slices.Backward(l.segments) {
		first, totalBytes = s, totalBytes+s.File.Size()
	}
	return first, totalBytes
}

// BytesBefore returns the size of the segments before the one with a number.
func (l *Log) BytesBefore(segment uint32) (sizeBytes int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i := 0; i < len(l.segments) && l.segments[i].Number < segment; i++ {
		sizeBytes += l.segments[i].File.Size()
	}
	return sizeBytes
}

// An Extent is how large a segment is.
type Extent struct {
	Number    uint32
	SizeBytes int64
}

// Before returns the segments before one, those that are only kept included.
func (l *Log) Before(segment uint32) (extents []Extent) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range slices.Concat(l.kept, l.segments) {
		if s.Number < segment {
			extents = append(extents, Extent{s.Number, s.File.Size()})
		}
	}
	return extents
}

// Has reports whether the log has a segment, of its own registry and of that size.
func (l *Log) Has(e Extent) bool {
	f := l.File(Start(e.Number))
	return f != nil && !f.Stale() && f.Size() == e.SizeBytes
}

// Bodies reads the bodies of records again, and returns nil for those that are damaged,
// unreadable or gone. They are valid until b is reset. The caller is visiting the folder.
func (l *Log) Bodies(b *disk.ReadGroup, count int, record func(i int) (at Position, length int)) ([][]byte, error) {
	tickets, files, bodies := make([]disk.Ticket, count), make([]*disk.File, count), make([][]byte, count)
	for i := range count {
		at, length := record(i)
		tickets[i] = -1
		if files[i] = l.File(at); files[i] != nil {
			tickets[i] = b.Add(files[i], at.Offset()-headerBytes, headerBytes+length)
		}
	}
	if err := b.Run(); err != nil {
		return nil, err
	}
	for i, t := range tickets {
		if t < 0 || b.Bytes(t) == nil {
			continue
		}
		at, _ := record(i)
		data := b.Bytes(t)
		if h, ok := l.parseHeader(data, at-headerBytes, files[i], true); ok && disk.Mend(data[headerBytes:], h.bodySum) {
			bodies[i] = data[headerBytes:]
		}
	}
	return bodies, nil
}

// Last returns the start of the newest segment, or zero if there is none.
func (l *Log) Last() Position {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 {
		return 0
	}
	return Start(l.segments[len(l.segments)-1].Number)
}
