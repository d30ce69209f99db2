package versions

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file stores a version that is older than the shard's newest, while the shard goes on.
//
// A row holds until the next row of its key, and a store that skipped the batches in between may have
// no such row. So each old row is stored in one record with whatever keeps the next version as it is.

// ErrCompacting means that a Backfill or a Rebuild must be repeated shortly.
var ErrCompacting = errors.New("that version must wait for compactions")

// A filling is the target of an unfinished Backfill. Compactions keep its rows, and those of the next version.
type filling struct {
	to      *Version
	nextSeq uint64
	// settled says that every compaction under way knows of it.
	settled bool
}

// Backfill is Rebuild for a version before the shard's newest, which the store lacks or has damaged. It
// may run beside the shard's other calls, and a Rebuild or a Drop ends it. PutPages must not be used.
// Like a Rebuild it leaves every other version that is not pruned as it was, however it ends.
func (s *Disk) Backfill(to *Version) (*Rebuild, error) {
	r := &Rebuild{disk: s, to: to, known: map[uint32]state.Totals{}, rotten: map[uint32]bool{}, badValue: true}
	settled := false
	s.withHistory(to.Shard(), func(h *history) {
		i, found := h.search(to.Seq())
		if h.rebuilding != nil && h.rebuilding.Seq() <= to.Seq() || i == len(h.edits) || !found && !h.edits[i].whole {
			return
		}
		for i < len(h.edits) && (h.edits[i].seq == to.Seq() || h.edits[i].pruned) {
			i++
		}
		if i == len(h.edits) {
			return
		}
		f := &filling{to: to, nextSeq: h.edits[i].seq}
		f.settled = h.filling != nil && h.filling.settled && h.filling.to.Seq() == to.Seq()
		h.filling, r.past, r.filling, settled = f, h, f, f.settled
	})
	switch {
	case r.past == nil:
		return nil, to.Errorf("the shard's history has no place for it")
	case !settled && r.past.set.Compacting():
		return nil, to.Errorf("%w", ErrCompacting)
	}
	s.mu.Lock()
	r.filling.settled = true
	s.mu.Unlock()
	r.reader = s.readPast(to)
	return r, nil
}

// overtaken returns an error if the Backfill has been ended.
func (r *Rebuild) overtaken() error {
	current := false
	if r.disk.viewHistory(r.to.Shard(), func(h *history) { current = h.filling == r.filling }); current {
		return nil
	}
	return r.to.Errorf("the copy was overtaken: %w", state.ErrNotKept)
}

// putPast stores a Backfill's changes, which ascend.
func (r *Rebuild) putPast(changes []rows.Change) error {
	if err := r.overtaken(); err != nil {
		return err
	}
	run, err := r.shielded(changes)
	if errors.Is(err, state.ErrDamaged) {
		// Only a pin is mended. Any other next version must be free to leave the window before the next try.
		r.disk.withHistory(r.to.Shard(), func(h *history) {
			if h.filling == r.filling {
				h.filling = nil
			}
		})
	}
	if err != nil {
		return r.to.Errorf("reading batch %d: %w", r.filling.nextSeq, err)
	}
	if err := r.overtaken(); err != nil {
		return err
	}
	return r.disk.putRun(run)
}

