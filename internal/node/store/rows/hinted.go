package rows

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// This file lets a start take the pending rows from a hint file, if the tables and the log are as that knew them, or later.

// takeHints follows the reading of the tables, which have made the Sets in byID. It returns the first segment to replay.
func (db *DB) takeHints(byID map[SetID]*Set, setOf func(SetID) *Set) (from uint32) {
	if db.options.Edited == nil {
		return 0
	}
	var file *hintFile
	var h *hints
	for _, f := range slices.Backward(db.scratch.FindKept(HintSuffix)) {
		// The name of an unfinished one is not used again either, since it has yet to be deleted.
		var number uint64
		_, _ = fmt.Sscanf(f.Name(), "%16x", &number)
		if db.hinting.lastNumber = max(db.hinting.lastNumber, number); file == nil {
			if h = db.readHints(f); h != nil {
				file = &hintFile{File: f}
				continue
			}
		}
		db.scratch.Retire(f)
	}
	if file == nil {
		return 0
	}
	// No segment or Set that it names is made again, even if it is doubted now and comes back.
	db.log.Pass(seglog.Start(h.from))
	db.options.Dropped(h.greatest)
	db.noteSet(h.greatest)

	// A Set that has lost both its tables and its version edits has left, and so has its tombstone.
	for _, p := range h.parts {
		if _, found := byID[p.set]; !found && p.table != 0 && !db.options.Edited(p.set) {
			byID[p.set] = nil
		}
	}
	var uses []func()
	for i := range h.parts {
		if s := setOf(h.parts[i].set); s != nil {
			use, ok := s.planHinted(h, &h.parts[i], file)
			if !ok {
				db.options.Log.Warn("the store is not as its hint file has it, so all its log is replayed", "file", file.Name())
				db.scratch.Retire(file.File)
				return 0
			}
			uses = append(uses, use)
		}
	}
	for _, use := range uses {
		use()
	}
	db.setHints(file, h.from)
	return h.from
}

// readHints returns the index of a hint file, or nil if that is unfinished, damaged or unreadable.
func (db *DB) readHints(f *disk.File) (h *hints) {
	_ = eachIndex([]*disk.File{f}, func(_ *disk.File, _ fileName, index []byte) { // The log stands in for it.
		if h = new(hints); codec.Decode(bytes.Clone(index), h) != nil {
			h = nil
		}
	})
	return h
}

// planHinted returns what makes the rows of a hinted part pending, unless the Set or the log has lost something since.
func (s *Set) planHinted(h *hints, hinted *hintedPart, file *hintFile) (use func(), ok bool) {
	first := s.find(PrefixOf(hinted.lo), hinted.lo)
	awaited, same := ^seglog.Position(0), bytes.Equal(s.parts[first].key, hinted.lo) && bytes.Equal(s.end(first), hinted.hi)
	for i := first; i < len(s.parts) && page.Below(s.parts[i].key, hinted.hi); i++ {
		var t table
		if found := s.parts[i].table; found != nil {
			t.number, t.compacted = found.number, found.compacted
		}
		if t.number < hinted.table {
			return nil, false
		}
		awaited, same = min(awaited, t.compacted), same && t.number == hinted.table
	}
	if hinted.empty() || hinted.newest < awaited {
		return func() {}, true
	}
	index := parseIndex(hinted.index, hinted.at, file.Size())
	if index == nil || slices.ContainsFunc(h.segments, func(e seglog.Extent) bool {
		return e.Number >= max(hinted.oldest, awaited).Segment() && e.Number <= hinted.newest.Segment() && !s.db.log.Has(e)
	}) {
		return nil, false
	}
	t := &spill{oldest: hinted.oldest, newest: hinted.newest, lastSeq: MaxSeq, hint: file}
	t.number, t.file, t.blocks, t.fences, t.firstEnd = s.db.lastSpill.Add(1), file.File, index.blocks, index.fences, index.firstEnd
	if t.shared, t.endBits = index.shared, index.endBits; same {
		return func() { s.adopt(s.parts[first], t, hinted.tally) }, true
	}
	// A compaction was under way, or was cut short.
	var rows []byte
	ok, _ = t.each(func(block []byte) { rows = append(rows, block...) })
	return func() {
		for row := Row(rows); row.sound(positionBytes); row = row[row.Size()+positionBytes:] {
			s.take(row[:row.Size()], positionOf(row), hinted.garbageBytes/hinted.count)
		}
	}, ok
}

// adopt gives an empty part its rows in a hint file.
func (s *Set) adopt(p *part, t *spill, rows tally) {
	p.spills, p.tally, p.counted, s.logged = []*spill{t}, rows, true, max(s.logged, rows.newest+1)
	t.hint.users.Add(1)
	s.db.countSpill(t, 1)
	s.db.pendingLogBytes.Add(rows.logBytes)
	if s.db.pendingTablesBytes.Add(p.tableBytes()); rows.logBytes >= dueTables*s.db.targetBytes() {
		s.db.markDue(p)
	}
}
