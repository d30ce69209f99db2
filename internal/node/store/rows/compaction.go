package rows

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// A Need says that the keys in [Lo, Hi) must be readable as of every batch from First to Last.
type Need struct {
	Lo, Hi      []byte
	First, Last uint64
}

// Needs says which rows of a Set are not garbage, and where its pages lie.
type Needs struct {
	// Ranges ends with the one for the newest version, whose Last is MaxSeq.
	Ranges []Need
	// Floor is the batch at which the proof window starts. A version at or after it is
	// durable, so no restart can need an earlier version.
	Floor uint64
	// A row of one of the Pinned batches stands in for a next one that repeats it, up to the batch Newest. Rows
	// of the batch Filling, unless that is zero, may yet come between the two.
	Pinned          []uint64
	Newest, Filling uint64
	// Deletions says that even those with no row under them stay.
	Deletions bool
	// FenceAfter, unless nil, returns the first page fence above key, or nil.
	FenceAfter func(key []byte) []byte
}

// sum changes whenever anything but the passing of the window turns rows into garbage.
func (n *Needs) sum() uint32 {
	var data []byte
	for _, s := range n.Ranges {
		data = append(append(data, s.Lo...), s.Hi...)
		if s.Last != MaxSeq {
			data = binary.AppendUvarint(data, s.First)
		}
	}
	return disk.Sum(data)
}

const (
	// A block ends at the next key once it has blockRowBytes of rows, or a table's worth of values.
	blockRowBytes = 32 << 10
	// A compaction takes a page in pieces of at most pieceBlocks old blocks and about pieceRows pending rows.
	pieceBlocks = 16
	pieceRows   = 2048
	// pendingItemBytes is what a compaction takes for each pending row of a round.
	pendingItemBytes = int(unsafe.Sizeof(Row{}) + unsafe.Sizeof(Item{}))
)

// A compaction merges some neighbouring parts with their pending rows into new tables.
type compaction struct {
	db     *DB
	set    *Set
	parts  []*part
	lo, hi []byte
	// compacted is where the log stood for the Set at the start. Later rows stay pending,
	// even if the compaction takes them too.
	compacted seglog.Position
	endings   []ending // of each part's rows then
	// garbageBytes is what each part's rows had replaced then.
	garbageBytes []int64
	needs        Needs
	// targetBytes is the size at which a table ends.
	targetBytes int64
	// before is the setback of the last try, or nil.
	before *setback

	writer *disk.Writer
	tables []*table // the last is being written, unless writer is nil
	// oldOverflows are those of its keys from before it, and overflow files those that it has made.
	oldOverflows, overflows []*table
	planning                []plannedOverflow
	err                     error
	gaveUp                  bool // on something that it could not read
	mostItems               int  // of any round
	lacksSpill              bool // which the next Tidy takes from the log again

	*compactionScratch
}

// A compactionScratch has buffers of several tables. A DB keeps them, since a pool would give them
// to the collector just when memory is tight and compactions are many.
type compactionScratch struct {
	reader Reader
	hasher Hasher
	ranges []Need
	// items has the rows of the planned blocks, each head before its past.
	items, past []Item
	planned     []plannedBlock
	rows        []byte
}

type plannedBlock struct {
	lo, hi      []byte
	pastAt, end int // in items
}

// run writes the new tables and puts them in the parts' place.
//
// A crash at any point is safe. Each table is whole before it has its name, and
// outranks the older ones in its range. The older ones, and the log's segments, are
// retired only after all the new ones are durable.
func (f *compaction) run() error {
	defer f.borrowScratch()()
	f.needs = f.db.options.Needs(f.set.ID)
	r := &f.reader
	r.begin(f.db)
	r.Yield()
	r.compacting = true
	for lo, done := f.lo, false; !done && f.err == nil; r.Reset() {
		// Each round holds about a table in memory.
		for sizeBytes := int64(0); !done && sizeBytes < f.db.tableBytes*5/4; {
			hi, pending := f.pieceEnd(lo), len(r.rows)
			_, blockBytes := r.Want(f.set, lo, hi, MaxSeq, everything)
			lo, done, sizeBytes = hi, bytes.Equal(hi, f.hi), sizeBytes+blockBytes+int64((len(r.rows)-pending)*pendingItemBytes)
		}
		if f.err = r.Run(); f.err == nil {
			f.writeRound(r)
		}
	}
	r.clear()
	clear(f.items[:cap(f.items)]) // or they would keep the pending rows that have just been compacted
	if f.writer != nil {
		f.publish(TableSuffix)
	}
	if f.install(); errors.Is(f.err, errDropped) || f.lacksSpill {
		return nil
	}
	if f.review(); f.lacked() {
		return nil // The parts wait, and other compactions go on.
	}
	return f.err
}