// shielded returns changes with the rows that keep them from showing in the next version.
func (r *Rebuild) shielded(changes []rows.Change) (run rows.Run, err error) {
	if r.next == nil {
		if r.next, err = r.disk.at(r.to.Shard(), r.filling.nextSeq); err != nil {
			return run, err
		}
	}
	run = rows.Run{Set: r.past.set, Changes: slices.Clone(changes), Copied: true}
	g := r.disk.source.Gather(r.next)
	defer g.Release()
	lo, hi := r.next.Range()
	for left := state.ChangesWithin(changes, lo, hi); len(left) > 0; g.Reset() {
		i := r.next.Dir().Find(left[0].Key)
		some := state.ChangesWithin(left, nil, r.next.Dir().Fence(i+1))
		if err := addShields(&run, &g, i, some); err != nil {
			return run, err
		}
		left = left[len(some):]
	}
	slices.SortStableFunc(run.Changes, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
	return run, nil
}

// addShields adds those rows to run for page i of the next version, which g reads.
func addShields(run *rows.Run, g *gather.Gatherer, i int, changes []rows.Change) error {
	g.WantPage(i, rows.Heads)
	if err := g.Run(); err != nil {
		return err
	}
	next, seq := g.Rows(0), g.Of.Seq()
	if err := g.Failure(); err != nil {
		return fmt.Errorf("%w: %w", state.ErrDamaged, err)
	}
	if g.Lost() {
		// A record that is damaged must not be taken for a deleted one. But the page may be whole without those rows.
		h := gather.NewHasher()
		defer h.Release()
		h.Spare = g.Page(h.Spare[:0], i, next)
		if err := g.Check(h, i, h.Spare); err != nil {
			return err
		}
	}
	var restored []rows.Item
	for _, c := range changes {
		switch i, present := gather.FindItem(next, c.Key); {
		case !present && !c.Deleted:
			// Any deletion that the disk has may be garbage to a compaction under way.
			run.Changes = append(run.Changes, rows.Change{Record: page.Record{Key: c.Key}, Seq: seq, Deleted: true})
		case present && next[i].Row.Seq() <= c.Seq && (c.Deleted || *next[i].Row.Hash() != c.ValueHash):
			restored = append(restored, next[i]) // It changed, and changed back.
		case present && !c.Deleted && *next[i].Row.Hash() == c.ValueHash:
			run.GarbageBytes += int64(rows.EntryBytes + len(c.Key) + len(c.Value)) // A compaction makes the two rows one.
		}
	}
	var failure error
	err := g.EachValue(restored, func(i int, value []byte) bool {
		row := restored[i].Row
		if !gather.HasHash(value, row.Hash()) {
			failure = gather.ErrBadValue
		}
		run.Changes = append(run.Changes, rows.Change{Record: page.Record{Key: bytes.Clone(row.Key()), ValueHash: *row.Hash()}, Value: bytes.Clone(value), Seq: seq})
		return failure == nil
	})
	return errors.Join(err, failure)
}

// endOverflows stores a deletion for each key that the version lacks only because its overflow file ends earlier. The row at which
// that ends may have gone as garbage. A later Backfill of an earlier version takes a row that it sees to be ended by another.
func (r *Rebuild) endOverflows() error {
	g := r.disk.source.Gather(r.to)
	defer g.Release()
	var deletions []rows.Change
	lo, hi := r.to.Range()
	for _, key := range r.past.set.OverflowedBefore(r.to.Seq()) {
		if !page.Within(key, lo, hi) {
			continue
		}
		g.Reset()
		g.Want(g.Set, key, append(slices.Clone(key), 0), r.to.Seq(), rows.Heads)
		if err := errors.Join(g.Run(), g.Failure()); err != nil {
			return g.Explain(err)
		} else if len(g.Rows(0)) == 0 && !g.Lost() {
			deletions = append(deletions, rows.Change{Record: page.Record{Key: key}, Seq: r.to.Seq(), Deleted: true})
		}
	}
	if len(deletions) == 0 {
		return nil
	}
	return r.putPast(deletions)
}

// finishPast is Finish for a Backfill.
func (r *Rebuild) finishPast(epoch uint64, meta []byte) (*Version, error) {
	s, h, v := r.disk, r.past, r.to
	if err := r.endOverflows(); err != nil {
		return nil, err
	}
	read, found, err := r.reader.finish(r.known)
	if err != nil {
		return nil, err
	}
	v = v.WithTotals(found)
	record := storedEdit{set: h.set.ID, seq: v.Seq(), epoch: epoch, link: Rebuilt, Totals: v.Totals(), meta: meta, whole: true, pages: state.WholeList(v)}
	record.lo, record.hi = v.Range()
	// An edit that is only being mended keeps its place in the history.
	err = s.readEdits(v.Shard(), func(h *history) []editRef {
		i, found := h.search(v.Seq())
		if i < len(h.edits) {
			record.epoch = min(record.epoch, h.edits[i].epoch)
		}
		if found {
			record.epoch = h.edits[i].epoch
			return h.edits[i : i+1]
		} else if i > 0 {
			record.epoch = max(record.epoch, h.edits[i-1].epoch)
		}
		return nil
	}, func(_ []editRef, stored []*storedEdit) error {
		if len(stored) > 0 && stored[0] != nil {
			record.link, record.previousSeq, record.note = stored[0].link, stored[0].previousSeq, slices.Clone(stored[0].note)
		}
		return nil
	})
	if err != nil && !errors.Is(err, state.ErrDamaged) {
		return nil, v.Errorf("%w", err)
	}
	s.edits.Lock() // No Drop comes between the test and the edit.
	defer s.edits.Unlock()
	if err := r.overtaken(); err != nil {
		return nil, err
	}
	var written editRef
	body := codec.Append(nil, &record)
	if err := s.edits.Append(func() { written = record.ref(s.edits.Put(body, 0), len(body)) }); err != nil {
		return nil, v.Errorf("%w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// If the Backfill was ended just now, its rows may not have been kept.
	written.pruned = h.filling != r.filling
	s.insertEdit(h, written, &record)
	if h.filling = nil; written.pruned {
		return nil, v.Errorf("%w", state.ErrNotKept)
	}
	r.reader.keep(h, read)
	return v, nil
}

// insertEdit is addEdit for a whole edit that is not the newest. The caller holds mu.
func (s *Disk) insertEdit(h *history, st editRef, r *storedEdit) {
	i, found := h.search(st.seq)
	st.adjacent = i > 0 && st.link == Applied && r.previousSeq == h.edits[i-1].seq
	if i < len(h.edits) {
		st.bypassed = h.edits[i].bypassed
	}
	if s.account(&st, 1); found {
		s.replace(h, h.edits[i], st.link)
		h.edits[i] = st
		h.cutTrail(&s.budget.History, len(h.trail)) // It knows where the old record had its digests.
	} else {
		h.edits = slices.Insert(h.edits, i, st)
	}
	own := era{st.seq, slices.Clone(r.lo), slices.Clone(r.hi)}
	switch k := h.eraOf(st.seq); {
	case h.ranges[k].seq > st.seq:
		h.ranges = slices.Insert(h.ranges, k, own)
	case !bytes.Equal(h.ranges[k].hi, r.hi):
		// After a split and a merge, the edits on both sides of it may have one range.
		if i+1 < len(h.edits) && h.eraOf(h.edits[i+1].seq) == k {
			h.ranges = slices.Insert(h.ranges, k+1, era{h.edits[i+1].seq, h.ranges[k].lo, h.ranges[k].hi})
		}
		h.ranges = slices.Insert(h.ranges, k+1, own)
	}
}

// Pin has Prune keep a shard's versions of these batches, in place of those of the last call.
func (s *Disk) Pin(shard uint32, seqs []uint64) {
	s.withHistory(shard, func(h *history) {
		if h.pinned = seqs; h.filling != nil && !slices.Contains(seqs, h.filling.to.Seq()) {
			h.filling = nil
		}
	})
}

// Has reports whether the store should have a version. It never waits for the disk.
func (s *Disk) Has(shard uint32, seq uint64) (yes bool) {
	s.viewHistory(shard, func(h *history) { yes = h.hasEdit(seq) })
	return yes
}

// Gaps lends yield each run of epochs, from the given one on, in which the shard may have had a cut
// that a repair skipped. It returns the epoch of the shard's last edit, and never waits for the disk.
func (s *Disk) Gaps(shard uint32, fromEpoch uint64, yield func(first, last uint64)) (newestEpoch uint64) {
	s.viewHistory(shard, func(h *history) {
		first := fromEpoch
		for _, st := range h.edits[max(0, h.editAt(fromEpoch)):] {
			if st.link != Origin && !st.adjacent && first < st.epoch {
				yield(first, st.epoch-1)
			}
			first, newestEpoch = max(fromEpoch, st.epoch+1), st.epoch
		}
	})
	return newestEpoch
}

// EditEpoch returns the epoch of a shard's last edit up to the given one, or 0. It never waits for the disk.
func (s *Disk) EditEpoch(shard uint32, epoch uint64) (found uint64) {
	s.viewHistory(shard, func(h *history) {
		if i := h.editAt(epoch); i >= 0 {
			found = h.edits[i].epoch
		}
	})
	return found
}
