package rows

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// Depth says how much of each block a Reader fetches.
type Depth uint8

// The depths.
const (
	// Pending fetches nothing, and so finds only the rows that no table has yet.
	Pending Depth = iota
	// Heads fetches what a version's keys and hashes need.
	Heads
	// Values fetches the values in the same request, if they are small.
	Values
	// deletions fetches the past with the head.
	deletions
	// everything is for a fold: every row, with the values that fit in a table.
	everything
)

// smallBlockBytes is up to where a block's values cost less to take along than to ask for.
const smallBlockBytes = 96 << 10

// A Reader reads several ranges of keys with one group of requests: call Want for
// each, then Run, then Rows for each. It is for one goroutine.
type Reader struct {
	db      *DB
	visit   disk.Visit
	reads   disk.ReadGroup
	wants   []want
	blocks  []wantedBlock
	buckets [][]byte
	// Lost says that some block was left out because it is damaged.
	Lost bool

	heads, others, merged []Item
	valueScratch
}

// A want ends its blocks and buckets where the next one's start.
type want struct {
	interval
	since, seq          uint64
	blockEnd, bucketEnd int
}

type wantedBlock struct {
	table *table
	index int
	// clip is the part of the want that the table answers for.
	clip   interval
	ticket disk.Ticket
	past   bool
	data   []byte // set by Rows
}

// An Item is a Row that a Reader has found. It is valid until the Reader's Reset.
type Item struct {
	// Row is followed by its leaf if it comes from a head, and by a Position if it is pending.
	Row    Row
	prefix uint64
	// offset is that of the value within its block.
	offset int64
	block  int32 // in Reader.blocks, or -1
	// A head's leaf holds while its cell's fences stay: while its neighbours are
	// those of the head, or it is at an edge that the block shares with the range.
	fromHead, atLo, atHi bool
}

var readers spare.List[Reader]

// NewReader returns a Reader, which must be released soon: until then no file is deleted.
func (db *DB) NewReader() *Reader {
	r := readers.Get()
	r.begin(db)
	return r
}

func (r *Reader) begin(db *DB) { r.db, r.visit = db, db.dir.Visit() }

func (r *Reader) clear() {
	clear(r.wants)
	clear(r.blocks)
	clear(r.buckets)
	r.wants, r.blocks, r.buckets, r.Lost = r.wants[:0], r.blocks[:0], r.buckets[:0], false
	r.reads.Reset()
	r.db.dir.Leave(r.visit)
}

// Reset forgets all the ranges.
func (r *Reader) Reset() {
	r.clear()
	r.visit = r.db.dir.Visit()
}

// Release lets r be reused.
func (r *Reader) Release() {
	r.clear()
	r.db = nil
	readers.Put(r)
}

// Want asks for the keys of s in [lo, hi) as they were after the batch seq, and returns
// the number of the range. A nil Set has no keys. sizeBytes is what will be read.
func (r *Reader) Want(s *Set, lo, hi []byte, seq uint64, depth Depth) (number int, sizeBytes int64) {
	sizeBytes = r.want(s, want{interval: intervalOf(lo, hi), seq: seq}, depth)
	return len(r.wants) - 1, sizeBytes
}

// WantNewer is Want for the keys that were written after the batch since. It reads
// only the blocks that have any. Newest gives its rows.
func (r *Reader) WantNewer(s *Set, lo, hi []byte, since, seq uint64) (sizeBytes int64) {
	return r.want(s, want{interval: intervalOf(lo, hi), since: since, seq: seq}, deletions)
}

