package proof

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// Limits on one segment of a range proof. A longer range takes more segments.
const (
	MaxSegmentPages = 256
	MaxSegmentCells = 16384
	// fullBytes is the size at which AppendRange takes no further cell. It leaves
	// room under MaxBytes for the largest cell and for every page's overhead.
	fullBytes = 3 << 20
)

// A Question asks for the records in [Start, End). An empty End means no bound.
type Question struct {
	Start, End []byte
	Limit      int  // the most records wanted; 0 means all
	KeysOnly   bool // send each value's hash in its place
	Descending bool // start at End, so that Limit keeps the greatest keys
	// HideVersions is for the verifier alone. A proof shows the versions like any other records.
	HideVersions []string
}

// First returns the key at which the answer to q begins.
func (q Question) First() []byte {
	if q.Descending {
		return page.Last(q.End)
	}
	return q.Start
}

// GoesBeyond reports whether the answer to q goes on after the keys in [lo, hi).
func (q Question) GoesBeyond(lo, hi []byte) bool {
	if q.Descending {
		return bytes.Compare(lo, q.Start) > 0
	}
	return len(hi) > 0 && page.Below(hi, q.End)
}

// Beyond returns a key of the page that comes after p in q's direction.
func (q Question) Beyond(p *page.Page) []byte {
	if q.Descending {
		return page.Last(p.Lo)
	}
	return p.Hi
}

// A cellRoom holds the cells of a usual range.
type cellRoom [128]Cell

var cellRooms = sync.Pool{New: func() any { return new(cellRoom) }}

func (r *cellRoom) release() {
	clear(r[:])
	cellRooms.Put(r)
}

// AppendRange appends to dst one segment of the answer to q.
//
// The first of pages holds q.First(), and each other touches the one before it, in
// q's direction. The segment stops where pages, q or a limit on segments does, so there
// may be too few pages or too many. Value returns a record's value. It is called
// in q's direction, and not at all if q.KeysOnly.
func AppendRange(dst []byte, pages []Opened, q Question, value func(page.Record) ([]byte, error)) ([]byte, error) {
	room := cellRooms.Get().(*cellRoom)
	defer room.release()
	runs, free := make([]Run, 0, min(len(pages), MaxSegmentPages)), room[:]
	var cells, records, size int
	at, done, step := q.First(), false, 1
	if q.Descending {
		step = -1
	}
	for p := 0; p < min(len(pages), MaxSegmentPages) && !done; p++ {
		o := &pages[p]
		if !page.Within(at, o.Page.Lo, o.Page.Hi) {
			return nil, errors.New("the pages of a range do not touch")
		}
		first := o.Page.Find(at)
		most := o.Page.Cells() - first
		if q.Descending {
			most = first + 1
		}
		if q.Limit > 0 {
			most = min(most, q.Limit-records+1)
		}
		var shown []Cell
		if most <= len(free) {
			shown, free = free[:0:most], free[most:]
		} else {
			shown = make([]Cell, 0, most)
		}
		for i := first; i >= 0 && i < o.Page.Cells() && !done; i += step {
			cell := Cell{Cell: o.Page.Cell(i)}
			if len(cell.Key) > 0 && page.Within(cell.Key, q.Start, q.End) {
				records++
				if cell.HasValue = !q.KeysOnly; cell.HasValue {
					var err error
					if cell.Value, err = value(cell.Record); err != nil {
						return nil, err
					}
				}
			}
			shown = append(shown, cell)
			cells, size = cells+1, size+len(cell.Key)+len(cell.Value)
			done = !q.GoesBeyond(cell.Lo, cell.Hi) || (q.Limit > 0 && records == q.Limit) || cells == MaxSegmentCells || size >= fullBytes
		}
		// A segment's bytes ascend in either direction.
		if at = q.Beyond(o.Page); q.Descending {
			slices.Reverse(shown)
			first -= len(shown) - 1
		}
		runs = append(runs, o.run(first, shown))
	}
	if len(runs) == 0 {
		return nil, errors.New("a range proof needs a page")
	}
	if q.Descending {
		slices.Reverse(runs)
	}
	return AppendRuns(dst, runs), nil
}

