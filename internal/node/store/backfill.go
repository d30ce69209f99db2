package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file stores a version that is older than the shard's newest, while the shard goes on.
//
// A row holds until the next row of its key, and a store that skipped the batches in between may have
// no such row. So each old row is stored in one record with whatever keeps the next version as it is.

// ErrFolding means that a Backfill must be repeated shortly.
var ErrFolding = errors.New("a fold that began earlier may leave out rows of that version")

// A filling is the target of an unfinished Backfill. Folds keep its rows, and those of the next version.
type filling struct {
	to      *Version
	nextSeq uint64
	// settled says that every fold under way knows of it.
	settled bool
}

// Backfill is Rebuild for a version before the shard's newest, which the store lacks or has damaged. It
// may run beside the shard's other calls, and a Rebuild or a Drop ends it. PutPages must not be used.
// Like a Rebuild it leaves every other version that is not pruned as it was, however it ends.
func (s *Store) Backfill(to *Version) (*Rebuild, error) {
	r := &Rebuild{store: s, to: to, known: map[uint32]totals{}, rotten: map[uint32]bool{}, badValue: true}
	settled := false
	s.withHistory(to.shard, func(h *history) {
		i, found := h.search(to.Seq())
		if h.rebuilding != nil && h.rebuilding.Seq() <= to.Seq() || i == len(h.steps) || !found && !h.steps[i].whole {
			return
		}
		for i < len(h.steps) && (h.steps[i].seq == to.Seq() || h.steps[i].pruned) {
			i++
		}
		if i == len(h.steps) {
			return
		}
		f := &filling{to: to, nextSeq: h.steps[i].seq}
		f.settled = h.filling != nil && h.filling.settled && h.filling.to.Seq() == to.Seq()
		h.filling, r.past, r.filling, settled = f, h, f, f.settled
	})
	switch {
	case r.past == nil:
		return nil, to.errorf("the shard's history has no place for it")
	case !settled && r.past.set.Folding():
		return nil, to.errorf("%w", ErrFolding)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.filling.settled = true
	return r, nil
}

// nextRange returns the keys of the version after a Backfill's, or an error if that has been ended.
func (r *Rebuild) nextRange() (lo, hi []byte, err error) {
	err = r.to.errorf("the copy was overtaken: %w", ErrNotKept)
	r.store.viewHistory(r.to.shard, func(h *history) {
		if h.filling == r.filling {
			e := h.ranges[h.eraOf(r.filling.nextSeq)]
			lo, hi, err = e.lo, e.hi, nil
		}
	})
	return lo, hi, err
}

// putPast stores a Backfill's changes, which ascend.
func (r *Rebuild) putPast(changes []rows.Change) error {
	lo, hi, err := r.nextRange()
	if err != nil {
		return err
	}
	all, g := slices.Clone(changes), r.store.newGatherer(r.to)
	defer g.Release()
	for left := within(changes, lo, hi); len(left) > 0; g.Reset() {
		pageHi := r.to.dir.fence(r.to.dir.find(left[0].Key) + 1)
		some := within(left, left[0].Key, pageHi)
		g.Want(r.past.set, left[0].Key, page.MinBound(hi, pageHi), r.filling.nextSeq, rows.Heads)
		if all, err = r.appendShields(all, &g, some); err != nil {
			return r.to.errorf("reading batch %d: %w", r.filling.nextSeq, err)
		}
		left = left[len(some):]
	}
	if _, _, err := r.nextRange(); err != nil {
		return err
	}
	slices.SortStableFunc(all, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
	return r.store.putRows(r.past, all)
}

// appendShields appends the rows that keep changes from showing in the next version, which g wants.
func (r *Rebuild) appendShields(dst []rows.Change, g *gatherer, changes []rows.Change) ([]rows.Change, error) {
	if err := g.Run(); err != nil {
		return nil, err
	}
	next, seq := g.Rows(0), r.filling.nextSeq
	if g.Lost() {
		return nil, ErrDamaged // A record that cannot be read must not be taken for a deleted one.
	}
	var restored []rows.Item
	for _, c := range changes {
		switch i, present := findItem(next, c.Key); {
		case !present && !c.Deleted:
			// Any deletion that the disk has may be garbage to a fold under way.
			dst = append(dst, rows.Change{Record: page.Record{Key: c.Key}, Seq: seq, Deleted: true})
		case present && next[i].Row.Seq() <= c.Seq && (c.Deleted || *next[i].Row.Hash() != c.ValueHash):
			restored = append(restored, next[i]) // It changed, and changed back.
		}
	}
	var failure error
	err := g.EachValue(restored, func(i int, value []byte) bool {
		row := restored[i].Row
		if !holds(value, row.Hash()) {
			failure = errBadValue
		}
		dst = append(dst, rows.Change{Record: page.Record{Key: bytes.Clone(row.Key()), ValueHash: *row.Hash()}, Value: bytes.Clone(value), Seq: seq})
		return failure == nil
	})
	return dst, errors.Join(err, failure)
}

// finishPast is Finish for a Backfill.
func (r *Rebuild) finishPast(epoch uint64, meta []byte) (*Version, error) {
	s, h, v := r.store, r.past, new(*r.to)
	g := s.newGatherer(v)
	err := g.scrub(0, v.dir.len(), func(_ int, e entries) error {
		v.add(e.Totals())
		return nil
	})
	if g.Release(); err != nil {
		return nil, err
	}
	record := storedStep{set: h.set.ID, seq: v.Seq(), epoch: epoch, link: Rebuilt, totals: v.totals, meta: meta, whole: true, pages: wholeList(v)}
	record.lo, record.hi = v.Range()
	// A step that is only being mended keeps its place in the history.
	err = s.readSteps(v.shard, func(h *history) []stepRef {
		i, found := h.search(v.Seq())
		if i < len(h.steps) {
			record.epoch = min(record.epoch, h.steps[i].epoch)
		}
		if found {
			record.epoch = h.steps[i].epoch
			return h.steps[i : i+1]
		} else if i > 0 {
			record.epoch = max(record.epoch, h.steps[i-1].epoch)
		}
		return nil
	}, func(_ []stepRef, stored []*storedStep) error {
		if len(stored) > 0 && stored[0] != nil {
			record.link, record.previousSeq, record.note = stored[0].link, stored[0].previousSeq, slices.Clone(stored[0].note)
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, v.errorf("%w", err)
	}
	s.steps.Lock() // No Drop comes between the test and the step.
	defer s.steps.Unlock()
	if _, _, err := r.nextRange(); err != nil {
		return nil, err
	}
	var written stepRef
	body := codec.Append(nil, &record)
	if err := s.steps.Append(func() { written = record.ref(s.steps.Put(body, 0), len(body)) }); err != nil {
		return nil, v.errorf("%w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// If the Backfill was ended just now, its rows may not have been kept.
	written.pruned = h.filling != r.filling
	s.insertStep(h, written, &record)
	if h.filling = nil; written.pruned {
		return nil, v.errorf("%w", ErrNotKept)
	}
	return v, nil
}

// insertStep is addStep for a whole step that is not the newest. The caller holds mu.
func (s *Store) insertStep(h *history, st stepRef, r *storedStep) {
	i, found := h.search(st.seq)
	st.adjacent = i > 0 && st.link == Applied && r.previousSeq == h.steps[i-1].seq
	if s.account(&st, 1); found {
		s.release(&h.steps[i])
		h.steps[i] = st
		h.cutTrail(&s.cache.history, len(h.trail)) // It knows where the old record had its digests.
	} else {
		h.steps = slices.Insert(h.steps, i, st)
	}
	own := era{st.seq, slices.Clone(r.lo), slices.Clone(r.hi)}
	switch k := h.eraOf(st.seq); {
	case h.ranges[k].seq > st.seq:
		h.ranges = slices.Insert(h.ranges, k, own)
	case !bytes.Equal(h.ranges[k].hi, r.hi):
		h.ranges = slices.Insert(h.ranges, k+1, own)
	}
}

// Pin has Prune keep a shard's versions of these batches, in place of those of the last call.
func (s *Store) Pin(shard uint32, seqs []uint64) {
	s.withHistory(shard, func(h *history) {
		if h.pinned = seqs; h.filling != nil && !slices.Contains(seqs, h.filling.to.Seq()) {
			h.filling = nil
		}
	})
}

// Has reports whether the store should have a version. It never waits for the disk.
func (s *Store) Has(shard uint32, seq uint64) (yes bool) {
	s.viewHistory(shard, func(h *history) { yes = h.hasStep(seq) })
	return yes
}

// Check reads all of a committed version from the disk, and returns ErrDamaged unless it is whole.
func (s *Store) Check(shard uint32, seq uint64) error {
	v, _, err := s.readVersion(shard, seq)
	if err == nil {
		_, err = s.Scrub(v, nil, math.MaxInt)
	}
	if errors.Is(err, ErrNotKept) {
		return fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, ErrDamaged)
	}
	return err
}

// Gaps lends yield each run of epochs, from the given one on, in which the shard may have had a cut
// that a repair skipped. It returns the epoch of the shard's last step, and never waits for the disk.
func (s *Store) Gaps(shard uint32, fromEpoch uint64, yield func(first, last uint64)) (newestEpoch uint64) {
	s.viewHistory(shard, func(h *history) {
		first := fromEpoch
		for _, st := range h.steps[max(0, h.stepAt(fromEpoch)):] {
			if st.link != Origin && !st.adjacent && first < st.epoch {
				yield(first, st.epoch-1)
			}
			first, newestEpoch = max(fromEpoch, st.epoch+1), st.epoch
		}
	})
	return newestEpoch
}
