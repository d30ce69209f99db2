package versions

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// A Rebuild brings a shard to a sealed version of which only the page list is
// known, reusing whatever the disk holds of it.
//
// It writes only rows that it has checked against the page list, as of that
// version's seq. They are true history, so a Rebuild can be abandoned or cut
// short by a crash at any point: the versions before it stay as they were, and
// the next Rebuild finds that much less to do.
type Rebuild struct {
	disk *Disk
	to   *Version
	// known has the totals of the pages that are known to be right, by their indexes.
	known map[uint32]state.Totals
	// from, unless nil, is the stored version, whose pages are not read where the new one has the same.
	// replaced counts what it had in the others.
	from     *Version
	replaced state.Totals
	skipping bool // SkipUnchanged has been called, even if in vain
	// rotten has the pages whose keys and hashes are right, but not all their values. Those of a page
	// that is behind are checked only if one is known to be bad, since that costs a wait for each page,
	// or if it has rows from after headSeq, which a crash may have torn.
	rotten   map[uint32]bool
	badValue bool
	headSeq  uint64
	// bare says that the disk had no record of the shard, so that none can be stale.
	bare   bool
	losses uint64       // of the store, before it began
	ingest *rows.Ingest // unless nil, it takes whole pages
	// These are room to work in.
	changes []rows.Change
	values  []page.Message
	totals  []state.Totals
	needed  int
	// garbageBytes is the size of the stored records that the next rows replace.
	garbageBytes int64
	// These are set in a Backfill.
	past    *history
	filling *filling
	reader  *pastReader
	next    *Version // the one of filling.nextSeq, once it has been read
}

// Describe returns the version with the given pages, after checking that they
// tile [lo, hi). Its records cannot be read before a Rebuild.
func (s *Disk) Describe(shard uint32, seq uint64, lo, hi []byte, list []wire.PageInfo) (*Version, error) {
	if err := state.CheckList(s.params.Slots(), lo, hi, list); err != nil {
		return nil, fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, err)
	}
	return state.FromList(state.SavedLayer(shard, seq), hi, list, state.Totals{}), nil
}

// Rebuild starts to bring a shard to a version from Describe. The caller must
// have checked its Values against the sealed commitment.
func (s *Disk) Rebuild(to *Version) (*Rebuild, error) {
	head, _ := s.head(to.Shard())
	if head.seq > to.Seq() {
		return nil, to.Errorf("batch %d is already committed (R11)", head.seq)
	}
	h := s.historyOf(to.Shard())
	s.mu.Lock()
	h.rebuilding, h.filling = to, nil
	h.setReading(&s.budget.History, nil)
	r := &Rebuild{
		disk: s, to: to, known: map[uint32]state.Totals{}, rotten: map[uint32]bool{},
		badValue: h.badValue, losses: s.db.Losses(), headSeq: head.seq,
	}
	s.mu.Unlock()
	return r, s.awaitCompactions(h, to)
}

// eachSeen is g.Each, but ends at a failed read. A repair stores only how its version
// differs from the rows that it sees, so it must see all that a later start may. Heads come in stretches.
func (r *Rebuild) eachSeen(g *gather.Gatherer, count int, at func(k int) int, depth rows.Depth, yield func(k int, stored []rows.Item) bool) error {
	var failure error
	found := g.Rows
	if depth == rows.Heads {
		found = g.Stretches
	}
	err := g.EachAs(found, count, at, depth, func(k int, stored []rows.Item) bool {
		failure = g.Failure()
		return failure == nil && yield(k, stored)
	})
	return errors.Join(err, failure)
}

// eachStored lends yield the rows that the disk has of each of the pages, which ascend. Calling
// sound reads their values, and returns the rows whose values match their hashes.
func (r *Rebuild) eachStored(pages []uint32, yield func(k int, stored []rows.Item, sound func() []rows.Item)) error {
	g := r.disk.source.Gather(r.to)
	defer g.Release()
	var sound []rows.Item
	var failure error
	err := r.eachSeen(&g, len(pages), func(k int) int { return int(pages[k]) }, rows.Values, func(k int, items []rows.Item) bool {
		yield(k, items, func() []rows.Item {
			sound, failure = g.SoundItems(append(sound[:0], items...))
			return sound
		})
		return failure == nil
	})
	return g.Explain(errors.Join(err, failure))
}

