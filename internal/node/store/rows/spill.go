package rows

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// This file lets more rows be pending than memory holds. A compaction writes a whole table, with its values,
// to free the memory of a few rows. A spill writes just those rows, and their values stay in the log.
// The price is one more read for each spill, whenever a page of that part comes from the disk.
//
// A spill stands in for memory, and is never the only copy. It is not synced, and no start reads it, unless it lies in a hint file. If it
// is damaged or unreadable, its rows are taken from the log again, and no compaction of its part goes on before that.

// A spill has some pending rows of a part, in key order and each followed by its Position. They are the
// heads of a table's blocks, of which only memory has the index.
type spill struct {
	table
	// oldest and newest bound where the rows lie in the log.
	oldest, newest seglog.Position
	// lastSeq is the last batch whose rows count.
	lastSeq uint64
	// hint is the hint file that it lies in, or nil.
	hint *hintFile
}

const (
	spillSuffix = ".spill"
	// A block ends at the next key once it has spillBlockBytes.
	spillBlockBytes = 2 << 10
	// A part is compacted once it has mostSpills, except during Open.
	mostSpills = 7
	// Rows are worth a spill from one part in spillShare of a table's usual size.
	spillShare = 256
	// One read of a spill costs about as much as compacting spillReadBytes.
	spillReadBytes = 4 << 10
)

// spillsWell reports whether it is cheaper to spill p than to compact it. That needs its pages to be read
// from the disk less than half as often as they are written, counting each spill.
func (db *DB) spillsWell(s *Set, p *part, now pressure) bool {
	// The log does not have the rows that an amendment has made.
	return now.roomToSpill && !p.isDue() && !s.awaitsAmendment() && len(p.spills) < mostSpills &&
		p.memoryBytes >= db.tableBytes/spillShare && 2*p.pageReads.Load()*int64(len(p.spills)+1) < p.count
}

// readTooOften reports whether p's spills have cost its readers as much as a compaction would.
func (p *part) readTooOften() bool {
	return p.spillReads.Load() > max(p.count, (p.tableBytes()+p.logBytes)/spillReadBytes)
}

// spill moves the rows that memory has of the compaction's one part to a spill.
func (f *compaction) spill() error {
	defer f.borrowScratch()()
	s, p := f.set, f.parts[0]
	s.mu.RLock()
	rows := p.pending
	rows.chunks, rows.index = slices.Clone(rows.chunks), slices.Clone(rows.index)
	s.mu.RUnlock()
	made, err := f.writeSpill(&rows)

	s.mu.Lock()
	defer s.mu.Unlock()
	if p.compacting = false; err != nil || len(s.parts) == 0 {
		if f.db.forgetOffsets(&made.table, &retiredOffsets); made.file != nil && made.file != p.spillFile {
			f.db.scratch.Retire(made.file)
		}
		p.spillFile = nil
		return err
	}
	before := p.memory
	p.memory, p.spills, p.spillFile = memory{}, append(p.spills, made), made.file
	for row := range before.since(rows.end()) {
		p.memory.add(row, positionOf(row))
	}
	p.settle()
	f.db.pendingMemoryBytes.Add(p.memoryBytes - before.memoryBytes)
	f.db.countSpill(made, 1)
	f.db.spills.Add(1)
	return nil
}

func (f *compaction) writeSpill(p *pending) (*spill, error) {
	const rowsAhead = 12
	// To make a file can cost more than to fill it, so a part's spills share one.
	number := f.db.lastSpill.Add(1)
	var file *disk.Writer
	var err error
	if p.spillFile == nil {
		file, err = f.db.scratch.Create(fmt.Sprintf("%016x", number) + spillSuffix)
	} else {
		file, err = p.spillFile.Extend()
	}
	if err != nil {
		return new(spill), err
	}
	w := newSpillWriter(file, f.lo, f.rows)
	t := w.spill
	if t.number = number; f.set.keepsOffsets.Load() {
		w.wrote = func() {
			f.db.noteOffsets(&t.table, len(t.blocks)-1, w.rows, positionBytes, func() int64 { return p.memoryBytes })
		}
	}
	p.sort()
	for i, r := range p.index {
		p.prefetch(p.index[min(i+rowsAhead, len(p.index)-1)])
		w.add(p.row(r))
	}
	w.endBlock(f.hi)
	t.prepare()
	f.db.trimOffsets(&t.table)
	f.rows = w.rows
	return t, file.Finish()
}