func (f *compaction) borrowScratch() (giveBack func()) {
	select {
	case f.compactionScratch = <-f.db.spareScratch:
	default:
		f.compactionScratch = &compactionScratch{hasher: NewHasher()}
	}
	return func() {
		// A bulk load leaves room for ten times the items of a usual compaction.
		const slack, leastItems = 4, 1 << 14
		if f.mostItems > 0 && cap(f.items) > slack*max(f.mostItems, leastItems) {
			return
		}
		select {
		case f.db.spareScratch <- f.compactionScratch:
		default:
		}
	}
}

// pieceEnd returns where the piece that starts at lo ends.
func (f *compaction) pieceEnd(lo []byte) (hi []byte) {
	if hi = f.hi; f.needs.FenceAfter != nil {
		hi = page.MinBound(hi, f.needs.FenceAfter(lo))
	}
	return f.set.PieceEnd(lo, hi)
}

// PieceEnd returns up to where [lo, hi) can be read at once, in about a table's worth of memory.
func (s *Set) PieceEnd(lo, hi []byte) []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.parts) == 0 {
		return hi
	}
	at := s.find(PrefixOf(lo), lo)
	if t := s.parts[at].table; t != nil {
		i, sizeBytes := t.find(lo), int64(0)
		for end := min(i+pieceBlocks, len(t.blocks)); i < end && sizeBytes < s.db.tableBytes; i++ {
			sizeBytes += t.blocks[i].bytes()
		}
		if i < len(t.blocks) {
			hi = page.MinBound(hi, t.fence(i))
		}
	}
	for _, t := range s.parts[at].spills {
		if i := t.find(lo) + pieceBlocks; i < len(t.blocks) {
			hi = page.MinBound(hi, t.fence(i))
		}
	}
	return page.MinBound(hi, s.parts[at].keyAfter(lo, pieceRows))
}

// writeRound writes the blocks for all that r has read.
func (f *compaction) writeRound(r *Reader) {
	f.items, f.planned = f.items[:0], f.planned[:0]
	for i := range r.wants {
		// A row that is the only one of its key is needed if the newest version has that key.
		lo, hi, newest := r.wants[i].lo.key, r.wants[i].hi.key, &f.needs.Ranges[len(f.needs.Ranges)-1]
		items, err := f.dropRepeats(r, r.all(i, within(lo, hi, newest.Lo, newest.Hi)))
		if f.err = err; err != nil {
			return
		}
		f.plan(lo, hi, items)
	}
	f.mostItems = max(f.mostItems, len(f.items))
	if r.Lost() {
		if f.err = f.excuseBlocks(r); f.err != nil {
			return
		}
	}
	if f.writeOverflows(r); f.err != nil {
		return
	}
	next, start := 0, 0
	// begin writes the rows of every block that starts at or before an item.
	begin := func(item int) {
		for ; next < len(f.planned) && start <= item && f.err == nil; next++ {
			p := &f.planned[next]
			f.beginBlock(p.lo, p.hi, f.items[start:p.pastAt], f.items[p.pastAt:p.end])
			start = p.end
		}
	}
	err := r.EachValue(f.items, func(i int, value []byte) bool {
		if begin(i); value == nil && f.err == nil {
			value, f.err = make([]byte, f.items[i].valueBytes), f.excuseValue(r, &f.items[i], i < f.planned[next-1].pastAt)
		}
		if f.err == nil {
			f.writer.Write(value)
		}
		return f.err == nil
	})
	if f.err == nil {
		f.err = err
	}
	begin(len(f.items))
}

