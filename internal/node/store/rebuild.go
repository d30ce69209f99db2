package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Rebuild brings a shard to a sealed version of which only the page list is
// known, reusing whatever the disk holds of it.
//
// It writes only rows that it has checked against the page list, as of that
// version's seq. They are true history, so a Rebuild can be abandoned or cut
// short by a crash at any point: the versions before it stay as they were, and
// the next Rebuild finds that much less to do.
type Rebuild struct {
	store *Store
	to    *Version
	head  step
	// alone says that no other shard here had any of its keys when it began.
	alone    bool
	salvages uint64 // of the database, before it began
	// whole has the totals of the pages that PutPages has stored, by their indexes.
	whole   map[uint32]totals
	changes []change // room to work in
}

// Describe returns the version with the given pages, after checking that they
// tile [lo, hi). Its records cannot be read before a Rebuild.
func (s *Store) Describe(shard uint32, seq uint64, lo, hi []byte, list []wire.PageInfo) (*Version, error) {
	if err := s.checkList(lo, hi, list); err != nil {
		return nil, fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, err)
	}
	return fromList(shard, seq, hi, list), nil
}

// Rebuild starts to bring a shard to a version from Describe. The caller must
// have checked its Values against the sealed commitment.
func (s *Store) Rebuild(to *Version) (*Rebuild, error) {
	head, _ := s.head(to.shard)
	if head.seq > to.Seq() {
		return nil, to.errorf("batch %d is already committed (R11)", head.seq)
	}
	// A scan misses damage that only the reads of single rows meet, as in a filter.
	if err := s.Salvage(); err != nil {
		return nil, to.errorf("%w", err)
	}
	s.tidying.Lock()
	defer s.tidying.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	lo, hi := to.Range()
	s.historyOf(to.shard).rebuilding = &span{lo, hi, to.Seq(), math.MaxUint64}
	return &Rebuild{store: s, to: to, head: head, alone: s.aloneLocked(to), salvages: s.db.Salvages(), whole: map[uint32]totals{}}, nil
}

// aloneLocked reports whether no other shard has rows in v's range, or is about to.
func (s *Store) aloneLocked(v *Version) bool {
	lo, hi := v.Range()
	for shard, h := range s.shards {
		if b := h.rebuilding; shard != v.shard && (len(h.appendSpans(nil, lo, hi)) > 0 || b != nil && overlap(lo, hi, b.lo, b.hi)) {
			return false
		}
	}
	return true
}

// Differing reads the whole shard from disk, values included, and returns the
// indexes of the pages that are not yet as they should be.
func (r *Rebuild) Differing() (pages []uint32, err error) {
	s, v := r.store, r.to
	lo, hi := v.Range()
	h := newHasher()
	defer h.release()
	err = s.scanSalvaging(lo, hi, v.Seq(), func(sc *scanner) error {
		pages = pages[:0]
		for i := range v.dir.len() {
			e, err := sc.next(v.dir.fence(i + 1))
			if err != nil {
				return err
			}
			if !h.matches(&s.params, v, i, e) {
				pages = append(pages, uint32(i))
			}
		}
		return nil
	})
	return pages, err
}

// scanSalvaging is scan with values checked. If it meets an unreadable file, it
// salvages the database and calls f again.
func (s *Store) scanSalvaging(lo, hi []byte, seq uint64, f func(*scanner) error) error {
	return s.readSalvaging(func() error {
		return s.scan(lo, hi, seq, func(sc *scanner) error {
			sc.checkValues = true
			return f(sc)
		})
	})
}

