// Package gather puts the pages of a version together from the rows on disk and the batches that are not there yet,
// and checks them against their digests. Both halves of the store read the disk through it.
package gather

import (
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// A Version is the state of one shard after one batch.
type Version = state.Version

// An Index knows which rows on disk are whose. None of its methods waits for the disk.
type Index interface {
	// Locate returns the rows of a layer that is on disk, or nil if it has none, and its version if that is at hand.
	Locate(base *state.Layer) (set *rows.Set, saved *Version)
	// Keeps reports whether the rows of such a layer should still be there.
	Keeps(base *state.Layer) bool
	// FoundBadValue is told of a shard in which a value has failed its hash.
	FoundBadValue(shard uint32)
}

// A Source is where Gatherers read.
type Source struct {
	Params scheme.Params
	DB     *rows.DB
	Index  Index
	// Sizes returns those of a shard's large pages.
	Sizes func(shard uint32) *Sizes
}

// A Gatherer puts pages of one version together from the disk and the unsaved batches:
// call WantPage for each, then Run, and then Page for each. That checks nothing.
type Gatherer struct {
	*rows.Reader
	// Of is the version. It consists of the rows in Set as of Base, and of Deltas, oldest first.
	Of     *Version
	Base   *state.Layer
	Set    *rows.Set
	Deltas []*state.Delta

	source *Source
	saved  *Version // that of Base, if it is at hand
}

// Gather returns a Gatherer of v, which the caller must release.
func (s *Source) Gather(v *Version) Gatherer { return s.GatherWith(s.DB.NewReader(), v) }

// GatherWith returns a Gatherer that shares a Reader with others.
func (s *Source) GatherWith(r *rows.Reader, v *Version) Gatherer {
	g := Gatherer{Reader: r, source: s, Of: v}
	g.Base, g.Deltas = v.Unsaved()
	g.Set, g.saved = s.Index.Locate(g.Base)
	return g
}

// Check returns ErrDamaged unless e is page i of the version. The Hasher then has that page's tree.
func (g *Gatherer) Check(h *Hasher, i int, e rows.Entries) error {
	return h.Check(&g.source.Params, g.Of, i, e)
}

// WantPage asks for page i, and returns its number in the Reader and how much will be read.
func (g *Gatherer) WantPage(i int, depth rows.Depth) (number int, sizeBytes int64) {
	return g.Want(g.Set, g.Of.Dir().Fence(i), g.Of.Dir().Fence(i+1), g.Base.Seq, depth)
}

// Page appends page i to dst, given the Rows of its number.
func (g *Gatherer) Page(dst rows.Entries, i int, items []rows.Item) rows.Entries {
	start, sizes := len(dst), g.source.Sizes(g.Of.Shard())
	dst = rows.AppendEntries(sizes.RoomFor(dst, 0), items)
	if slot := g.Of.Dir().Slot(i); len(g.Deltas) > 0 && g.saved != nil && g.saved.Values().Get(slot) == g.Of.Values().Get(slot) {
		return dst // Most pages are as they were saved.
	}
	for _, d := range g.Deltas {
		if changes := state.ChangesWithin(d.Changes, g.Of.Dir().Fence(i), g.Of.Dir().Fence(i+1)); len(changes) > 0 {
			dst = dst.Change(start, changes)
		}
	}
	return dst
}

// Pages are read up to GroupPages at once, or until they make GroupBytes.
const (
	GroupPages = 64
	GroupBytes = 1 << 20
)

// Each reads the pages at(0) to at(count-1), a group at a time, and lends yield the rows
// that the disk has of each, until it returns false.
func (g *Gatherer) Each(count int, at func(k int) int, depth rows.Depth, yield func(k int, items []rows.Item) bool) error {
	return g.EachAs(g.Rows, count, at, depth, yield)
}

// EachAs is Each with the rows that found gives: g.Rows or g.Stretches.
func (g *Gatherer) EachAs(found func(number int) []rows.Item, count int, at func(k int) int, depth rows.Depth,
	yield func(k int, items []rows.Item) bool,
) error {
	for first := 0; first < count; g.Reset() {
		end := first
		for sizeBytes := int64(0); end < count && end-first < GroupPages && sizeBytes < GroupBytes; end++ {
			_, more := g.WantPage(at(end), depth)
			sizeBytes += more
		}
		if err := g.Run(); err != nil {
			return err
		}
		for k := first; k < end; k++ {
			if !yield(k, found(k-first)) {
				return nil
			}
		}
		first = end
	}
	return nil
}

// EachPage is Each for the pages [from, to). It checks each against its slot, with no
// stored leaf if distrustful, and ends at the first error from yield.
func (g *Gatherer) EachPage(h *Hasher, from, to int, depth rows.Depth, distrustful bool, yield func(i int, e rows.Entries, items []rows.Item) error) error {
	return g.eachChecked(h, to-from, func(k int) int { return from + k }, depth, distrustful, yield)
}

func (g *Gatherer) eachChecked(h *Hasher, count int, at func(k int) int, depth rows.Depth, distrustful bool,
	yield func(i int, e rows.Entries, items []rows.Item) error,
) error {
	var failure error
	err := g.Each(count, at, depth, func(k int, items []rows.Item) bool {
		if h.Spare = g.Page(h.Spare[:0], at(k), items); distrustful {
			h.Spare.DropLeaves()
		}
		if failure = g.Check(h, at(k), h.Spare); failure == nil {
			failure = yield(at(k), h.Spare, items)
		}
		return failure == nil
	})
	if errors.Is(failure, ErrEnough) {
		failure = nil
	}
	return g.Explain(errors.Join(err, failure))
}

// ErrEnough ends an EachPage early.
var ErrEnough = errors.New("enough")

// Explain completes an error from reading the version's rows. Rows that are missing
// because their version was pruned are no damage.
func (g *Gatherer) Explain(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, ErrBadValue) {
		g.source.Index.FoundBadValue(g.Base.Shard)
	}
	if errors.Is(err, state.ErrDamaged) && !g.source.Index.Keeps(g.Base) {
		err = state.ErrNotKept
	} else if failure := g.Failure(); failure != nil && errors.Is(err, state.ErrDamaged) {
		err = fmt.Errorf("%w: %w", err, failure)
	}
	return g.Of.Errorf("%w", err)
}