// plan cuts the rows of [lo, hi) that are not garbage into blocks.
func (f *compaction) plan(lo, hi []byte, items []Item) {
	f.ranges = f.ranges[:0]
	for _, s := range f.needs.Ranges {
		if within(lo, hi, s.Lo, s.Hi) {
			f.ranges = append(f.ranges, Need{First: s.First, Last: s.Last})
		} else if page.Below(lo, s.Hi) && page.Below(s.Lo, hi) {
			f.ranges = append(f.ranges, s)
		}
	}
	var rowBytes, valueBytes int64
	start, whole, mostValueBytes := len(f.items), true, f.db.targetBytes()/2
	endBlock := func(at []byte) {
		// A range that is cut has other edges than those that its leaves were found for.
		whole = whole && bytes.Equal(at, hi)
		for k := start; !whole && k < len(f.items); k++ {
			f.items[k].atLo, f.items[k].atHi = false, false
		}
		f.planned = append(f.planned, plannedBlock{lo, at, len(f.items), len(f.items) + len(f.past)})
		f.items, f.past = append(f.items, f.past...), f.past[:0]
		lo, start, rowBytes, valueBytes = at, len(f.items), 0, 0
	}
	for i := 0; i < len(items); {
		end := i + 1
		for end < len(items) && sameKey(&items[end], &items[i]) {
			end++
		}
		if rowBytes >= blockRowBytes || valueBytes >= mostValueBytes {
			endBlock(page.Fence(items[i-1].last().Key(), items[i].Row.Key()))
		}
		// The versions that see a row are those before the next row of its key.
		until, firstItem, firstPast := uint64(MaxSeq+1), len(f.items), len(f.past)
		for k := i; k < end; k++ {
			row := items[k].Row
			if row.Seq() < until && needed(f.ranges, row, until) {
				if len(f.items) == firstItem && len(f.past) == firstPast && !row.Deleted() {
					f.items = append(f.items, items[k])
				} else {
					f.past = append(f.past, items[k])
				}
				rowBytes, valueBytes = rowBytes+int64(items[k].rowBytes()), valueBytes+int64(items[k].valueBytes)
			}
			until = row.Seq()
		}
		// A deletion with nothing under it says nothing, unless an older row may still come, or lie in an overflow file.
		for n := len(f.past); n > firstPast && !f.needs.Deletions && f.past[n-1].Row.Deleted() && f.past[n-1].Row.Seq() <= f.needs.Floor && !f.hasOverflow(f.past[n-1].Row.Key()); n-- {
			f.past = f.past[:n-1]
		}
		if len(f.past) > firstPast {
			first, newest := firstPast+1, f.past[firstPast].Row
			if len(f.items) > firstItem {
				first, newest = firstPast, f.items[firstItem].Row
			}
			rows, values := f.planOverflows(first, newest, mostValueBytes)
			rowBytes, valueBytes = rowBytes-rows, valueBytes-values
		}
		i = end
	}
	endBlock(hi)
}

// needed reports whether any version that must be readable sees a row.
func needed(ranges []Need, row Row, until uint64) bool {
	for i := len(ranges) - 1; i >= 0; i-- {
		if s := &ranges[i]; s.First < until && row.Seq() <= s.Last && (s.Lo == nil && s.Hi == nil || page.Within(row.Key(), s.Lo, s.Hi)) {
			return true
		}
	}
	return false
}

// beginBlock writes a block's rows. Its values must follow.
func (f *compaction) beginBlock(lo, hi []byte, head, past []Item) {
	if f.writer != nil && f.writer.Offset() >= f.targetBytes && len(head)+len(past) > 0 {
		f.publish(TableSuffix)
	}
	if f.writer == nil && f.err == nil {
		f.create(lo)
	}
	if f.err != nil {
		return
	}
	t := f.tables[len(f.tables)-1]
	rows := AppendEntries(f.rows[:0], head)
	f.hasher.Reset()
	f.hasher.AddBare(lo, hi, rows)
	f.hasher.Forest.Hash()
	f.hasher.GiveLeaves()
	b := block{at: f.writer.Offset(), headBytes: uint32(len(rows)), headSum: disk.Sum(rows), minSeq: MaxSeq}
	for e := rows; len(e) > 0; e = e.Rest() {
		b.count(e.Row())
	}
	for i := range past {
		row := past[i].Row
		b.count(row)
		rows, t.pastBytes = append(rows, row[:row.Size()]...), t.pastBytes+int64(row.Size()+row.ValueBytes())
	}
	b.pastBytes, b.pastSum, f.rows = uint32(len(rows))-b.headBytes, disk.Sum(rows[b.headBytes:]), rows
	f.writer.Write(rows)
	// Empty neighbours become one block, so that a range that was emptied costs no memory.
	if n := len(t.blocks) - 1; n >= 0 && len(rows) == 0 && t.blocks[n].rowBytes() == 0 {
		t.fences, t.blocks = t.fences[:len(t.fences)-len(lo)], t.blocks[:n]
	}
	t.fences = append(t.fences, hi...)
	b.fenceEnd = uint32(len(t.fences))
	t.blocks, t.maxSeq = append(t.blocks, b), max(t.maxSeq, b.maxSeq)
	if f.set.keepsOffsets.Load() {
		f.db.noteOffsets(t, len(t.blocks)-1, Row(rows[:b.headBytes]), page.HashBytes, func() int64 {
			return f.targetBytes / b.bytes() * int64(b.headBytes) / 8 * 9
		})
	}
}

