package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
)

// A Question asks for the records in [Start, End).
type Question struct {
	Start, End []byte // an empty Start is the first key; an empty End means no bound
	Limit      int    // the most records wanted; 0 means all
	KeysOnly   bool   // each value's hash is sent in its place
	Descending bool   // the records come greatest first, so Limit keeps the last of the range
	// HideVersions lists kept prefixes whose versions are left out, and do not count toward Limit. A client sets it.
	HideVersions []string
}

// Prefix returns the question for all keys that start with prefix.
func Prefix(prefix []byte) Question {
	return Question{Start: prefix, End: page.PrefixEnd(prefix)}
}

// Validate returns why q cannot be asked, or nil.
func (q Question) Validate() error {
	switch {
	case len(q.Start) > page.MaxKeyBytes || len(q.End) > page.MaxKeyBytes:
		return fmt.Errorf("the bounds of a range have at most %d bytes", page.MaxKeyBytes)
	case !page.Below(q.Start, q.End):
		return errors.New("the range's end is not after its start")
	case q.Limit < 0:
		return errors.New("the limit is negative")
	}
	return nil
}

// After returns what is left to ask of q once r, the result of
// [Verifier.CheckSegment] for q, is in hand. It reports false if nothing is.
func (q Question) After(r *Range) (Question, bool) {
	if r.Complete || q.filled(r) {
		return Question{}, false
	}
	if q.Descending {
		q.End = r.Next
	} else {
		q.Start = r.Next
	}
	if q.Limit > 0 {
		q.Limit -= len(r.Records)
	}
	return q, true
}

func (q Question) filled(r *Range) bool { return q.Limit > 0 && len(r.Records) >= q.Limit }

// overshot reports whether the rest of a segment is to be ignored. A node
// counts hidden versions too, so it is asked for more records than are wanted.
func (q Question) overshot(r *Range) bool { return len(q.HideVersions) > 0 && q.filled(r) }

// A Record is a key with its value.
type Record struct {
	Key       []byte
	Value     []byte   // nil if the question was KeysOnly
	ValueHash [32]byte // the SHA-256 of the value
}

// A Range holds all the records from a question's Start to its End if Complete,
// and otherwise all those before Next. Next need not be a record's key, and there
// may be no record after it. For a Descending question, everything in a Range is in
// descending order, and unless Complete it holds the records from Next to the End.
type Range struct {
	Records  []Record
	Complete bool
	Next     []byte
	Shards   []Shard // the owners of the keys covered, in order
	Pages    []Page  // the pages that hold them, in order

	hid bool // some keys were passed over as versions
}

// A Page says that a slot holds the keys of a Range in [Lo, Hi).
type Page struct {
	Shard   Shard
	Slot    uint32
	Lo, Hi  []byte
	Records int // how many of the Range's
}

// CheckRange returns the answer to q under root. Each segment starts where the
// one before it ends, and they may come from different nodes. Together they must
// reach q.End or q.Limit.
func (v *Verifier) CheckRange(root Root, q Question, segments [][]byte) (*Range, error) {
	r, err := v.readSegments(q, segments, v.under(root))
	if err != nil {
		return nil, err
	}
	if _, more := q.After(r); more {
		return nil, invalid("the range proof stops short")
	}
	return r, nil
}

// CheckSegment returns the start of the answer to q under root, as far as one
// segment shows it. It always covers some keys. [Question.After] says what to
// ask next, so a range of any length can be checked in bounded memory.
func (v *Verifier) CheckSegment(root Root, q Question, segment []byte) (*Range, error) {
	return v.readSegments(q, [][]byte{segment}, v.under(root))
}

// UncheckedSegment returns what a segment claims. Like [Verifier.UncheckedKey],
// IT VERIFIES NOTHING.
func (v *Verifier) UncheckedSegment(q Question, segment []byte) (*Range, error) {
	return v.readSegments(q, [][]byte{segment}, unchecked)
}

func unchecked([]proof.Run) error { return nil }

func (v *Verifier) under(root Root) func([]proof.Run) error {
	return func(runs []proof.Run) error { return v.checkRuns(root, runs) }
}

