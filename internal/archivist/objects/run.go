package objects

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file knows which objects a run has.

// A Run is one volume's objects. It is safe for concurrent use, but Upload, Pack and Forget must not overlap.
type Run struct {
	shelf *Shelf
	name  string
	first uint64

	// listing is held for reading to change a side, and for writing to list it.
	listing [2]sync.RWMutex
	// firstListing lets one List at a time ask for that.
	firstListing [2]sync.Mutex

	mu     sync.Mutex
	listed [2]bool
	// segments are in order, and may have one name on both sides.
	segments []entry
	parts    [2]map[name]int64 // their bytes
	// vanished are parts that the home had, and whose segments have yet to be told.
	vanished []name
	// known, unless nil, is what those come to. It outlasts Forget.
	known  *Extent
	scrubs int // that are under way

	// orphans has what lies in the parts of epochs whose segments are lost or damaged.
	orphansMu sync.Mutex
	orphans   map[name][]Change
}

type entry struct {
	name
	side  side
	bytes int64
	// spoilt says that it or one of its parts is damaged or missing. It stays until its epochs are stored again.
	spoilt bool
}

func compareEntries(a, b entry) int {
	if order := compareNames(a.name, b.name); order != 0 {
		return order
	}
	return int(a.side) - int(b.side)
}

// Run returns the run with a name from RunName. It need not have any object, and nothing is read yet.
func (s *Shelf) Run(name string) *Run {
	first, _, _ := ParseRunName(name)
	return &Run{shelf: s, name: name, first: first}
}

// Name returns the run's.
func (r *Run) Name() string { return r.name }

// ID returns the run's.
func (r *Run) ID() RunID { return RunID{r.shelf.log, r.shelf.archive, r.name} }

// First returns the epoch that has every record.
func (r *Run) First() uint64 { return r.first }

func (r *Run) path(within string) string { return r.shelf.prefix + "/" + r.name + "/" + within }

// An Extent says which epochs a run has, as far as its stores have been listed.
type Extent struct {
	// Stored are those with sound objects on either side, and Complete those of them that lack no shard.
	Stored, Complete wire.EpochSet
	// BackedUp are those of Complete that the home alone can bring back, from the run's first epoch on.
	BackedUp wire.EpochSet
	// End is the epoch after the last that any object has, and HomeEnd after the last that the home can bring back in part.
	End, HomeEnd uint64
	LocalBytes   int64
	// Unsent says that the outbox has something.
	Unsent bool
}

// Extent does no reading.
func (r *Run) Extent() Extent {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known != nil {
		return *r.known
	}
	x := Extent{End: r.first, HomeEnd: r.first}
	var atHome wire.EpochSet
	extend := func(set *wire.EpochSet, more wire.Epochs) {
		if n := len(*set) - 1; n >= 0 && more.First <= (*set)[n].End {
			(*set)[n].End = max((*set)[n].End, more.End)
		} else {
			*set = append(*set, more)
		}
	}
	for _, e := range r.segments {
		if x.End = max(x.End, e.last+1); e.side == local {
			x.LocalBytes += e.bytes
		}
		if e.spoilt {
			continue
		}
		if extend(&x.Stored, e.epochs()); e.lacking == 0 {
			extend(&x.Complete, e.epochs())
		}
		if e.side != r.shelf.home() {
			x.Unsent = true
		} else if e.first <= x.HomeEnd {
			if x.HomeEnd = max(x.HomeEnd, e.last+1); e.lacking == 0 {
				extend(&atHome, e.epochs())
			}
		}
	}
	for _, bytes := range r.parts[local] {
		x.LocalBytes, x.Unsent = x.LocalBytes+bytes, x.Unsent || r.shelf.HasBucket()
	}
	x.BackedUp, r.known = atHome, &x
	return x
}

// List finds out which objects there are, unless that is known.
func (r *Run) List(ctx context.Context) error {
	return errors.Join(r.list(ctx, local, false), r.list(ctx, remote, false))
}

// ListFolder is List for the archive's own disk.
func (r *Run) ListFolder() error { return r.list(context.Background(), local, false) }

// ListAgain finds out which objects have gone, and tells lost of them. Their epochs then no longer count as stored.
func (r *Run) ListAgain(ctx context.Context, lost func(error)) error {
	before := r.Extent().Stored
	if err := r.listAgain(ctx); err != nil {
		return err
	}
	for _, gone := range before.Without(r.Extent().Stored) {
		r.shelf.Doubt()
		lost(fmt.Errorf("%v/%s: the objects of epochs %d to %d are gone", r.shelf.Home(), r.path(""), gone.First, gone.End-1))
	}
	r.mu.Lock()
	vanished := r.vanished
	r.vanished = nil
	r.mu.Unlock()
	for i, n := range vanished {
		if !r.Extent().Stored.Has(n.first) {
			continue
		} else if err := r.spoilUsers(ctx, n); err != nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.vanished = append(r.vanished, vanished[i:]...)
			return err
		}
		lost(fmt.Errorf("%v/%s: %w", r.shelf.Home(), r.path(n.String()), fs.ErrNotExist))
	}
	return nil
}

func (r *Run) listAgain(ctx context.Context) error {
	return errors.Join(r.list(ctx, local, true), r.list(ctx, remote, true))
}

