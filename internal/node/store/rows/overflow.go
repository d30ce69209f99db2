package rows

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// A block ends only between keys, so the history of one key that is often replaced would make a table
// of any size, which every compaction wrote again. Compactions move such history to overflow files instead.
//
// An overflow file is a table with one block, whose past has some rows of one key. Its maxSeq is that of the
// key's next row, so only the versions before that read it. It is never compacted, but copied or deleted whole.

// OverflowSuffix ends the name of an overflow file. Stored folders have it, so it keeps an older word.
const OverflowSuffix = ".annex"

// A plannedOverflow is rows of one key, newest first, and the seq of the row after them.
type plannedOverflow struct {
	rows  []Item
	until uint64
}

func (t *table) overflowKey() []byte { return t.fence(0) }

// answers reports whether an overflow file has a row for some version from first to last.
func (t *table) answers(first, last uint64) bool {
	return first < t.maxSeq && t.blocks[0].minSeq <= last
}

func (n *Needs) needsOverflow(t *table) bool {
	return slices.ContainsFunc(n.Ranges, func(r Need) bool { return t.answers(r.First, r.Last) && page.Within(t.overflowKey(), r.Lo, r.Hi) })
}

// deadOverflowBytes returns the size of the overflow files that are not needed, by the index of their part. The caller holds mu.
func (s *Set) deadOverflowBytes(needs *Needs) map[int]int64 {
	dead := map[int]int64{}
	for _, t := range s.overflows {
		if key := t.overflowKey(); !needs.needsOverflow(t) {
			dead[s.find(PrefixOf(key), key)] += t.file.Size()
		}
	}
	return dead
}

// countOverflow counts an overflow file in, or with a sign of -1 out.
func (db *DB) countOverflow(t *table, sign int64) {
	db.tablesBytes.Add(sign * t.file.Size())
	db.indexBytes.Add(sign * t.memoryBytes())
}

// addOverflow gives s an overflow file. The caller holds mu.
func (s *Set) addOverflow(t *table) {
	// The newest comes first, since it may have mended a row of another.
	i, _ := slices.BinarySearchFunc(s.overflows, t, func(a, b *table) int { return cmp.Compare(b.rank, a.rank) })
	s.overflows, s.overflowedUntil = slices.Insert(s.overflows, i, t), max(s.overflowedUntil, t.maxSeq)
	s.db.countOverflow(t, 1)
}

// dropOverflows deletes the overflow files that are not wanted. The caller holds mu.
func (s *Set) dropOverflows(unwanted func(*table) bool) {
	s.overflows = slices.DeleteFunc(s.overflows, func(t *table) bool {
		if !unwanted(t) {
			return false
		}
		s.db.countOverflow(t, -1)
		s.db.dir.Retire(t.file)
		return true
	})
}

// wantOverflows asks for the overflow files that w needs. The caller holds the Set's lock.
func (r *Reader) wantOverflows(s *Set, w *want) (sizeBytes int64) {
	for _, t := range s.overflows {
		if b := &t.blocks[0]; t.answers(w.seq, w.seq) && b.maxSeq > w.since && page.Within(t.overflowKey(), w.lo.key, w.hi.key) {
			ticket := r.reads.Add(t.file, b.at, int(b.rowBytes()))
			r.blocks = append(r.blocks, wantedBlock{table: t, clip: w.interval, ticket: ticket, length: b.rowBytes(), past: true})
			w.overflowed, sizeBytes = true, sizeBytes+b.rowBytes()
		}
	}
	return sizeBytes
}

// OverflowedBefore returns, in order, the keys that have an overflow file for versions before seq only.
func (s *Set) OverflowedBefore(seq uint64) (keys [][]byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, t := range s.overflows {
		if t.maxSeq <= seq {
			keys = append(keys, t.overflowKey())
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// hasOverflow reports whether a key had an overflow file when the compaction began.
func (f *compaction) hasOverflow(key []byte) bool {
	return slices.ContainsFunc(f.oldOverflows, func(t *table) bool { return bytes.Equal(t.overflowKey(), key) })
}

// planOverflows takes the rows of one key from f.past[first:], for as long as they fill overflow files of
// limitBytes. newer is the row of that key before them, which stays. It returns the sizes that it took.
func (f *compaction) planOverflows(first int, newer Row, limitBytes int64) (rowBytes, valueBytes int64) {
	start, until := first, newer.Seq()
	var rows, values int64
	for k := first; k < len(f.past); k++ {
		rows, values = rows+int64(f.past[k].rowBytes()), values+int64(f.past[k].valueBytes)
		// The last may be smaller, so that no row which stays is older than one that goes.
		if rows+values >= limitBytes || start > first && k+1 == len(f.past) {
			f.planning = append(f.planning, plannedOverflow{slices.Clone(f.past[start : k+1]), until})
			rowBytes, valueBytes = rowBytes+rows, valueBytes+values
			start, until, rows, values = k+1, f.past[k].Row.Seq(), 0, 0
		}
	}
	f.past = slices.Delete(f.past, first, start)
	return rowBytes, valueBytes
}

// writeOverflows makes the planned overflow files durable, before any table that lacks their rows is.
func (f *compaction) writeOverflows(r *Reader) {
	for ; len(f.planning) > 0 && f.err == nil; f.planning = f.planning[1:] {
		p := f.planning[0]
		g := compaction{db: f.db, set: f.set, compacted: f.compacted, needs: f.needs, targetBytes: math.MaxInt64, compactionScratch: f.compactionScratch}
		key := p.rows[0].Row.Key()
		g.beginBlock(key, append(slices.Clone(key), 0), nil, p.rows)
		if f.err = g.err; g.err != nil {
			return
		}
		err := r.EachValue(p.rows, func(i int, value []byte) bool {
			if value == nil {
				value, g.err = make([]byte, p.rows[i].valueBytes), f.excuseValue(r, &p.rows[i], false)
			}
			g.writer.Write(value)
			return g.err == nil
		})
		g.err, g.tables[0].maxSeq = cmp.Or(g.err, err), p.until
		g.publish(OverflowSuffix)
		f.err, f.overflows = g.err, append(f.overflows, g.tables[0])
	}
}
