package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// Apply returns the version after a batch of writes, and for each write whether
// its condition held. Writes to one key take effect in order. The result depends
// only on v's pages and the writes, and refers to their keys and values until it
// is committed. A version that is never committed needs no clean-up.
func (s *Store) Apply(v *Version, seq uint64, writes []wire.Write) (*Version, []bool, error) {
	if seq <= v.Seq() {
		return nil, nil, v.errorf("batch %d does not follow it", seq)
	}
	v.dir.touch(len(writes))
	order, err := keyOrder(v, writes)
	if err != nil {
		return nil, nil, err
	}
	b := s.newBatch(v, seq)
	defer b.end()
	b.writes, b.applied, b.changes = writes, make([]bool, len(writes)), make([]change, 0, len(writes))
	for len(order) > 0 {
		var group pageGroup
		order = group.take(v, writes, order)
		first := len(b.dirty)
		if err := b.fetch(group.pages[:group.n]); err != nil {
			return nil, nil, err
		}
		fetched := b.dirty[first:]
		b.dirty = b.dirty[:first]
		for k := range fetched {
			if b.edit(&fetched[k], group.orders[k]) {
				b.dirty = append(b.dirty, fetched[k])
			}
		}
	}
	next, err := b.arrange(&delta{seq: seq, below: v.top, changes: b.changes})
	if err != nil {
		return nil, nil, err
	}
	next.totals = b.totals
	return next, b.applied, nil
}

// A batch is the work of one Apply.
type batch struct {
	store  *Store
	binder *binder
	from   *Version
	seq    stamp
	// Replaced records are kept if seq is after horizon.
	horizon stamp

	writes  []wire.Write
	applied []bool
	changes []change
	totals

	scratch
}

// scratch is the room that one batch leaves to the next.
type scratch struct {
	hasher *hasher
	dirty  []draft
	fresh  []sheet   // given to the hasher, and not filed yet
	beside []entries // next to a key that comes or goes
}

var batches = sync.Pool{New: func() any { return &batch{scratch: scratch{hasher: newHasher()}} }}

func (s *Store) newBatch(v *Version, seq uint64) *batch {
	b := batches.Get().(*batch)
	b.store, b.binder, b.from, b.seq, b.totals = s, s.shelf.binder(v.shard), v, stamp(seq), v.totals
	b.horizon = b.binder.pastHorizon(seq)
	b.binder.applying.Lock()
	return b
}

func (b *batch) end() {
	b.binder.applying.Unlock()
	b.store.shelf.evict()
	b.hasher.reset()
	clear(b.dirty[:min(len(b.dirty)+groupPages, cap(b.dirty))])
	*b = batch{scratch: scratch{b.hasher, b.dirty[:0], b.fresh, b.beside}}
	batches.Put(b)
}

// groupPages is how many pages are fetched from memory side by side. One after
// another, the waits took a third of Apply's time.
const groupPages = 32

// A pageGroup is some pages of a version, and the writes to each.
type pageGroup struct {
	n      int
	pages  [groupPages]int
	orders [groupPages][]int32
}

// take fills g with the pages of the first writes in order, and returns the rest.
func (g *pageGroup) take(v *Version, writes []wire.Write, order []int32) []int32 {
	for ; g.n < groupPages && len(order) > 0; g.n++ {
		i, n := v.dir.find(writes[order[0]].Key), 1
		for hi := v.dir.fence(i + 1); n < len(order) && page.Below(writes[order[n]].Key, hi); {
			n++
		}
		g.pages[g.n], g.orders[g.n], order = i, order[:n], order[n:]
	}
	return order
}

// fetch appends to b.dirty a draft of each of the pages.
func (b *batch) fetch(pages []int) error {
	first, v := len(b.dirty), b.from
	for _, i := range pages {
		b.dirty = append(b.dirty, newDraft(v, i))
	}
	drafts := b.dirty[first:]
	b.binder.mu.Lock()
	for k := range drafts {
		drafts[k].find(b.binder)
	}
	b.binder.mu.Unlock()
	for k := range drafts {
		if err := b.complete(&drafts[k]); err != nil {
			return err
		}
	}
	for k := range drafts {
		touch(drafts[k].entries)
	}
	return nil
}

// find gives d the sheet in its slot, if that has d's digest. The caller holds b.mu.
func (d *draft) find(b *binder) {
	if p := b.at(d.slot); p != nil && p.digest == d.digest {
		d.sheet = *p
	}
}