func (r *Run) isListed(s side) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.listed[s] || r.shelf.stores[s] == nil
}

func (r *Run) list(ctx context.Context, s side, again bool) error {
	store := r.shelf.stores[s]
	if store == nil || !again && r.isListed(s) {
		return nil
	}
	if !again { // One who comes second must not wait for a put that has begun since the first has listed.
		r.firstListing[s].Lock()
		defer r.firstListing[s].Unlock()
		if r.isListed(s) {
			return nil
		}
	}
	r.listing[s].Lock()
	defer r.listing[s].Unlock()
	var segments []entry
	parts := map[name]int64{}
	for _, folder := range []string{segmentsFolder, partsFolder} {
		if own, ok := store.(*bucket.Folder); ok && s == local {
			own.Tidy(r.path(folder))
		}
		found, err := store.List(ctx, r.path(folder))
		if err != nil {
			return err
		}
		for _, f := range found {
			if n, ok := parseName(folder, f.Name); ok && n.isPart {
				parts[n] = f.Bytes
			} else if ok && n.first >= r.first {
				segments = append(segments, entry{name: n, side: s, bytes: f.Bytes})
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range segments {
		if at, had := slices.BinarySearchFunc(r.segments, segments[i], compareEntries); had {
			segments[i].spoilt = r.segments[at].spoilt
		}
	}
	r.segments = append(slices.DeleteFunc(r.segments, func(e entry) bool { return e.side == s }), segments...)
	slices.SortFunc(r.segments, compareEntries)
	for n := range r.parts[s] {
		if _, still := parts[n]; !still && s == r.shelf.home() {
			r.vanished = append(r.vanished, n)
		}
	}
	r.parts[s], r.listed[s], r.known = parts, true, nil
	return nil
}

// Forget lets go of the names, which a long retention has millions of. Extent stays right until the run is next changed or listed.
func (r *Run) Forget() {
	x := r.Extent()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known != nil && r.scrubs == 0 && !x.Unsent && !slices.ContainsFunc(r.segments, func(e entry) bool { return e.spoilt }) {
		r.segments, r.parts, r.listed = nil, [2]map[name]int64{}, [2]bool{}
	}
}

// entries returns a copy of the segments that pass a test.
func (r *Run) entries(keep func(entry) bool) (some []entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.segments {
		if keep(e) {
			some = append(some, e)
		}
	}
	return some
}

// put reads back what it sends away. The archive's own disk would only answer from its cache.
func (r *Run) put(ctx context.Context, s side, n name, data []byte) (err error) {
	r.listing[s].RLock()
	defer r.listing[s].RUnlock()
	if store := r.shelf.stores[s]; s == local {
		err = store.Put(ctx, r.path(n.String()), bytes.NewReader(data))
	} else {
		err = Write(ctx, store, r.path(n.String()), data)
	}
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.acquit(s, n)
	e := entry{name: n, side: s, bytes: int64(len(data))}
	if r.known = nil; n.isPart {
		if r.parts[s] == nil {
			r.parts[s] = map[name]int64{}
		}
		r.parts[s][n] = e.bytes
	} else if at, had := slices.BinarySearchFunc(r.segments, e, compareEntries); had {
		r.segments[at] = e
	} else {
		r.segments = slices.Insert(r.segments, at, e)
	}
	return nil
}

func (r *Run) putSegment(ctx context.Context, s side, epochs segment, lacking uint32) (name, error) {
	// This is no assertion, since a listing may have shown meanwhile that the bucket has lost one.
	if err := r.hasParts(s, epochs); err != nil && s == remote {
		return name{}, fmt.Errorf("%v %w: %v", r.shelf.Home(), ErrAltered, err) //nolint:errorlint // No segment is lost.
	}
	data := epochs.encode()
	n := name{first: epochs[0].Number, last: epochs[len(epochs)-1].Number, lacking: lacking, hash: sha256.Sum256(data)}
	return n, r.put(ctx, s, n, data)
}

func (r *Run) remove(ctx context.Context, s side, n name) error {
	r.listing[s].RLock()
	defer r.listing[s].RUnlock()
	if err := r.shelf.stores[s].Delete(ctx, r.path(n.String())); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.acquit(s, n)
	if r.known = nil; n.isPart {
		delete(r.parts[s], n)
	} else if at, had := slices.BinarySearchFunc(r.segments, entry{name: n, side: s}, compareEntries); had {
		r.segments = slices.Delete(r.segments, at, at+1)
	}
	return nil
}

// spoil reports whether the run still had a segment.
func (r *Run) spoil(e entry) bool {
	// Whoever has deleted the object must first have removed its name.
	r.listing[e.side].Lock()
	defer r.listing[e.side].Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	at, had := slices.BinarySearchFunc(r.segments, e, compareEntries)
	if had {
		r.segments[at].spoilt, r.known = true, nil
	}
	if had && e.side == r.shelf.home() {
		r.shelf.spoilt.Store(spoiltName{r.name, e.name}, true)
		r.shelf.Doubt()
	}
	return had
}

// acquit follows the replacement or removal of an object.
func (r *Run) acquit(s side, n name) {
	if s == r.shelf.home() {
		r.shelf.spoilt.Delete(spoiltName{r.name, n})
	}
}