// SetPages checks that records[k] are the records of page pages[k], where pages
// ascend. It deletes the stored records that those pages lack, and returns the
// records that need PutValues.
func (r *Rebuild) SetPages(pages []uint32, records [][]page.Record) (missing []page.Record, err error) {
	s, v := r.store, r.to
	for k, i := range pages {
		p := page.Page{Lo: v.dir.fence(int(i)), Hi: v.dir.fence(int(i) + 1), Records: records[k]}
		if slot := v.dir.slots[i]; !wellFormed(&p) || page.Digest(s.params, v.shard, slot, &p) != v.values.Get(slot) {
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
func (r *Rebuild) compare(pages []uint32, want func(k int) []page.Record) (missing []page.Record, deletions []change, err error) {
	v := r.to
	lo, hi := v.Range()
	err = r.store.scanSalvaging(lo, hi, v.Seq(), func(sc *scanner) error {
		missing, deletions = missing[:0], deletions[:0]
		for k, i := range pages {
			if k == 0 || pages[k-1]+1 != i {
				sc.it.SeekGE(appendLower(nil, v.dir.fence(int(i))))
			}
			stored, err := sc.next(v.dir.fence(int(i) + 1))
			if err != nil {
				return err
			}
			missing, deletions = compare(stored, want(k), missing, deletions)
		}
		return nil
	})
	return missing, deletions, err
}

// A Pair is a record with its value.
type Pair struct{ Key, Value []byte }

// PutPages checks and stores pairs[k] as the whole of page pages[k], where pages
// ascend. It hashes everything once, and keeps the pages in memory for their readers.
func (r *Rebuild) PutPages(pages []uint32, pairs [][]Pair) error {
	s, v, h := r.store, r.to, newHasher()
	defer h.release()
	changes, sheets := r.changes[:0], make([]sheet, len(pages))
	var p page.Page
	for k, i := range pages {
		p.Lo, p.Hi, p.Records, h.spare = v.dir.fence(int(i)), v.dir.fence(int(i)+1), p.Records[:0], h.spare[:0]
		for _, pair := range pairs[k] {
			p.Records = append(p.Records, page.Record{Key: pair.Key, ValueHash: sha256.Sum256(pair.Value)})
		}
		if !wellFormed(&p) {
			return r.mismatch(i)
		}
		for j := range p.Records {
			record, value := &p.Records[j], pairs[k][j].Value
			h.spare = h.spare.add(record.Key, &record.ValueHash, len(value), stamp(v.Seq()))
			changes = append(changes, change{Record: *record, value: value})
		}
		if !h.matches(&s.params, v, int(i), h.spare) {
			return r.mismatch(i)
		}
		sheets[k] = newSheet(v.values.Get(v.dir.slots[i]), h.spare, v.Seq())
	}
	r.changes = changes
	// The disk may have records of these pages that they lack.
	_, stale, err := r.compare(pages, func(int) []page.Record { return nil })
	if err != nil {
		return err
	}
	stale = slices.DeleteFunc(stale, func(c change) bool {
		kept := from(changes, c.Key)
		return len(kept) > 0 && bytes.Equal(kept[0].Key, c.Key)
	})
	if err := errors.Join(r.put(stale), r.put(changes)); err != nil {
		return err
	}
	b := s.shelf.binder(v.shard)
	for k, i := range pages {
		r.whole[i] = sheets[k].entries.totals()
		b.put(v.dir.slots[i], sheets[k])
	}
	return nil
}

func (r *Rebuild) mismatch(i uint32) error {
	return r.to.errorf("the records offered for slot %d do not match its digest", r.to.dir.slots[i])
}

// wellFormed reports whether p's keys ascend within its fences, as a digest
// assumes.
func wellFormed(p *page.Page) bool {
	for i, r := range p.Records {
		if len(r.Key) == 0 || len(r.Key) > wire.MaxKeyBytes || !page.Within(r.Key, p.Lo, p.Hi) ||
			i > 0 && bytes.Compare(p.Records[i-1].Key, r.Key) >= 0 {
			return false
		}
	}
	return true
}

// compare appends to missing the wanted records that are not stored, and to
// deletions the stored keys that are not wanted.
func compare(stored entries, want, missing []page.Record, deletions []change) ([]page.Record, []change) {
	for ; len(stored) > 0; stored = stored.rest() {
		for len(want) > 0 && bytes.Compare(want[0].Key, stored.key()) < 0 {
			missing, want = append(missing, want[0]), want[1:]
		}
		if len(want) == 0 || !bytes.Equal(want[0].Key, stored.key()) {
			deletions = append(deletions, change{Record: page.Record{Key: bytes.Clone(stored.key())}, deleted: true})
		} else if want[0].ValueHash == *stored.hash() {
			want = want[1:]
		}
	}
	return append(missing, want...), deletions
}

// PutValues checks and stores values[k] as the value of records[k], which came
// from SetPages.
func (r *Rebuild) PutValues(records []page.Record, values [][]byte) error {
	changes := make([]change, len(values))
	for k, value := range values {
		if sha256.Sum256(value) != records[k].ValueHash {
			return r.to.errorf("a value offered does not match its hash")
		}
		changes[k] = change{Record: records[k], value: value}
	}
	return r.put(changes)
}

func (r *Rebuild) put(changes []change) error {
	if len(changes) == 0 {
		return nil
	}
	lo, hi := r.to.Range()
	later := r.store.overtaking(r.to.shard, lo, hi, r.to.Seq())
	return r.store.writeRows([]*delta{{seq: r.to.Seq(), changes: changes}}, later, 0, func(*pebble.Batch) error { return nil })
}

// check returns the version's totals once its rows are known to be right. It reads
// them back, as Load would, unless PutPages wrote them all, nobody else wrote any,
// and no damage has been met since.
func (r *Rebuild) check() (found totals, err error) {
	s := r.store
	if err := s.Salvage(); err != nil {
		return totals{}, r.to.errorf("%w", err)
	}
	s.mu.Lock()
	alone := r.alone && s.aloneLocked(r.to)
	s.mu.Unlock()
	if !alone || s.db.Salvages() != r.salvages || len(r.whole) < r.to.dir.len() {
		return s.verify(r.to)
	}
	for _, t := range r.whole {
		found.add(t)
	}
	return found, nil
}

// Finish checks the version's rows, and commits it as one step. Like Commit, it does not sync.
func (r *Rebuild) Finish(epoch uint64, meta []byte) (*Version, error) {
	s, v := r.store, new(*r.to)
	found, err := r.check()
	if err != nil {
		return nil, err
	}
	v.totals = totals{found.records, found.bytes, r.head.garbageBytes}
	p := plan{to: v, row: storedStep{epoch: epoch, link: rebuilt, totals: v.totals, meta: meta}}
	p.row.lo, p.row.hi = v.Range()
	p.setWhole()

	s.tidying.Lock()
	defer s.tidying.Unlock()
	// A step that is only being mended keeps its place in the history.
	if _, old, err := s.readVersion(v.shard, v.Seq()); err == nil {
		p.row.epoch, p.row.link, p.row.previousSeq, p.row.note = old.epoch, old.link, old.previousSeq, old.note
	} else if s.hasStep(v.shard, v.Seq()) {
		p.row.epoch = r.head.epoch
	}
	if err := s.db.Write(len(p.row.pages), p.put); err != nil {
		return nil, v.errorf("%w", err)
	}
	s.record(&p)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.shards {
		if n := len(h.ranges); n > 0 && overlap(p.row.lo, p.row.hi, h.ranges[n-1].lo, h.ranges[n-1].hi) {
			h.leads = false
		}
	}
	return v, nil
}