// complete gives d a sheet of its own if find gave it none.
func (b *batch) complete(d *draft) error {
	if d.present {
		return nil
	}
	e, err := b.store.entriesOf(b.binder, b.hasher, b.from, d.from, nil, entries.dropLeaves)
	if err == nil {
		d.sheet = newSheet(d.digest, e, b.from.Seq())
	}
	return err
}

// loadDraft returns a draft of one more page.
func (b *batch) loadDraft(i int) (draft, error) {
	d := newDraft(b.from, i)
	b.binder.mu.Lock()
	d.find(b.binder)
	b.binder.mu.Unlock()
	err := b.complete(&d)
	return d, err
}

// keyOrder returns the indexes of writes by key, and for one key as given.
func keyOrder(v *Version, writes []wire.Write) ([]int32, error) {
	lo, hi := v.Range()
	order := make([]int32, len(writes))
	for i := range writes {
		w := &writes[i]
		if len(w.Key) == 0 || len(w.Key) > wire.MaxKeyBytes || len(w.Value) > wire.MaxValueBytes || !page.Within(w.Key, lo, hi) {
			return nil, v.errorf("write %d is too long or outside the shard's range", i)
		}
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int {
		return cmp.Or(bytes.Compare(writes[a].Key, writes[b].Key), int(a-b))
	})
	return order, nil
}

// edit applies to d the writes listed in order, and reports whether d changed.
func (b *batch) edit(d *draft, order []int32) bool {
	first, oldRecords := len(b.changes), b.records
	old, firstAt, growthBytes := cursor{from: d.entries}, 0, 0
	d.appended = d.count > 0
	for len(order) > 0 {
		key, n := b.writes[order[0]].Key, 1
		for n < len(order) && bytes.Equal(b.writes[order[n]].Key, key) {
			n++
		}
		before, found := change{Record: page.Record{Key: key}, deleted: true}, old.seek(key)
		if found {
			before.ValueHash, before.deleted = *old.from.hash(), false
		}
		after := b.decide(before, order[:n])
		order = order[n:]
		if after.deleted == before.deleted && after.ValueHash == before.ValueHash {
			continue
		}
		if len(b.changes) == first {
			firstAt = len(d.entries) - len(old.from)
		}
		b.changes = append(b.changes, after)
		following := old.from
		if found {
			b.retire(d, old.from)
			following, growthBytes = following.rest(), growthBytes-old.from.size()
		} else if len(following) > 0 {
			d.appended = false
		}
		if !after.deleted {
			b.records++
			b.bytes += int64(len(key) + len(after.value))
			growthBytes += entryKeyAt + len(key)
		}
		if !found || after.deleted {
			b.beside = append(b.beside, old.previous, following)
		}
	}
	if len(b.changes) == first {
		return false
	}
	d.count += int32(b.records - oldRecords)
	d.shrunk = b.records < oldRecords
	b.binder.mu.Lock()
	defer b.binder.mu.Unlock()
	for _, e := range b.beside {
		e.dropLeaf()
	}
	clear(b.beside)
	b.beside = b.beside[:0]
	d.edit(firstAt, b.changes[first:], growthBytes, b.seq, &b.hasher.spare)
	b.binder.set(d.slot, &d.sheet)
	return true
}

// retire notes that the first of e leaves d.
func (b *batch) retire(d *draft, e entries) {
	b.records--
	b.bytes -= e.recordBytes()
	b.garbageBytes += e.recordBytes() + rowOverheadBytes
	if b.seq > b.horizon {
		d.past, d.pastEnd = d.past.push(e, b.seq, b.horizon), b.seq
	}
}

// decide returns a key's state after the writes listed in order.
func (b *batch) decide(state change, order []int32) change {
	for _, i := range order {
		w := &b.writes[i]
		switch {
		case w.Condition == wire.IfAbsent && !state.deleted,
			w.Condition == wire.IfValueHash && (state.deleted || state.ValueHash != w.ValueHash):
			continue
		case w.Delete:
			state = change{Record: page.Record{Key: w.Key}, deleted: true}
		default:
			state = change{Record: page.Record{Key: w.Key, ValueHash: sha256.Sum256(w.Value)}, value: w.Value}
		}
		b.applied[i] = true
	}
	return state
}

// errorf returns an error that names v.
func (v *Version) errorf(format string, args ...any) error {
	return fmt.Errorf("store: shard %d at batch %d: %w", v.shard, v.Seq(), fmt.Errorf(format, args...))
}