// Differing reads the whole shard from disk, and returns the indexes of the pages
// that are not yet as they should be, values included. A Backfill skips the pages that the last reading vouches for.
func (r *Rebuild) Differing() (pages []uint32, err error) {
	all, h := make([]uint32, r.to.Dir().Len()), gather.NewHasher()
	defer h.Release()
	for i := range all {
		all[i] = uint32(i)
	}
	if r.bare = r.past == nil; r.past != nil {
		all = r.reader.others()
	}
	err = r.eachStored(all, func(k int, stored []rows.Item, sound func() []rows.Item) {
		i := int(all[k])
		r.bare, h.Spare = r.bare && len(stored) == 0, rows.AppendEntries(h.Spare[:0], stored)
		h.Spare.DropLeaves()
		switch {
		case !h.Matches(&r.disk.params, r.to, i, h.Spare):
			pages = append(pages, uint32(i))
		case len(sound()) < len(stored):
			pages, r.rotten[uint32(i)] = append(pages, uint32(i)), true
		default:
			r.know(uint32(i), h.Spare)
		}
	})
	return pages, err
}

// know notes that page i is stored, and keeps it in memory for its readers if there is room.
func (r *Rebuild) know(i uint32, e entries) {
	var t state.Totals
	t.Add(e.Totals())
	r.knowCounted(i, e, t)
}

func (r *Rebuild) knowCounted(i uint32, e entries, t state.Totals) {
	r.known[i] = t
	if r.past == nil {
		r.disk.cache(r.to.Shard()).KeepRepaired(r.to, int(i), e)
	}
}

// SetPages checks that records[k] are the records of page pages[k], where pages
// ascend. It deletes the stored records that those pages lack, and returns the
// records that need PutValues.
func (r *Rebuild) SetPages(pages []uint32, records [][]page.Record) (missing []page.Record, err error) {
	s, v := r.disk, r.to
	for k, i := range pages {
		p := page.Page{Lo: v.Dir().Fence(int(i)), Hi: v.Dir().Fence(int(i) + 1), Records: records[k]}
		if slot := v.Dir().Slot(int(i)); !state.WellFormed(&p) || page.Digest(s.params, v.Shard(), slot, &p) != v.Values().Get(slot) {
			return nil, r.mismatch(i)
		}
	}
	missing, deletions, err := r.compare(pages, func(k int) []page.Record { return records[k] })
	if err != nil {
		return nil, err
	}
	return missing, r.put(deletions)
}

// compare returns the records that the disk lacks of the given pages, and the
// deletions of those that it has and they lack.
func (r *Rebuild) compare(pages []uint32, want func(k int) []page.Record) (missing []page.Record, deletions []rows.Change, err error) {
	err = r.eachStored(pages, func(k int, stored []rows.Item, check func() []rows.Item) {
		wanted, sound := want(k), stored
		if r.badValue || r.rotten[pages[k]] || slices.ContainsFunc(stored, r.leftOver) {
			sound = check()
		}
		for _, record := range wanted {
			if i, ok := gather.FindItem(sound, record.Key); !ok || *sound[i].Row.Hash() != record.ValueHash {
				missing = append(missing, record)
				r.replaces(stored, record.Key)
			}
		}
		for _, item := range stored {
			key := item.Row.Key()
			for len(wanted) > 0 && bytes.Compare(wanted[0].Key, key) < 0 {
				wanted = wanted[1:]
			}
			if len(wanted) == 0 || !bytes.Equal(wanted[0].Key, key) {
				deletions = append(deletions, rows.Change{Record: page.Record{Key: bytes.Clone(key)}, Seq: r.to.Seq(), Deleted: true})
				r.replaces(stored, key)
			}
		}
	})
	return missing, deletions, err
}

// replaces notes that the record which stored has of a key, if any, is to become garbage.
func (r *Rebuild) replaces(stored []rows.Item, key []byte) {
	if item, ok := rows.Find(stored, key); ok {
		r.garbageBytes += int64(rows.EntryBytes + len(key) + item.Row.ValueBytes())
	}
}