func (r *Reader) want(s *Set, w want, depth Depth) (sizeBytes int64) {
	if lo, hi := w.lo.key, w.hi.key; s != nil {
		s.mu.RLock()
		for i := s.find(w.lo.prefix, lo); i < len(s.parts) && page.Below(s.parts[i].key, hi); i++ {
			sizeBytes += r.wantPart(s.parts[i], intervalOf(maxKey(lo, s.parts[i].key), page.MinBound(hi, s.end(i))), w.since, w.seq, depth)
		}
		s.mu.RUnlock()
	}
	w.blockEnd, w.bucketEnd = len(r.blocks), len(r.buckets)
	r.wants = append(r.wants, w)
	return sizeBytes
}

func (r *Reader) wantPart(p *part, clip interval, since, seq uint64, depth Depth) (sizeBytes int64) {
	if p.minSeq <= seq {
		for _, b := range p.overlapping(&clip, len(p.buckets)) {
			if b.minSeq <= seq {
				r.buckets = append(r.buckets, b.rows)
			}
		}
	}
	t := p.table
	if t == nil || depth == Pending {
		return 0
	}
	for i := t.find(clip.lo.key); i < len(t.blocks) && page.Below(t.fence(i), clip.hi.key); i++ {
		b := &t.blocks[i]
		// The head alone has the newest row of each record. An older version needs the
		// past, and so does a pending row that a deletion there may be newer than.
		past := depth >= deletions || seq < b.maxSeq || p.buckets != nil && p.minSeq < b.maxSeq
		length := int64(b.headBytes)
		if past {
			length = b.rowBytes()
		}
		if length == 0 || seq < b.minSeq || b.maxSeq <= since {
			continue
		}
		if depth == Values && b.bytes() <= smallBlockBytes || depth == everything && b.bytes() <= 2*r.db.tableBytes {
			length = b.bytes()
		}
		r.blocks = append(r.blocks, wantedBlock{table: t, index: i, clip: clip, ticket: r.reads.Add(t.file, b.at, int(length)), past: past})
		sizeBytes += length
	}
	return sizeBytes
}

// Run reads all that has been wanted.
func (r *Reader) Run() error { return r.reads.Run() }

// all returns the rows of a range up to its seq, by key and then newest first. Of two
// with one key and seq, the later to be stored comes first. The next call overwrites the list.
func (r *Reader) all(number int) []Item {
	w, before := &r.wants[number], want{}
	if number > 0 {
		before = r.wants[number-1]
	}
	r.heads, r.others = r.heads[:0], r.others[:0]
	for k := before.blockEnd; k < w.blockEnd; k++ {
		r.scanBlock(k, w)
	}
	if len(r.others) > 0 {
		r.heads, r.merged = merge(r.merged[:0], r.others, r.heads), r.heads
		r.others = r.others[:0]
	}
	for _, rows := range r.buckets[before.bucketEnd:w.bucketEnd] {
		Touch(rows)
		for row := Row(rows); len(row) > 0; row = row[row.Size()+positionBytes:] {
			if prefix := PrefixOf(row.Key()); w.holds(prefix, row.Key()) && row.Seq() <= w.seq && row.Seq() > w.since {
				r.others = append(r.others, Item{Row: row, prefix: prefix, block: -1})
			}
		}
	}
	if len(r.others) == 0 {
		return r.heads
	}
	slices.SortFunc(r.others, func(a, b Item) int {
		if order := compareItems(&a, &b); order != 0 {
			return order
		}
		return cmp.Compare(positionOf(b.Row), positionOf(a.Row))
	})
	r.merged = merge(r.merged[:0], r.others, r.heads)
	return r.merged
}

