package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file sums up the names of one run's segments, for a survey.

// errShrunk means that an object which an earlier survey has seen is gone, and so any other may be.
var errShrunk = errors.New("the backup has lost objects")

// A tally is what a run's names came to when they were last listed.
type tally struct {
	// run has only a remote side, which is the surveyed store, and is never listed.
	run *Run
	// listed says that the sets are known, and current that this survey has brought them up to date.
	listed, current  bool
	stored, complete wire.EpochSet
	// pinned says that they are those of a listing which is being judged, and stay.
	pinned bool
	// end is the epoch after the last in any name, or zero. Of a run that is not listed, it is a bound if probed is set.
	end    uint64
	probed bool
	// last is the segment with the newest epoch that is complete and unbroken, if hasLast.
	last    name
	hasLast bool
	// head is then a segment with the first epoch.
	head name

	// keys, unless nil, are those of the epoch keysAt.
	keys   *wire.KeyRange
	keysAt uint64
	// fault, unless nil, is why the segment of the epoch faultAt could not be read.
	fault   error
	faultAt uint64
	// firstRead says that the segment of the first epoch has been looked at.
	firstRead bool
}

func epochLabel(epoch uint64) string { return fmt.Sprintf("%016d", epoch) }

// segmentsFrom lists those at home that begin at an epoch or later.
func (r *Run) segmentsFrom(ctx context.Context, first uint64) (names []name, _ error) {
	entries, err := bucket.ListAfter(ctx, r.shelf.Home(), r.path(segmentsFolder), epochLabel(first))
	for _, e := range entries {
		if n, ok := parseName(segmentsFolder, e.Name); ok && n.first >= r.first {
			names = append(names, n)
		}
	}
	return names, err
}

// segmentsHaving lists those at home that have an epoch or a later one.
func (r *Run) segmentsHaving(ctx context.Context, epoch uint64) ([]name, error) {
	names, err := r.segmentsFrom(ctx, epoch-min(epoch, maxSegmentEpochs-1))
	return slices.DeleteFunc(names, func(n name) bool { return n.last < epoch }), err
}

func (t *tally) unbrokenEnd() uint64 {
	if len(t.stored) == 0 || t.stored[0].First > t.run.first {
		return t.run.first
	}
	return t.stored[0].End
}

func (t *tally) isOf(own *Shelf) bool { return own != nil && own.prefix == t.run.shelf.prefix }

// add leaves out what own, which may be nil, knows to be damaged.
func (t *tally) add(names []name, own *Shelf) {
	stored, complete := slices.Clone(t.stored), slices.Clone(t.complete)
	for _, n := range names {
		t.end = max(t.end, n.last+1)
	}
	if t.isOf(own) {
		names = slices.DeleteFunc(names, func(n name) bool { return own.isSpoilt(t.run.name, n) })
	}
	for _, n := range names {
		if stored = append(stored, n.epochs()); n.lacking == 0 {
			complete = append(complete, n.epochs())
		}
	}
	t.stored, t.complete = wire.SetOf(stored...), wire.SetOf(complete...)
	for _, n := range names {
		if n.lacking == 0 && n.last < t.unbrokenEnd() && (!t.hasLast || n.last >= t.last.last) {
			t.last, t.hasLast = n, true
		}
		if n.first == t.run.first {
			t.head = n
		}
	}
}

// update lists the run from its last whole epoch on. That epoch must still be there, and the first one of an own run too,
// since a place that is being emptied loses its objects in the order of their names.
func (t *tally) update(ctx context.Context, own *Shelf) error {
	if t.current = t.current || t.pinned; t.current {
		return nil
	}
	next, from := *t, t.run.first
	if t.hasLast {
		from = t.last.first
	}
	if t.hasLast && t.isOf(own) {
		if body, err := t.run.shelf.Home().Open(ctx, t.run.path(t.head.String())); err == nil {
			_ = body.Close() // Nothing of it is wanted.
		} else if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%v: %w", t.run.ID(), errShrunk)
		} else if !isLoss(err, local) {
			return err
		}
	}
	names, err := t.run.segmentsFrom(ctx, from)
	hasLast := func(n name) bool { return n.lacking == 0 && n.epochs().Has(t.last.last) }
	if err == nil && t.hasLast && !slices.ContainsFunc(names, hasLast) { // It may have been joined to earlier ones.
		if names, err = t.run.segmentsHaving(ctx, from); err == nil && !slices.ContainsFunc(names, hasLast) {
			err = fmt.Errorf("%v: %w", t.run.ID(), errShrunk)
		}
	}
	if err != nil {
		return err
	}
	before := wire.Epochs{End: from}
	next.stored, next.complete, next.end = t.stored.Within(before), t.complete.Within(before), 0
	next.add(names, own)
	// A listing takes many requests. It misses some segments if they are joined meanwhile, and the new one is on a page that has been read.
	for hole := wire.NoEpoch; next.unbrokenEnd() < next.end && next.unbrokenEnd() != hole; next.add(names, own) {
		hole = next.unbrokenEnd()
		if names, err = t.run.segmentsHaving(ctx, hole); err != nil {
			return err
		}
	}
	next.listed, next.current = true, true
	*t = next
	return nil
}

// updateIfItHas is update for a run with objects of an epoch or a later one. For any other it takes
// one request, or none if the run was already far behind that epoch when it was last looked at.
func (t *tally) updateIfItHas(ctx context.Context, epoch uint64, own *Shelf) error {
	if (t.listed || t.probed) && t.end+maxSegmentEpochs <= epoch+1 {
		return nil
	} else if t.listed {
		return t.update(ctx, own)
	}
	from := epoch - min(epoch, maxSegmentEpochs-1)
	names, err := t.run.segmentsFrom(ctx, from)
	if err != nil {
		return err
	}
	t.probed, t.end = true, from
	for _, n := range names {
		t.end = max(t.end, n.last+1)
	}
	if t.end > epoch {
		return t.update(ctx, own)
	}
	return nil
}

// readKeys returns those of the shards that the run has at an epoch.
func (t *tally) readKeys(ctx context.Context, epoch uint64) (keys wire.KeyRange, err error) {
	names := []name{t.last}
	for again := false; ; again = true {
		err = fmt.Errorf("%v has no object with epoch %d: %w", t.run.ID(), epoch, fs.ErrNotExist)
		for _, n := range names {
			if !n.epochs().Has(epoch) || n == (name{}) {
				continue
			}
			var epochs segment
			var table Table
			if epochs, err = t.run.readSegment(ctx, entry{name: n, side: remote}); err == nil {
				table, err = epochs[epoch-n.first].Table()
			}
			if err == nil {
				return wire.KeyRange{Lo: slices.Clone(table[0].Lo), Hi: slices.Clone(table[len(table)-1].Hi)}, nil
			} else if !isLoss(err, local) {
				return keys, err
			}
		}
		if again {
			return keys, err
		} else if names, err = t.run.segmentsHaving(ctx, epoch); err != nil {
			return keys, err
		}
	}
}
