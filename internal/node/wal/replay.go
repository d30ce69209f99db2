package wal

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// readBytes is how much one read call asks for.
const readBytes = 256 << 10

// read replays a segment, and makes it durable, since its records are about to
// be attested. A process that was killed may have left its last Append in the
// page cache only. If that Append's fsync failed, the cache takes its pages for
// clean and no later fsync writes them, so they are written again.
func (l *Log) read(segment segment, replay func([]byte) error) (err error) {
	info, err := l.fs.Stat(l.path(segment))
	if err != nil {
		return l.passOver(hole{segment, 0}, err)
	}
	f, err := l.fs.OpenReadWrite(l.path(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return l.passOver(hole{segment, 0}, err)
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	s := newScanner(segment, f, info.Size())
	if err := s.scan(replay); errors.Is(err, codec.ErrVersion) {
		return err
	} else if err != nil {
		if err := l.passOver(hole{segment, s.at}, err); err != nil {
			return err
		}
	}
	if s.damagedAt > 0 {
		l.damage = cmp.Or(l.damage, fmt.Errorf("%s at byte %d: %w", l.path(segment), s.damagedAt, frame.ErrBroken))
	}
	// A full disk must not keep the node from starting, and from making room.
	last := ending{segment, s.lastAt, s.last}
	if err := last.rewrite(f); !errors.Is(err, ErrFull) {
		return err
	}
	l.unsettled = append(l.unsettled, last)
	return nil
}

// Reread passes use each intact record that it can read from the disk now, and the way to read that again.
// The latter returns nil if it cannot. Both may run beside any other call.
func (l *Log) Reread(use func(record []byte, again func() []byte)) {
	names, _ := l.fs.List(l.dir)
	slices.Sort(names)
	for _, name := range names {
		if s, ok := parseName(name); ok {
			l.reread(s, use)
		}
	}
}

// reread does that for one segment, and returns how far it got.
func (l *Log) reread(segment segment, use func(record []byte, again func() []byte)) (at int64) {
	info, err := l.fs.Stat(l.path(segment))
	if err != nil {
		return 0
	}
	f, err := l.fs.Open(l.path(segment))
	if err != nil {
		return 0
	}
	defer f.Close()
	s := newScanner(segment, f, info.Size())
	_ = s.scan(func(record []byte) error {
		at, length := s.at-int64(len(record)), len(record)
		s.last = nil
		use(record, func() []byte { return l.readAt(segment, at, length) })
		return nil
	})
	return s.at
}

func (l *Log) readAt(s segment, at int64, length int) []byte {
	f, err := l.fs.Open(l.path(s))
	if err != nil {
		return nil
	}
	defer f.Close()
	data := make([]byte, length)
	if n, _ := f.ReadAt(data, at); n < length {
		return nil
	}
	return data
}

// An ending is the last Append of a segment.
type ending struct {
	segment segment
	at      int64
	pieces  [][]byte
}

// rewrite makes it durable in f. A file system that copies on writing needs room for that.
func (e ending) rewrite(f vfs.File) error {
	for _, piece := range e.pieces {
		// A file system may scribble on what it is given to write.
		if _, err := f.WriteAt(bytes.Clone(piece), e.at); durable.IsFull(err) {
			return cmp.Or(f.Sync(), fmt.Errorf("%w: %w", ErrFull, err))
		} else if err != nil {
			return err
		}
		e.at += int64(len(piece))
	}
	return f.Sync()
}

// Unsettled reports whether some of what Open replayed may not be durable. It is once an Append has succeeded.
func (l *Log) Unsettled() bool { return len(l.unsettled) > 0 }

func (l *Log) settle() error {
	for ; l.Unsettled(); l.unsettled = l.unsettled[1:] {
		f, err := l.fs.OpenReadWrite(l.path(l.unsettled[0].segment), vfs.WriteCategoryUnspecified)
		if durable.IsShortage(err) || durable.IsFull(err) {
			return ErrFull
		} else if err == nil {
			err = errors.Join(l.unsettled[0].rewrite(f), f.Close())
		}
		if err != nil {
			return err
		}
	}
	l.unsettled = nil
	return nil
}

// passOver notes a read that the disk has failed, and returns any other error.
func (l *Log) passOver(h hole, err error) error {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if !disk.IsFailedRead(err) {
		return err
	}
	l.holes, l.kept = append(l.holes, h), append(l.kept, h.segment)
	l.unread = cmp.Or(l.unread, fmt.Errorf("reading %s at byte %d: %w", l.path(h.segment), h.at, err))
	return nil
}

// A scanner reads one segment, a frame at a time.
type scanner struct {
	segment  segment
	r        *bufio.Reader
	at, size int64
	// last is what has been taken of the newest Append, which starts at lastAt.
	last   [][]byte
	lastAt int64
	// brokenAt, unless zero, is the first frame that failed a checksum. It becomes
	// damagedAt once a later Append shows that it had been synced.
	brokenAt, damagedAt int64
}

func newScanner(segment segment, r io.Reader, sizeBytes int64) *scanner {
	return &scanner{segment: segment, r: bufio.NewReaderSize(r, int(min(sizeBytes, readBytes))), size: sizeBytes}
}

// take returns the next bytes in a buffer of their own, so that a record that is kept holds no other.
func (s *scanner) take(sizeBytes int64) ([]byte, error) {
	piece := make([]byte, sizeBytes)
	n, err := io.ReadFull(s.r, piece)
	s.at, s.last = s.at+int64(n), append(s.last, piece[:n])
	return piece, err
}

// peek returns what would be the next frame's head. It must lie within the segment.
func (s *scanner) peek() ([]byte, error) {
	head, err := s.r.Peek(frame.Overhead)
	if err != nil {
		s.at += int64(len(head))
	}
	return head, err
}

// scan passes on the intact records. It stops at a damaged length: searching for the next frame
// could take a user's value for a record. Damage to the magic costs nothing. After a failed
// read, s.at is where that was.
func (s *scanner) scan(replay func([]byte) error) error {
	if _, err := s.take(min(int64(len(magic)), s.size)); err != nil {
		return err
	}
	for s.size-s.at >= frame.Overhead {
		head, err := s.peek()
		if err != nil {
			return err
		}
		at := s.at
		sizeBytes, ok := frame.Size(head)
		if !ok || sizeBytes > s.size-at {
			s.brokenAt = cmp.Or(s.brokenAt, at)
			return s.findLaterAppend()
		}
		if at > int64(len(magic)) && bytes.Equal(head, appendStart) { // The first Append also wrote the magic.
			s.last, s.lastAt, s.damagedAt = nil, at, s.brokenAt
		}
		data, err := s.take(sizeBytes)
		if err != nil {
			return err
		}
		if payload, _, err := frame.Cut(data); err != nil {
			s.brokenAt = cmp.Or(s.brokenAt, at)
		} else if err := s.pass(payload, at, replay); errors.Is(err, codec.ErrVersion) && s.segment.stamped() {
			// Only now is it known that a later release wrote this, and not that a disk put it here.
			return fmt.Errorf("a record is in another format; run the release that wrote it: %w", err)
		} else if err != nil {
			// No torn Append looks like this.
			s.brokenAt = cmp.Or(s.brokenAt, at)
			s.damagedAt = s.brokenAt
		}
	}
	return nil
}

// pass replays the record of an intact frame, if it has one and belongs where it lies.
func (s *scanner) pass(payload []byte, at int64, replay func([]byte) error) error {
	if stamp := s.segment.stamp(at); s.segment.stamped() && len(payload) > 0 {
		var ok bool
		if payload, ok = bytes.CutPrefix(payload, stamp[:]); !ok {
			return frame.ErrBroken
		}
	}
	if len(payload) == 0 || payload[0] == paddingKind {
		return nil
	}
	return replay(payload)
}

// findLaterAppend looks past a damaged length, only to tell damage from a torn end.
func (s *scanner) findLaterAppend() error {
	for ; s.size-s.at >= frame.Overhead; s.at++ {
		head, err := s.peek()
		if err != nil {
			return err
		}
		if bytes.Equal(head, appendStart) {
			s.damagedAt = s.brokenAt
			return nil
		}
		_, _ = s.r.Discard(1) // It is in the buffer.
	}
	return nil
}