// A spillWriter cuts pending rows, which come in key order, into the blocks of a spill.
type spillWriter struct {
	file  *disk.Writer
	spill *spill
	// wrote, unless nil, is called when rows are a whole block.
	wrote func()
	block block
	rows  []byte
	last  int // where the last of them starts
}

func newSpillWriter(file *disk.Writer, lo, room []byte) *spillWriter {
	t := &spill{oldest: ^seglog.Position(0), lastSeq: MaxSeq}
	t.file, t.fences, t.firstEnd = file.File, slices.Clone(lo), uint32(len(lo))
	return &spillWriter{file: file, spill: t, block: block{minSeq: MaxSeq}, rows: room[:0]}
}

func (w *spillWriter) add(row Row) {
	if len(w.rows) >= spillBlockBytes {
		if last := Row(w.rows[w.last:]).Key(); !bytes.Equal(last, row.Key()) {
			w.endBlock(page.Fence(last, row.Key()))
		}
	}
	t, b := w.spill, &w.block
	w.last, w.rows = len(w.rows), append(w.rows, row[:row.Size()+positionBytes]...)
	t.oldest, t.newest = min(t.oldest, positionOf(row)), max(t.newest, positionOf(row))
	b.minSeq, b.maxSeq = min(b.minSeq, row.Seq()), max(b.maxSeq, row.Seq())
}

func (w *spillWriter) endBlock(hi []byte) {
	t, b := w.spill, w.block
	t.fences = append(t.fences, hi...)
	b.at, b.headBytes, b.headSum, b.fenceEnd = w.file.Offset(), uint32(len(w.rows)), disk.Sum(w.rows), uint32(len(t.fences))
	w.file.Write(w.rows)
	if t.blocks = append(t.blocks, b); w.wrote != nil {
		w.wrote()
	}
	w.block, w.rows = block{minSeq: MaxSeq}, w.rows[:0]
}

// countSpill counts a spill in, or with a sign of -1 out.
func (db *DB) countSpill(t *spill, sign int64) {
	db.spillBytes.Add(sign * t.headBytes())
	db.indexBytes.Add(sign * t.memoryBytes())
}

// discardSpill takes a spill from its part. The caller holds the Set's lock.
func (db *DB) discardSpill(p *part, t *spill) {
	p.spills = slices.DeleteFunc(slices.Clone(p.spills), func(other *spill) bool { return other == t })
	db.countSpill(t, -1)
	db.forgetOffsets(&t.table, &retiredOffsets)
	if t.hint != nil {
		db.leave(t.hint)
	} else if !slices.ContainsFunc(p.spills, func(other *spill) bool { return other.file == t.file }) {
		db.scratch.Retire(t.file)
	}
}

// SpillDownTo spills until the pending rows take at most so much memory, and reports whether it got there.
func (db *DB) SpillDownTo(memoryBytes int64) bool {
	for db.pendingMemoryBytes.Load() > memoryBytes {
		s, p := db.best(func(s *Set, p *part) float64 {
			if p.compacting || s.awaitsAmendment() {
				return 0
			}
			return float64(p.memoryBytes - db.tableBytes/spillShare)
		})
		if p == nil || db.dir.FreeBytes() < 3*db.CompactionRoomBytes() {
			return false
		}
		if f := s.claim(p, true); f != nil && !db.runSpill(f) {
			return false
		}
	}
	return true
}

