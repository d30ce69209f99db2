package rows

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file writes hint files, so that a start need replay only the end of the log (journal/quick-start.md).
//
// A hint file has, for each part, the rows that were pending in the segments before some one. They are laid out as a spill,
// which is what they become after a start, so that reads only the file's index. Like a spill it is never the only copy:
// a start that finds none, or doubts it, replays the whole log. See hinted.go for that side.

// HintSuffix ends the name of a hint file. Like a table's, that name says where the index is.
const HintSuffix = ".hint"

// A hint file is due once the log has grown by as much as it would hold, by hintSegments, and by one
// part in replayShare of Options.MemoryBytes. A node with much memory has the cores to replay that in a second or two.
const hintSegments, replayShare = 4, 2

// hints is the index of a hint file.
type hints struct {
	// from is the first segment that a start replays.
	from uint32
	// greatest is the greatest SetID that the log may have.
	greatest SetID
	segments []seglog.Extent // those before from
	parts    []hintedPart
}

// A hintedPart is what was pending in one part.
type hintedPart struct {
	set    SetID
	lo, hi []byte
	table  uint64 // the number of the part's, or zero
	tally
	// The blocks of its rows start at an offset, and have an index like a table's.
	at    int64
	index []byte
}

// Walk implements codec.Walker.
func (h *hints) Walk(c *codec.C) {
	h.walkHead(c)
	codec.List(c, &h.parts)
}

func (h *hints) walkHead(c *codec.C) {
	c.Version(1)
	codec.Uint(c, &h.from)
	codec.Uint(c, &h.greatest)
	codec.Each(c, &h.segments, func(c *codec.C, e *seglog.Extent) {
		codec.Uint(c, &e.Number)
		codec.Int(c, &e.SizeBytes)
	})
}

// Walk implements codec.Walker.
func (p *hintedPart) Walk(c *codec.C) {
	codec.Uint(c, &p.set)
	c.Bytes(&p.lo)
	c.Bytes(&p.hi)
	codec.Uint(c, &p.table)
	codec.Int(c, &p.count)
	codec.Int(c, &p.logBytes)
	codec.Int(c, &p.garbageBytes)
	codec.Uint(c, &p.oldest)
	codec.Uint(c, &p.newest)
	codec.Uint(c, &p.minSeq)
	codec.Uint(c, &p.maxSeq)
	codec.Int(c, &p.at)
	c.Bytes(&p.index)
}

// writeTo writes the encoding of h a part at a time, and returns its checksum. With long keys the whole takes a tenth of a small node.
func (h *hints) writeTo(w *disk.Writer) (sum uint32) {
	var piece []byte
	write := func(walker codec.Walker) {
		piece = codec.Append(piece[:0], walker)
		w.Write(piece)
		sum = disk.SumOn(sum, piece)
	}
	write(codec.Func(func(c *codec.C) {
		h.walkHead(c)
		codec.Uint(c, new(uint64(len(h.parts))))
	}))
	for i := range h.parts {
		write(&h.parts[i])
	}
	return sum
}

// A hintFile goes when it has no more users: the spills that lie in it, and the next start while it is the newest.
type hintFile struct {
	*disk.File
	users atomic.Int64
}

func (db *DB) leave(f *hintFile) {
	if f != nil && f.users.Add(-1) == 0 {
		db.scratch.Retire(f.File)
	}
}

// hinting is the state of the hint files. It belongs to whoever has set busy.
type hinting struct {
	busy atomic.Bool
	// doubted says that the newest has given trouble.
	doubted atomic.Bool
	wanted  atomic.Bool

	newest     *hintFile // or nil
	from       uint32    // the newest's
	lastNumber uint64
	retryAt    time.Duration

	// writer, unless nil, is making the next. It has yet to visit sets, the first of them from a key on.
	writer *disk.Writer
	next   hints
	sets   []*Set
	key    []byte
}

// hint writes about a table's worth of a hint file, if one is due, and reports whether it did.
func (db *DB) hint(now pressure) (some bool) {
	h := &db.hinting
	if db.options.Edited == nil || h.busy.Swap(true) {
		return false
	}
	defer h.busy.Store(false)
	if h.doubted.Swap(false) || now.scarce {
		db.setHints(nil, 0)
	}
	var err error
	switch {
	case h.writer == nil && (now.scarce || now.at < h.retryAt || !db.hintsAreDue()):
		return false
	case now.scarce:
		err = disk.ErrFull
	case h.writer == nil:
		err = db.beginHints()
	default:
		err = db.continueHints()
	}
	if err != nil {
		db.abandonHints()
		if h.retryAt = now.at + 12*compactionRetry; !errors.Is(err, disk.ErrFull) {
			db.options.Log.Warn("no hint file could be written, so the next start will be slower", "error", err)
		}
	}
	return err == nil
}

