package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file reads a run's epochs. What it returns is shared, and must not be changed.

// covering returns the segments that have an epoch, the most promising first.
func (r *Run) covering(epoch uint64) (some []entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := sort.Search(len(r.segments), func(i int) bool { return r.segments[i].first > epoch })
	for _, e := range slices.Backward(r.segments[:at]) {
		if e.first+maxSegmentEpochs <= epoch {
			break
		} else if e.last >= epoch {
			some = append(some, e)
		}
	}
	rank := func(e entry) uint64 {
		if e.spoilt {
			return 1<<32 + uint64(e.lacking)
		}
		return uint64(e.lacking)
	}
	slices.SortStableFunc(some, func(a, b entry) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.side, b.side)) })
	return some
}

func (r *Run) readSegment(ctx context.Context, e entry) (segment, error) {
	data, err := Read(ctx, r.shelf.stores[e.side], r.path(e.String()))
	if err != nil {
		return nil, err
	}
	path, magic := r.path(e.String()), codec.Func(func(c *codec.C) { c.Magic(segmentMagic) })
	if err = codec.Decode(data[:min(len(data), len(segmentMagic))], magic); errors.Is(err, codec.ErrVersion) {
		return nil, fmt.Errorf("%s: run the release that wrote it: %w", path, err)
	} else if epochs, whole := decodeSegment(data, e.epochs()); err == nil && whole {
		return epochs, nil
	}
	return nil, fmt.Errorf("%s: %w", path, ErrDamaged)
}

// Epochs returns an epoch, and any that follow it in the same object and that no other has more of.
func (r *Run) Epochs(ctx context.Context, epoch uint64) (epochs []Epoch, err error) {
	unlisted := r.List(ctx)
	// Its object may have been sent away or packed since the listing.
	for range 2 {
		moved := false
		for _, e := range r.covering(epoch) {
			got, failed := r.shelf.load(e.name, func() (l loaded, err error) {
				l.epochs, err = r.readSegment(ctx, e)
				return l, err
			})
			if failed == nil && e.lacking > 0 {
				return got.epochs[epoch-e.first:][:1], nil
			} else if failed == nil {
				return got.epochs[epoch-e.first:], nil
			}
			err, moved = failed, moved || errors.Is(failed, fs.ErrNotExist)
		}
		if !moved || r.listAgain(ctx) != nil {
			break
		}
	}
	return nil, cmp.Or(unlisted, err, fmt.Errorf("%v/%s has no object with epoch %d: %w", r.shelf.Home(), r.path(""), epoch, fs.ErrNotExist))
}

// Starts returns epochs up to a last one from which calls of Epochs give them all, so that those can run side by side.
func (r *Run) Starts(last uint64) (starts []uint64) {
	for epoch := r.first; epoch <= last; epoch++ {
		starts = append(starts, epoch)
		if some := r.covering(epoch); len(some) == 0 {
			break
		} else if some[0].lacking == 0 {
			epoch = some[0].last
		}
	}
	return starts
}

// readPart asks the outbox first, since a part only ever goes from there to the bucket.
func (r *Run) readPart(ctx context.Context, n name) (data []byte, err error) {
	for s, store := range r.shelf.stores {
		if store == nil {
			continue
		}
		if data, err = Read(ctx, store, r.path(n.String())); n.unchecked && errors.Is(err, ErrDamaged) {
			data, err = r.readUnchecked(ctx, side(s), n)
		}
		if err == nil {
			break
		}
	}
	return data, err
}

func (r *Run) decode(ctx context.Context, e *Epoch, b *Blob, into codec.Walker) error {
	data := b.data
	if n := e.partName(b); len(data) == 0 {
		n.unchecked = e.unchecked
		got, err := r.shelf.load(n, func() (l loaded, err error) {
			l.part, err = r.readPart(ctx, n)
			return l, err
		})
		if err != nil {
			return err
		} else if b.offset <= b.end && int64(b.end) <= int64(len(got.part)) {
			data = got.part[b.offset:b.end]
		}
	}
	if err := codec.Decode(data, into); err != nil {
		return fmt.Errorf("epoch %d of %s: %w: %w", e.Number, r.path(""), ErrDamaged, err)
	}
	return nil
}

// Pages returns a change's page list, or its edits.
func (r *Run) Pages(ctx context.Context, e *Epoch, c *Change) (*wire.PageEdits, error) {
	pages := new(wire.PageEdits)
	return pages, r.decode(ctx, e, &c.Pages, pages)
}

// EachRow lends yield a change's rows in a range, until it returns false.
func (r *Run) EachRow(ctx context.Context, e *Epoch, c *Change, keys wire.KeyRange, yield func(*wire.Written) bool) error {
	first := max(0, sort.Search(len(c.Rows), func(i int) bool { return bytes.Compare(c.Rows[i].From, keys.Lo) > 0 })-1)
	for i := first; i < len(c.Rows) && (i == first || keys.Has(c.Rows[i].From)); i++ {
		var rows rows
		if err := r.decode(ctx, e, &c.Rows[i], &rows); err != nil {
			return err
		}
		for k := range rows.Written {
			if w := &rows.Written[k]; !keys.Has(w.Key) {
				continue
			} else if e.unchecked && !rows.seemsSound(k) {
				return fmt.Errorf("a row of epoch %d of %s: %w", e.Number, r.path(""), ErrDamaged)
			} else if !yield(w) {
				return nil
			}
		}
	}
	return nil
}