// runSpill makes a spill. If that fails, compactions take the place of spills for a while.
func (db *DB) runSpill(f *compaction) (ok bool) {
	err := f.spill()
	if err != nil {
		if db.noSpillsUntil.Store(int64(db.options.Now() + 12*compactionRetry)); !errors.Is(err, disk.ErrFull) {
			db.options.Log.Warn("pending rows could not be spilled, and will be compacted sooner", "error", err)
		}
	}
	return err == nil
}

// A wantedSpill is one block of a spill, for one want.
type wantedSpill struct {
	wantedBlock
	part    *part
	lastSeq uint64
}

// wantSpills notes the blocks of p's spills that may have rows in clip. The caller holds the Set's lock.
func (r *Reader) wantSpills(p *part, clip *interval, since, seq uint64) (sizeBytes int64) {
	if !r.visitsScratch {
		r.scratchVisit, r.visitsScratch = r.db.scratch.Visit(), true
	}
	// The spills' blocks are cold, so all are found before any is looked at.
	firsts := make([]int, 0, mostSpills)
	for _, t := range p.spills {
		prefetch.Slice(t.endBits[:min(len(t.endBits), 128)])
	}
	for _, t := range p.spills {
		firsts = append(firsts, t.find(clip.lo.key))
		prefetch.Value(&t.blocks[firsts[len(firsts)-1]])
	}
	for k, t := range p.spills {
		for i := firsts[k]; i == firsts[k] || t.startsBelow(i, clip.hi.key); i++ {
			if b := &t.blocks[i]; b.minSeq <= seq && b.maxSeq > since {
				r.spilled = append(r.spilled, wantedSpill{wantedBlock{table: &t.table, index: i}, p, t.lastSeq})
				if i > firsts[k] || t.startsAt(i, clip.lo.key) { // A scan counts the others with the range before.
					sizeBytes += int64(b.headBytes)
				}
			}
		}
	}
	return sizeBytes
}

// askSpills adds the reads for the blocks that were noted since its last call. Neighbouring
// ranges share blocks and requests, so they go spill by spill.
func (r *Reader) askSpills() {
	const placeBits = 24
	r.order = r.order[:0]
	for ; r.spillsAsked < len(r.spilled); r.spillsAsked++ {
		r.order = append(r.order, r.spilled[r.spillsAsked].table.number<<placeBits|uint64(r.spillsAsked))
	}
	slices.Sort(r.order)
	var last *wantedSpill
	for _, number := range r.order {
		w := &r.spilled[number%(1<<placeBits)]
		if b := &w.table.blocks[w.index]; last != nil && last.table == w.table && last.index == w.index {
			w.ticket = last.ticket
		} else {
			w.ticket = r.reads.Add(w.table.file, b.at, int(b.headBytes))
		}
		last = w
	}
}

// openSpill checks a block of a spill, and adds the rows that it has of a range to r.pending.
func (r *Reader) openSpill(wanted *wantedSpill, w *want) {
	t, rows := wanted.table, Row(r.reads.Bytes(wanted.ticket))
	if rows == nil || disk.Sum(rows) != t.blocks[wanted.index].headSum {
		wanted.part.spillTroubled.Store(true)
		r.lostSpill = true
		r.lose(&wanted.wantedBlock, ofSpill)
		return
	}
	if w.keepsOffsets {
		r.db.noteOffsets(t, wanted.index, rows, positionBytes, t.headBytes)
	}
	for seq := min(w.seq, wanted.lastSeq); rows.sound(positionBytes); rows = rows[rows.Size()+positionBytes:] {
		prefix := PrefixOf(rows.Key())
		if prefix > w.hi.prefix && len(w.hi.key) > 0 {
			break
		}
		if w.holds(prefix, rows.Key()) && rows.Seq() <= seq && rows.Seq() > w.since {
			r.pending = append(r.pending, itemOf(rows, prefix, -1, 0))
		}
	}
}