// WantHints has Tidy write a hint file soon, however little the log has grown.
func (db *DB) WantHints() { db.hinting.wanted.Store(true) }

func (db *DB) hintsAreDue() bool {
	_, logBytes := db.log.Oldest()
	sizeBytes := db.pendingMemoryBytes.Load() + db.spillBytes.Load()
	dueBytes := max(sizeBytes, hintSegments*SegmentBytes(db.options.MemoryBytes), db.options.MemoryBytes/replayShare)
	grown := logBytes-db.log.BytesBefore(db.hinting.from) >= dueBytes
	return (grown || db.hinting.wanted.Load()) && !db.log.Unsettled() &&
		db.dir.FreeBytes() > 2*sizeBytes+db.ReserveBytes()+db.options.ScarceBytes &&
		// The log does not have the rows that an amendment has made.
		!slices.ContainsFunc(db.Sets(), func(s *Set) bool {
			s.mu.RLock()
			defer s.mu.RUnlock()
			return s.awaitsAmendment()
		})
}

func (db *DB) beginHints() (err error) {
	h := &db.hinting
	db.log.Lock() // Every row in the earlier segments is then pending or compacted.
	db.log.Roll()
	h.wanted.Store(false)
	h.next.from, h.sets = db.log.End().Segment(), db.Sets()
	h.next.segments, h.next.greatest = db.log.Before(h.next.from), SetID(db.greatest.Load())
	db.log.Unlock()
	h.lastNumber++
	h.writer, err = db.scratch.CreateKept(fmt.Sprintf("%016x", h.lastNumber) + HintSuffix + durable.TempSuffix)
	return err
}

func (db *DB) continueHints() error {
	h := &db.hinting
	for end := h.writer.Offset() + db.tableBytes; len(h.sets) > 0; {
		if h.writer.Offset() >= end {
			return nil
		}
		hi, err := db.hintPart(h.sets[0], h.key)
		if err != nil {
			return err
		} else if h.key = hi; len(hi) == 0 {
			h.sets = h.sets[1:]
		}
	}
	w, at := h.writer, h.writer.Offset()
	sum := h.next.writeTo(w)
	name := fmt.Sprintf(tableNameFormat, h.lastNumber, at, w.Offset()-at, sum) + HintSuffix
	if err := w.Publish(name); err != nil {
		h.writer = nil
		db.scratch.Retire(w.File)
		return err
	}
	db.setHints(&hintFile{File: w.File}, h.next.from)
	h.writer, h.next = nil, hints{}
	return nil
}

// setHints makes f, which may be nil, the file for the next start.
func (db *DB) setHints(f *hintFile, from uint32) {
	h := &db.hinting
	if f != nil {
		f.users.Add(1)
	}
	db.leave(h.newest)
	h.newest, h.from = f, from
}

func (db *DB) abandonHints() {
	h := &db.hinting
	if h.writer != nil {
		_ = h.writer.Close() // Nothing rests on it.
		db.scratch.Retire(h.writer.File)
	}
	h.writer, h.next, h.sets, h.key = nil, hints{}, nil, nil
}

// hintPart writes what is pending in the part that holds lo, from there on, and returns where that part ends.
// A compaction may overtake it. A start then finds a later table, and takes only the rows that it lacks.
func (db *DB) hintPart(s *Set, lo []byte) (hi []byte, _ error) {
	h := &db.hinting
	s.mu.RLock()
	if len(s.parts) == 0 {
		s.mu.RUnlock()
		return nil, nil
	}
	i := s.find(PrefixOf(lo), lo)
	had, part := s.parts[i].tally, hintedPart{set: s.ID, lo: lo, hi: s.end(i), at: h.writer.Offset()}
	if t := s.parts[i].table; t != nil {
		part.table = t.number
	}
	s.mu.RUnlock()

	r, w := db.NewReader(), newSpillWriter(h.writer, lo, nil)
	defer r.Release()
	r.Yield()
	for from, more := lo, !had.empty() && had.oldest.Segment() < h.next.from; more; r.Reset() {
		to := s.PieceEnd(from, part.hi)
		r.Want(s, from, to, MaxSeq, logged)
		if err := r.Run(); err != nil {
			return nil, err
		}
		items := r.all(0, false)
		if r.Lost() {
			return nil, lacking(r)
		}
		for k := range items {
			if row := items[k].Row; positionOf(row).Segment() < h.next.from {
				w.add(row)
				part.note(row, positionOf(row))
			}
		}
		from, more = to, !bytes.Equal(to, part.hi)
	}
	if !part.empty() {
		w.endBlock(part.hi)
		part.garbageBytes, part.index = had.garbageBytes*min(part.count, had.count)/had.count, bytes.Clone(codec.Append(nil, &w.spill.table))
	}
	h.next.parts = append(h.next.parts, part)
	return part.hi, nil
}