// leftOver reports whether no edit vouches for a row. It is from a commit or a repair that was cut short.
func (r *Rebuild) leftOver(item rows.Item) bool { return item.Row.Seq() > r.headSeq }

func (r *Rebuild) mismatch(i uint32) error {
	return r.to.Errorf("the records offered for slot %d do not match its digest", r.to.Dir().Slot(int(i)))
}

// PutValues checks and stores values[k] as the value of records[k], which came
// from SetPages.
func (r *Rebuild) PutValues(records []page.Record, values [][]byte) error {
	changes := make([]rows.Change, len(values))
	for k, value := range values {
		if len(value) > wire.MaxValueBytes || sha256.Sum256(value) != records[k].ValueHash {
			return r.to.Errorf("a value offered does not match its hash")
		}
		changes[k] = rows.Change{Record: records[k], Value: value, Seq: r.to.Seq()}
	}
	return r.put(changes)
}

func (r *Rebuild) put(changes []rows.Change) error {
	if r.past != nil {
		return r.putPast(changes)
	}
	s := r.disk
	h := s.historyOf(r.to.Shard())
	current := false
	s.viewHistory(r.to.Shard(), func(h *history) { current = h.rebuilding == r.to })
	if !current {
		return r.to.Errorf("the repair was overtaken: %w", state.ErrNotKept)
	}
	if len(changes) == 0 {
		return nil
	}
	run := rows.Run{Set: h.set, Changes: changes, GarbageBytes: r.garbageBytes, Copied: true}
	r.garbageBytes = 0
	return s.putRun(run)
}

// check returns the version's totals once its rows are known to be right. It reads back
// the pages that were neither found right nor written whole, or all if a compaction has lost a block since.
func (r *Rebuild) check() (found state.Totals, err error) {
	if err := r.put(nil); err != nil {
		return state.Totals{}, err
	}
	s, v, h := r.disk, r.to, gather.NewHasher()
	defer h.Release()
	if s.db.Losses() != r.losses {
		return s.verify(v)
	}
	if found, ok := r.caughtUp(); ok {
		return found, nil
	}
	g := s.source.Gather(v)
	defer g.Release()
	for first, end := 0, 0; first < v.Dir().Len() && err == nil; first = end + 1 {
		for end = first; end < v.Dir().Len(); end++ {
			if _, ok := r.known[uint32(end)]; ok {
				break
			}
		}
		err = g.EachPage(h, first, end, rows.Heads, true, func(i int, e entries, _ []rows.Item) error {
			r.know(uint32(i), e)
			return nil
		})
	}
	for _, t := range r.known {
		found.Add(t.Records, t.Bytes)
	}
	return found, err
}

// Finish checks the version's rows, and durably commits it as one edit.
func (r *Rebuild) Finish(epoch uint64, meta, note []byte) (v *Version, err error) {
	if r.past != nil {
		return r.finishPast(epoch, meta)
	}
	s := r.disk
	found, err := r.check()
	if err != nil {
		return nil, err
	}
	v = r.to.WithTotals(found)
	p := s.newPlan(v, epoch, meta)
	p.record.link, p.record.note = Rebuilt, note
	p.setPages(nil)
	// An edit that is only being mended keeps its place in the history.
	if _, old, err := s.readVersion(v.Shard(), v.Seq()); err == nil {
		p.record.epoch, p.record.link, p.record.previousSeq, p.record.note = old.epoch, old.link, old.previousSeq, old.note
	} else if !errors.Is(err, state.ErrDamaged) && !errors.Is(err, state.ErrNotKept) {
		return nil, err
	} else if head, ok := s.head(v.Shard()); ok && head.seq == v.Seq() {
		p.record.epoch = head.epoch
	}
	if err := s.writeEdits([]*plan{&p}); err != nil {
		return nil, v.Errorf("%w", err)
	}
	s.withHistory(v.Shard(), func(h *history) {
		if h.badValue = h.badValue && !r.badValue; r.skipping && h.unchecked {
			r.noteHashed(h)
		} else {
			h.unchecked, h.mayLack, h.hashed = false, false, nil
		}
	})
	p.history.set.Repaired()
	return v, nil
}
