package rows

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// This file replaces a spill that is damaged or unreadable.

// Each lost spill costs a pass over much of the log. After mostUnspills a start is quicker, which makes one pass for all.
const mostUnspills = 32

var errSpillsLost = errors.New("many spills are damaged or deleted; the next start makes them again")

// suspectSpill returns a spill with which a Reader has had trouble, or nil.
func (p *part) suspectSpill() *spill {
	for i := 0; i < len(p.spills) && p.spillTroubled.Load(); i++ {
		if p.spills[i].suspect.Load() {
			return p.spills[i]
		}
	}
	return nil
}

// unspill takes the rows of a suspect spill of the compaction's one part from the log again, and discards the spill.
// One that can be read after all stays.
func (f *compaction) unspill(t *spill) error {
	s, p := f.set, f.parts[0]
	var found memory
	intact, err := t.each(func([]byte) {})
	if f.err = err; err == nil && !intact {
		f.err = f.reread(t, &found)
	}
	s.mu.Lock()
	if p.compacting, p.setback = false, nil; f.err != nil {
		f.setBack()
	} else if intact {
		t.suspect.Store(false)
	} else if slices.Contains(p.spills, t) {
		f.db.discardSpill(p, t)
		before := p.memoryBytes
		for row := range found.all {
			p.memory.add(row, positionOf(row))
		}
		p.settle()
		p.spillFile = nil
		f.db.pendingMemoryBytes.Add(p.memoryBytes - before)
	}
	s.mu.Unlock()
	if disk.IsFailedRead(f.err) {
		return nil // The part waits, and other compactions go on.
	} else if f.err != nil {
		return f.err
	}
	if !intact && t.hint != nil {
		f.db.hinting.doubted.Store(true)
		f.db.WantHints()
	}
	if !intact && f.db.unspills.Add(1) == mostUnspills {
		f.db.scratch.ForgetKept(HintSuffix)
		f.db.options.Failed(errSpillsLost)
	}
	// The log may be damaged too, or the spill may have hidden stale records from a repair.
	f.check()
	return nil
}

// each lends yield the blocks of a spill, and reports whether the disk gives them all as they were written.
func (t *spill) each(yield func(rows []byte)) (intact bool, _ error) {
	reads := disk.NewReadGroup()
	defer reads.Release()
	tickets := make([]disk.Ticket, len(t.blocks))
	for i, b := range t.blocks {
		tickets[i] = reads.Add(t.file, b.at, int(b.headBytes))
	}
	if err := reads.Run(); err != nil {
		return false, err
	}
	for i, b := range t.blocks {
		rows := reads.Bytes(tickets[i])
		if rows == nil || disk.Sum(rows) != b.headSum {
			return false, nil
		}
		yield(rows)
	}
	return true, nil
}

// reread adds to found what the log has of a spill's rows.
func (f *compaction) reread(t *spill, found *memory) error {
	keys := intervalOf(f.lo, f.hi)
	return f.db.log.Reread(t.oldest, t.newest, func(at seglog.Position, body []byte) {
		if len(body) < recordRowsAt || SetID(binary.LittleEndian.Uint64(body)) != f.set.ID {
			return
		}
		at += seglog.Position(len(body))
		for row := Row(body[recordRowsAt:]); row.sound(0); row = row[row.Size():] {
			if t.oldest <= at && at <= t.newest && row.Seq() <= t.lastSeq && keys.holds(PrefixOf(row.Key()), row.Key()) {
				found.add(row, at)
			}
			at += seglog.Position(row.ValueBytes())
		}
	}, f.db.options.Noticed)
}