// readSegments returns what segments say of q, if every run of them passes check.
func (v *Verifier) readSegments(q Question, segments [][]byte, check func([]proof.Run) error) (*Range, error) {
	if err := q.Validate(); err != nil {
		return nil, err
	}
	r := &Range{Next: q.Start}
	if q.Descending {
		r.Next = q.End
	}
	var waiting []proof.Run
	for i, segment := range segments {
		runs, err := proof.ParseRange(segment, v.key.params.Shape)
		if err != nil {
			return nil, invalid("%w", err)
		}
		if q.Descending {
			slices.Reverse(runs)
		}
		for j := range runs {
			if j > 0 && q.overshot(r) {
				break
			}
			if err := r.extend(q, &runs[j]); err != nil {
				return nil, err
			}
		}
		r.skipVersions(&q)
		// Short segments share a pairing check. A forger cannot make much pile up unchecked.
		waiting = append(waiting, runs...)
		if i == len(segments)-1 || len(waiting) >= maxUnchecked {
			if err := check(waiting); err != nil {
				return nil, err
			}
			waiting = nil
		}
	}
	r.endBeforeVersions(&q)
	return r, nil
}

// maxUnchecked is how many pages of a range may wait for a pairing check when
// another segment is parsed.
const maxUnchecked = 8

// extend moves r.Next through the cells of run, and collects their records.
func (r *Range) extend(q Question, run *proof.Run) error {
	if n := len(r.Shards); n == 0 || r.Shards[n-1].Number != run.Shard {
		r.Shards = append(r.Shards, shardOf(run))
	}
	r.Pages = append(r.Pages, Page{Shard: shardOf(run), Slot: run.Slot, Lo: r.Next, Hi: r.Next})
	shown := &r.Pages[len(r.Pages)-1]
	r.Records = slices.Grow(r.Records, len(run.Cells))
	cells, advance := slices.All(run.Cells), r.ascend
	if q.Descending {
		cells, advance = slices.Backward(run.Cells), r.descend
	}
	for i := range cells {
		if shown.Records > 0 && q.overshot(r) {
			break
		} else if r.Complete || q.filled(r) {
			return invalid("the range proof goes on past its end")
		}
		cell := &run.Cells[i]
		lo, hi, err := advance(q, run, cell)
		if err != nil {
			return err
		}
		wanted := len(cell.Key) > 0 && page.Within(cell.Key, lo, hi)
		if cell.HasValue != (wanted && !q.KeysOnly && !cell.Held) {
			return invalid("the range proof lacks a value, or has one that was not asked for")
		}
		if _, hidden := q.hides(cell.Key); wanted && hidden {
			r.hid = true
		} else if wanted {
			r.Records = append(r.Records, Record{Key: cell.Key, Value: cell.Value, ValueHash: cell.ValueHash})
			shown.Records++
		}
		if q.Descending {
			shown.Lo = lo
		} else {
			shown.Hi = hi
		}
	}
	return nil
}

// ascend moves r.Next up through cell, and returns the keys that it passed. A cell
// is believed only inside its shard's deed (condition 4).
func (r *Range) ascend(q Question, run *proof.Run, cell *proof.Cell) (lo, hi []byte, err error) {
	lo, hi = r.Next, page.MinBound(page.MinBound(cell.Hi, run.DeedHi), q.End)
	r.moveTo(hi, q.End)
	return lo, hi, checkHolds(run, cell, lo)
}

// descend is ascend for the other direction, in which r.Next is an upper bound.
func (r *Range) descend(q Question, run *proof.Run, cell *proof.Cell) (lo, hi []byte, err error) {
	lo, hi = page.MaxKey(page.MaxKey(cell.Lo, run.DeedLo), q.Start), r.Next
	r.moveTo(lo, q.Start)
	if !page.Below(lo, hi) || !bytes.Equal(page.MinBound(page.MinBound(cell.Hi, run.DeedHi), hi), hi) {
		return nil, nil, invalid("the proof shows another part of the key space, or one outside shard %d's deed", run.Shard)
	}
	return lo, hi, nil
}

func (r *Range) moveTo(next, last []byte) {
	if r.Next = next; bytes.Equal(next, last) {
		r.Complete, r.Next = true, nil
	}
}
