package proof

import (
	"bytes"
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds diffs. A diff is a segment of a range proof for a reader who holds
// the records of an earlier epoch. It leaves out those that are still the same, so its
// size follows the changes. The reader puts them back, and checks ordinary runs: what
// it holds is only a dictionary, and a wrong one makes the check fail.

// FullBytes is the size of its keys and values at which a segment or a diff takes no
// further cell. A reader's link must carry one in the time of a read.
const FullBytes = 512 << 10

// A Span is the keys in [Start, End). An empty End means no bound.
type Span struct{ Start, End []byte }

// ValidateSpans returns why spans cannot be those of a diff, or nil.
func ValidateSpans(spans []Span) error {
	if len(spans) == 0 || len(spans) > MaxSegmentPages {
		return errors.New("a diff has too few or too many spans")
	}
	for i, s := range spans {
		if len(s.Start) > page.MaxKeyBytes || len(s.End) > page.MaxKeyBytes || !page.Below(s.Start, s.End) ||
			i > 0 && page.Below(s.Start, spans[i-1].End) {
			return errors.New("the spans of a diff are empty, too long or out of order")
		}
	}
	return nil
}

// A DiffSource is a shard at two epochs.
type DiffSource struct {
	// Newer returns the newer page that holds key, or nil if the shard ends before key.
	// Its opening may be left out, and given to its run afterwards.
	Newer func(key []byte) (*Opened, error)
	// Older returns the older page that holds key, which is below OlderHi.
	Older   func(key []byte) (*page.Page, error)
	OlderHi []byte
	// EachValue lends yield the values of some records of one newer page in turn, until
	// that returns false. It is nil if only keys are wanted.
	EachValue func(records []page.Record, yield func(value []byte) bool) error
}

// ErrMerged means that the spans have keys of two shards of the older epoch, which have become one.
var ErrMerged = errors.New("the keys were in more than one shard at the older epoch")

// Diff returns the runs of the diff of spans, as far as the shard and the limits on
// a segment allow. The shard holds the first span's start.
func Diff(spans []Span, from DiffSource) ([]Run, error) {
	d := differ{DiffSource: from, held: heldCursor{spans: spans, at: spans[0].Start, older: from.Older, olderHi: from.OlderHi}}
	var runs []Run
	for at := spans[0].Start; len(spans) > 0 && len(runs) < MaxSegmentPages && !d.full(); {
		o, err := from.Newer(at)
		if err != nil {
			return nil, err
		} else if o == nil {
			break
		}
		first := o.Page.Find(at)
		cells, err := d.cells(o.Page, first, spans[0])
		if err != nil {
			return nil, err
		}
		runs, at = append(runs, o.run(first, cells)), cells[len(cells)-1].Hi
		if len(at) == 0 || !page.Below(at, spans[0].End) {
			if spans = spans[1:]; len(spans) > 0 {
				at = spans[0].Start
			}
		}
	}
	return runs, nil
}

// A differ makes the cells of one diff.
type differ struct {
	DiffSource
	held                        heldCursor
	count, keyBytes, valueBytes int
}

func (d *differ) full() bool {
	return d.count == MaxSegmentCells || d.keyBytes+d.valueBytes >= FullBytes
}

// cells returns p's cells from first on, until the page, the span or the diff ends.
func (d *differ) cells(p *page.Page, first int, span Span) (cells []Cell, err error) {
	cells = make([]Cell, 0, min(p.Cells()-first, MaxSegmentCells))
	var changed []page.Record
	mostValueBytes := FullBytes - d.keyBytes
	for i := first; i < p.Cells() && !d.full() && (i == first || page.Below(cells[len(cells)-1].Hi, span.End)); i++ {
		cell := Cell{Cell: p.Cell(i)}
		if len(cell.Key) > 0 && page.Within(cell.Key, span.Start, span.End) {
			if cell.Skipped, cell.Held, err = d.held.take(&cell.Record); err != nil {
				return nil, err
			}
			if cell.HasValue = !cell.Held && d.EachValue != nil; cell.HasValue {
				changed = append(changed, cell.Record)
			}
		}
		if d.count++; !cell.Held {
			d.keyBytes += len(cell.Key) + len(cell.ValueHash)
		}
		cells = append(cells, cell)
	}
	return d.withValues(cells, changed, mostValueBytes)
}

// withValues gives cells the values of changed, and cuts them short once the diff is
// full. A page's values are asked for together, since each call may read the whole page.
func (d *differ) withValues(cells []Cell, changed []page.Record, mostValueBytes int) ([]Cell, error) {
	if len(changed) == 0 {
		return cells, nil
	}
	next := 0
	err := d.EachValue(changed, func(value []byte) bool {
		for !cells[next].HasValue {
			next++
		}
		cells[next].Value = bytes.Clone(value)
		next, d.valueBytes = next+1, d.valueBytes+len(value)
		return d.valueBytes < mostValueBytes
	})
	if d.valueBytes >= mostValueBytes {
		cells = cells[:next]
	}
	return cells, err
}

// A heldCursor goes through the records that the reader holds: those of the older
// epoch in the spans. It has one page in memory at a time.
type heldCursor struct {
	spans   []Span // those not wholly loaded yet, the first of them from at
	at      []byte
	older   func(key []byte) (*page.Page, error)
	olderHi []byte
	loaded  []page.Record
	skipped uint32 // since the last record that was taken
}

// take reports whether the reader holds r, and if so how many held records lie
// between it and the last one taken. The calls come in key order.
func (h *heldCursor) take(r *page.Record) (skipped uint32, held bool, err error) {
	for {
		for len(h.loaded) > 0 {
			switch order := bytes.Compare(h.loaded[0].Key, r.Key); {
			case order > 0:
				return 0, false, nil
			case order == 0 && h.loaded[0].ValueHash == r.ValueHash:
				skipped, h.skipped, h.loaded = h.skipped, 0, h.loaded[1:]
				return skipped, true, nil
			}
			h.skipped, h.loaded = h.skipped+1, h.loaded[1:]
		}
		if len(h.spans) == 0 || bytes.Compare(h.at, r.Key) > 0 {
			return 0, false, nil
		}
		if err := h.load(); err != nil {
			return 0, false, err
		}
	}
}

func (h *heldCursor) load() error {
	if !page.Below(h.at, h.olderHi) {
		return ErrMerged
	}
	p, err := h.older(h.at)
	if err != nil {
		return err
	}
	end := h.spans[0].End
	h.loaded, h.at = p.Within(h.at, end), p.Hi
	if len(p.Hi) == 0 || !page.Below(p.Hi, end) {
		if h.spans = h.spans[1:]; len(h.spans) > 0 {
			h.at = h.spans[0].Start
		}
	}
	return nil
}

// AppendDiff appends the diff that consists of runs to dst.
func AppendDiff(dst []byte, runs []Run) []byte {
	return codec.Append(dst, walkSegment(formatDiff, &runs, scheme.Shape{}, (&dictionary{}).walkRecords))
}

// IsDiff reports whether data claims to be a diff, and not a segment.
func IsDiff(data []byte) bool { return len(data) > 0 && data[0] == formatDiff }

// ParseDiff is ParseRange for a diff. The reader holds count records, and held returns each.
func ParseDiff(data []byte, shape scheme.Shape, count int, held func(i int) page.Record) ([]Run, error) {
	var runs []Run
	if err := decode(data, walkSegment(formatDiff, &runs, shape, (&dictionary{count: count, held: held}).walkRecords)); err != nil {
		return nil, err
	}
	return runs, nil
}

// A dictionary is the held records, of which those before next have been used or skipped.
type dictionary struct {
	count, next int
	held        func(i int) page.Record
}

// walkRecords walks a run's records as steps: one that is spelt out, or some in a row that are held.
func (d *dictionary) walkRecords(c *codec.C, r *Run) {
	base := r.Cells[0].Lo
	for i := 0; i < len(r.Cells); {
		cells, kept := r.Cells[i:], uint16(0)
		for int(kept) < len(cells) && cells[kept].Held && (kept == 0 || cells[kept].Skipped == 0) {
			kept++
		}
		if codec.Uint(c, &kept); kept == 0 {
			walkRecord(c, &cells[0], base)
		} else if codec.Uint(c, &cells[0].Skipped); c.Decoding() {
			skipped := cells[0].Skipped
			if int(kept) > len(cells) || uint64(skipped)+uint64(kept) > uint64(d.count-d.next) || skipped == 0 && i > 0 && r.Cells[i-1].Held {
				c.Fail("a step keeps more records than there are, or could be part of the one before")
				return
			}
			d.next += int(skipped)
			for j := range cells[:kept] {
				cells[j].Record, cells[j].Held = d.held(d.next), true
				d.next++
			}
		}
		i += max(1, int(kept))
		base = r.Cells[i-1].Key
	}
}