// AppendRuns appends the segment that consists of runs to dst.
func AppendRuns(dst []byte, runs []Run) []byte {
	return codec.Append(dst, walkSegment(formatRange, &runs, scheme.Shape{}, walkRecords))
}

// ParseRange parses one segment. It has at least one run, each run has at least
// one cell, and a run's keys ascend.
func ParseRange(data []byte, shape scheme.Shape) ([]Run, error) {
	var runs []Run
	if err := decode(data, walkSegment(formatRange, &runs, shape, walkRecords)); err != nil {
		return nil, err
	}
	return runs, nil
}

func walkSegment(format uint8, runs *[]Run, shape scheme.Shape, records func(*codec.C, *Run)) codec.Func {
	return func(c *codec.C) {
		c.Version(format)
		var before *Run
		room := MaxSegmentCells
		walkCount(c, runs, MaxSegmentPages)
		for i := range *runs {
			r := &(*runs)[i]
			r.walkHead(c, shape, before)
			walkCount(c, &r.Cells, room)
			r.walkCells(c, records)
			r.walkPath(c)
			before, room = r, room-len(r.Cells)
		}
	}
}

// walkCount walks the length of a list, from 1 to limit, and makes the list when decoding.
func walkCount[T any](c *codec.C, list *[]T, limit int) {
	n := uint16(len(*list))
	codec.Uint(c, &n)
	if n == 0 || int(n) > limit {
		c.Fail("a segment with too few or too many pages or cells")
	} else if c.Decoding() {
		*list = make([]T, n)
	}
}

// walkHead walks r's position, opening and deed, leaving out what the run before
// it, if there is one, has already given.
func (r *Run) walkHead(c *codec.C, shape scheme.Shape, before *Run) {
	r.walkPosition(c, shape)
	var known []Point
	if before != nil {
		known = before.Opening.A
	}
	same := uint8(equalPrefix(r.Opening.A, known))
	codec.Uint(c, &same)
	if int(same) > len(known) {
		c.Fail("an opening repeats points that were never sent")
		return
	}
	r.Opening.walk(c, shape.Levels(), known[:same])
	if equalPrefix(r.Opening.A, known) != int(same) {
		c.Fail("an opening sends a point twice")
	}
	if before == nil || before.Shard != r.Shard {
		walkNear(c, &r.DeedLo, nil)
		walkNear(c, &r.DeedHi, r.DeedLo)
	} else if c.Decoding() {
		r.DeedLo, r.DeedHi = before.DeedLo, before.DeedHi
	}
}

func equalPrefix(a, b []Point) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// walkCells walks the two outer fences and the records between them. The inner
// fences follow from the keys.
func (r *Run) walkCells(c *codec.C, records func(*codec.C, *Run)) {
	if len(r.Cells) == 0 {
		return
	}
	walkNear(c, &r.Cells[0].Lo, r.DeedLo)
	records(c, r)
	for i := 1; i < len(r.Cells) && c.Decoding(); i++ {
		before, cell := &r.Cells[i-1], &r.Cells[i]
		if bytes.Compare(before.Key, cell.Key) >= 0 {
			c.Fail("keys out of order")
			return
		}
		cell.Lo = page.Fence(before.Key, cell.Key)
		before.Hi = cell.Lo
	}
	last := &r.Cells[len(r.Cells)-1]
	walkNear(c, &last.Hi, last.Key)
}

func walkRecords(c *codec.C, r *Run) {
	base := r.Cells[0].Lo
	for i := range r.Cells {
		walkRecord(c, &r.Cells[i], base)
		base = r.Cells[i].Key
	}
}

func walkRecord(c *codec.C, cell *Cell, base []byte) {
	walkNear(c, &cell.Key, base)
	c.Bool(&cell.HasValue)
	walkValue(c, cell)
}