// count notes that b has a row.
func (b *block) count(row Row) {
	b.minSeq, b.maxSeq, b.valueBytes = min(b.minSeq, row.Seq()), max(b.maxSeq, row.Seq()), b.valueBytes+int64(row.ValueBytes())
}

func (f *compaction) create(lo []byte) {
	f.begin(&table{
		set: f.set.ID, compacted: f.compacted, floor: f.needs.Floor, needsSum: f.needs.sum(),
		fences: slices.Clone(lo), firstEnd: uint32(len(lo)),
	})
}

// begin gives t a number and a file.
func (f *compaction) begin(t *table) {
	t.number = f.db.lastTable.Add(1)
	t.rank = t.number
	if f.writer, f.err = f.db.dir.Create(fmt.Sprintf("%016x", t.number) + TableSuffix + durable.TempSuffix); f.err == nil {
		t.file, f.tables = f.writer.File, append(f.tables, t)
	}
}

// publish ends the table that is being written.
func (f *compaction) publish(suffix string) {
	w, t := f.writer, f.tables[len(f.tables)-1]
	if f.writer = nil; f.err != nil {
		f.err = errors.Join(f.err, w.Close())
		return
	}
	t.prepare()
	f.db.trimOffsets(t)
	f.rows = codec.Append(f.rows[:0], t)
	name := fmt.Sprintf(tableNameFormat, t.number, w.Offset(), len(f.rows), disk.Sum(f.rows)) + suffix
	w.Write(f.rows)
	f.err = w.Publish(name)
}

// install puts the new tables in the place of the parts, or after an error discards them.
func (f *compaction) install() {
	s := f.set
	s.mu.Lock()
	defer s.mu.Unlock()
	first := slices.Index(s.parts, f.parts[0])
	if first < 0 {
		f.err = errDropped
	}
	if f.err != nil {
		for _, p := range f.parts {
			p.compacting, f.lacksSpill = false, f.lacksSpill || f.lacked() && p.suspectSpill() != nil
		}
		if !f.lacksSpill {
			f.setBack()
		}
		for _, t := range slices.Concat(f.tables, f.overflows) {
			f.db.forgetOffsets(t, &retiredOffsets)
			f.db.dir.Retire(t.file)
		}
		return
	}
	// The new tables have the floor that tells a restart what has gone.
	s.dropOverflows(func(t *table) bool { return slices.Contains(f.oldOverflows, t) && !f.needs.needsOverflow(t) })
	for _, t := range f.overflows {
		s.addOverflow(t)
	}
	fresh := make([]*part, len(f.tables))
	for i, t := range f.tables {
		fresh[i] = &part{bound: boundOf(t.fence(0))}
		s.setTable(fresh[i], t)
	}
	s.parts = slices.Replace(s.parts, first, first+len(f.parts), fresh...)
	for i, p := range f.parts {
		s.discard(p)
		late := slices.Collect(p.since(f.endings[i]))
		for _, row := range late {
			count := int64(len(late))
			s.take(row[:row.Size()], positionOf(row), (p.garbageBytes-f.garbageBytes[i]+count-1)/count)
		}
	}
	f.db.compactions.Add(1)
	f.db.trimDue.Store(true)
}