// scanBlock adds a block's rows in a range to r.heads, and those of its past to r.others.
func (r *Reader) scanBlock(k int, w *want) {
	wanted := &r.blocks[k]
	t, data := wanted.table, r.reads.Bytes(wanted.ticket)
	b, lo, hi := &t.blocks[wanted.index], t.fence(wanted.index), t.fence(wanted.index+1)
	if data == nil || disk.Sum(data[:b.headBytes]) != b.headSum {
		r.Lost = true
		return
	}
	wanted.data = data
	inside, offset := within(lo, hi, wanted.clip.lo.key, wanted.clip.hi.key), b.rowBytes()
	scan := func(items []Item, rows Row, trailerBytes int) []Item {
		for item := (Item{block: int32(k), fromHead: trailerBytes > 0, atLo: bytes.Equal(lo, w.lo.key)}); len(rows) > 0; item.atLo = false {
			if !rows.sound(trailerBytes) {
				r.Lost = true
				break
			}
			item.Row, item.prefix, item.offset = rows, PrefixOf(rows.Key()), offset
			offset += int64(rows.ValueBytes())
			rows = rows[rows.Size()+trailerBytes:]
			if (inside || wanted.clip.holds(item.prefix, item.Row.Key())) && item.Row.Seq() <= w.seq {
				item.atHi = len(rows) == 0 && bytes.Equal(hi, w.hi.key)
				items = append(items, item)
			}
		}
		return items
	}
	r.heads = scan(r.heads, data[:b.headBytes], page.HashBytes)
	if !wanted.past {
		return
	}
	if past := data[b.headBytes:b.rowBytes()]; disk.Sum(past) == b.pastSum {
		r.others = scan(r.others, past, 0)
	} else {
		r.Lost = true
	}
}

func compareItems(a, b *Item) int {
	if a.prefix != b.prefix {
		return cmp.Compare(a.prefix, b.prefix)
	}
	return cmp.Or(bytes.Compare(a.Row.Key(), b.Row.Key()), cmp.Compare(b.Row.Seq(), a.Row.Seq()))
}

func sameKey(a, b *Item) bool { return a.prefix == b.prefix && bytes.Equal(a.Row.Key(), b.Row.Key()) }

// merge appends two sorted lists in order. Those of few come before their equals in many.
func merge(dst, few, many []Item) []Item {
	for i := range few {
		n := 0
		for n < len(many) && (many[n].prefix < few[i].prefix || compareItems(&many[n], &few[i]) < 0) {
			n++
		}
		dst, many = append(append(dst, many[:n]...), few[i]), many[n:]
	}
	return append(dst, many...)
}

// Rows returns the records of a range in key order. The next call overwrites the list.
func (r *Reader) Rows(number int) []Item {
	items := r.all(number)
	var previous Item
	n := 0
	for i := range items {
		newest := i == 0 || !sameKey(&items[i], &previous)
		if previous = items[i]; newest && !previous.Row.Deleted() {
			items[n] = previous
			n++
		}
	}
	return items[:n]
}

// Newest returns in key order the newest row of each key that a WantNewer has found,
// deletions included. The next call overwrites the list.
func (r *Reader) Newest(number int) []Item {
	items := slices.CompactFunc(r.all(number), func(a, b Item) bool { return sameKey(&a, &b) })
	return slices.DeleteFunc(items, func(item Item) bool { return item.Row.Seq() <= r.wants[number].since })
}

// follows reports whether b came right after a in one head.
func follows(a, b *Item) bool {
	return a.fromHead && b.fromHead && a.block == b.block && len(a.Row)-Entries(a.Row).Size() == len(b.Row)
}

// AppendEntries appends all the records of one range, with the leaves that still hold.
func AppendEntries(dst Entries, items []Item) Entries {
	for i := 0; i < len(items); {
		first := &items[i]
		if !first.fromHead {
			dst = dst.Add(first.Row)
			i++
			continue
		}
		end := i + 1
		for end < len(items) && follows(&items[end-1], &items[end]) {
			end++
		}
		last, start := &items[end-1], len(dst)
		lastAt := len(first.Row) - len(last.Row)
		dst = append(dst, first.Row[:lastAt+Entries(last.Row).Size()]...)
		if i > 0 || !first.atLo {
			dst[start:].DropLeaf()
		}
		if end < len(items) || !last.atHi {
			dst[start+lastAt:].DropLeaf()
		}
		i = end
	}
	return dst
}
