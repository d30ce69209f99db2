package store

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// Apply returns the version after a batch of writes, and for each write whether
// its condition held. Writes to one key take effect in order. The result depends
// only on v's pages and the writes, and refers to their keys and values until it
// is committed. A version that is never committed needs no clean-up.
func (s *Store) Apply(v *Version, seq uint64, writes []wire.Write) (*Version, []bool, error) {
	if seq <= v.Seq() || seq > rows.MaxSeq {
		return nil, nil, v.errorf("batch %d does not follow it", seq)
	}
	v.dir.touch(len(writes))
	order, err := keyOrder(v, writes)
	if err != nil {
		return nil, nil, err
	}
	b := s.newApplication(v, seq)
	defer b.end()
	b.writes, b.applied, b.changes = writes, make([]bool, len(writes)), make([]rows.Change, 0, len(writes))
	for len(order) > 0 {
		var group pageGroup
		order = group.take(v, writes, order)
		if err := b.editGroup(&group); err != nil {
			return nil, nil, err
		}
	}
	next, err := b.arrange()
	if err != nil {
		return nil, nil, err
	}
	next.totals = b.totals
	next.top = newLayer(v.shard, &delta{seq: seq, below: v.top, changes: b.changes, garbageBytes: b.garbageBytes})
	return next, b.applied, nil
}

// An application is the work of one Apply.
type application struct {
	store *Store
	cache *shardCache
	from  *Version
	seq   uint64
	// Replaced records are kept in the cached pages if seq is after horizon.
	horizon uint64

	writes       []wire.Write
	applied      []bool
	changes      []rows.Change
	garbageBytes int64
	totals

	scratch
}

// scratch is the room that one Apply leaves to the next.
type scratch struct {
	hasher *hasher
	dirty  []draft
	fresh  []cachedPage // given to the hasher, and not filed yet
	pages  []wire.PageInfo
	// read and edited hold a group's pages that are not cached, before and after its writes.
	read, edited entries
}

var applications = spare.List[application]{New: func() *application { return &application{scratch: scratch{hasher: newHasher()}} }}

func (s *Store) newApplication(v *Version, seq uint64) *application {
	b := applications.Get()
	b.store, b.cache, b.from, b.seq, b.totals = s, s.cache.shard(v.shard), v, seq, v.totals
	b.horizon = b.cache.pastHorizon(seq)
	b.cache.applying.Lock()
	return b
}

func (b *application) end() {
	b.cache.applying.Unlock()
	b.store.cache.evict()
	b.hasher.Reset()
	clear(b.dirty[:min(len(b.dirty)+groupPages, cap(b.dirty))])
	clear(b.pages)
	clear(b.fresh)
	*b = application{scratch: scratch{b.hasher, b.dirty[:0], b.fresh[:0], b.pages[:0], b.read, b.edited}}
	applications.Put(b)
}

// A pageGroup is some pages of a version, and the writes to each. They are fetched side by
// side, from memory as from the disk: one after another, the waits took a third of Apply's time.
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

// editGroup applies the writes to a group's pages, and adds those that change to b.dirty.
//
// A page that will probably keep its fences is hashed at once, while it is in the
// processor's cache. One without a cached page is then forgotten, so that a batch needs
// memory for only one group of them.
func (b *application) editGroup(g *pageGroup) error {
	first, v := len(b.dirty), b.from
	for _, i := range g.pages[:g.n] {
		b.dirty = append(b.dirty, newDraft(v, i))
	}
	fetched := b.dirty[first:]
	if err := b.fetch(fetched); err != nil {
		return err
	}
	b.dirty, b.edited = b.dirty[:first], b.edited[:0]
	b.hasher.Reset()
	for k := range fetched {
		d := &fetched[k]
		if !b.edit(d, g.orders[k]) {
			continue
		}
		if d.hashed = int(d.count) <= b.store.pageRecords || v.dir.len() == b.store.params.Slots(); d.hashed {
			b.hasher.Add(d.slot, v.dir.fence(d.from), v.dir.fence(d.to), d.entries)
		} else if !d.present {
			d.entries, d.present = slices.Clone(d.entries), true
		}
		b.dirty = append(b.dirty, *d)
	}
	digests := b.hasher.Digests(&b.store.params, v.shard)
	b.cache.mu.Lock()
	defer b.cache.mu.Unlock()
	b.hasher.GiveLeaves()
	for k, n := first, 0; k < len(b.dirty); k++ {
		if d := &b.dirty[k]; d.hashed {
			if d.digest = digests[n]; d.present {
				b.cache.set(d.slot, &d.cachedPage)
			} else {
				d.entries = nil
				b.cache.remember(d.slot, &d.digest, b.hasher.Sums[n])
			}
			n++
		}
	}
	return nil
}

// fetch gives each draft its entries. Those that get no cached page are valid until the next call.
func (b *application) fetch(drafts []draft) error {
	var room [groupPages]*draft
	missing := room[:0]
	b.cache.mu.Lock()
	for k := range drafts {
		drafts[k].find(b.cache)
	}
	b.cache.mu.Unlock()
	for k := range drafts {
		d := &drafts[k]
		if d.present {
			rows.Touch(d.entries)
		} else if b.store.recall(b.cache, b.hasher, b.from, d.from, entries.DropLeaves) {
			d.cachedPage = newCachedPage(d.digest, b.hasher.spare, b.from.Seq())
		} else {
			missing = append(missing, d)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	g := b.store.newGatherer(b.from)
	defer g.Release()
	return g.explain(b.readPages(&g, missing))
}

// readPages gives drafts their entries from the disk, checked against their slots.
func (b *application) readPages(g *gatherer, drafts []*draft) error {
	s, v, h := b.store, b.from, b.hasher
	s.pageReads.Add(uint64(len(drafts)))
	for _, d := range drafts {
		g.want(d.from, rows.Heads)
	}
	if err := g.Run(); err != nil {
		return err
	}
	b.read = b.read[:0]
	h.Reset()
	for k, d := range drafts {
		// If b.read moves as it grows, the earlier pages stay whole where they were.
		start := len(b.read)
		b.read = g.page(b.read, h, d.from, g.Stretches(k))
		d.entries = slices.Clip(b.read[start:])
		d.count = int32(h.AddBare(v.dir.fence(d.from), v.dir.fence(d.to), d.entries))
	}
	h.Forest.Hash()
	h.GiveLeaves()
	var known [groupPages]bool
	for k, d := range drafts {
		known[k] = b.cache.knows(d.slot, &d.digest, h.Sums[k])
	}
	for k, d := range drafts {
		if !known[k] {
			if err := h.check(&s.params, v, d.from, d.entries); err != nil {
				return err
			}
		}
		if b.cache.admits(d.slot, len(d.entries)) {
			d.cachedPage = newCachedPage(d.digest, d.entries, v.Seq())
		}
	}
	return nil
}

// find gives d the cached page in its slot, if that has d's digest. The caller holds b.mu.
func (d *draft) find(b *shardCache) {
	if p := b.at(d.slot); p != nil && p.digest == d.digest {
		d.cachedPage = *p
	}
}

// loadDraft returns a draft of one more page, with entries of its own.
func (b *application) loadDraft(i int) (draft, error) {
	drafts := []draft{newDraft(b.from, i)}
	err := b.fetch(drafts)
	if d := &drafts[0]; !d.present {
		d.entries, d.present = slices.Clone(d.entries), true
	}
	return drafts[0], err
}

// restore gives a draft that was hashed and forgotten its entries again.
func (b *application) restore(d *draft) error {
	if d.present {
		return nil
	}
	old, err := b.loadDraft(d.from)
	changes := within(b.changes, b.from.dir.fence(d.from), b.from.dir.fence(d.to))
	d.entries, d.present = entries(nil).AddChanged(slices.Clone(old.entries), changes), true
	return err
}

// keyOrder returns the indexes of writes by key, and for one key as given.
func keyOrder(v *Version, writes []wire.Write) ([]int32, error) {
	lo, hi := v.Range()
	// A write's index goes under the first bytes that can differ, so most need only a sort of numbers.
	shared, indexBits := page.Shared(lo, hi), bits.Len(uint(len(writes)))
	numbers := make([]uint64, len(writes))
	for i := range writes {
		w := &writes[i]
		if len(w.Key) == 0 || len(w.Key) > wire.MaxKeyBytes || len(w.Value) > wire.MaxValueBytes || !page.Within(w.Key, lo, hi) {
			return nil, v.errorf("write %d is too long or outside the shard's range", i)
		}
		numbers[i] = rows.PrefixOf(w.Key[shared:])>>indexBits<<indexBits | uint64(i)
	}
	slices.Sort(numbers)
	order, tie := make([]int32, len(writes)), 0
	for i, number := range numbers {
		order[i] = int32(number & (1<<indexBits - 1))
		if i+1 < len(numbers) && numbers[i+1]>>indexBits == number>>indexBits {
			continue
		}
		if i > tie {
			slices.SortFunc(order[tie:i+1], func(a, b int32) int { return cmp.Or(bytes.Compare(writes[a].Key, writes[b].Key), int(a-b)) })
		}
		tie = i + 1
	}
	return order, nil
}

// edit applies to d the writes listed in order, and reports whether d changed.
func (b *application) edit(d *draft, order []int32) bool {
	first, oldRecords := len(b.changes), b.records
	old, firstAt, growthBytes := rows.Cursor{From: d.entries}, 0, 0
	d.appended = d.count > 0
	for len(order) > 0 {
		key, n := b.writes[order[0]].Key, 1
		for n < len(order) && bytes.Equal(b.writes[order[n]].Key, key) {
			n++
		}
		before, found := rows.Change{Record: page.Record{Key: key}, Deleted: true}, old.Seek(key)
		if found {
			before.ValueHash, before.Deleted = *old.From.Row().Hash(), false
		}
		after := b.decide(before, order[:n])
		order = order[n:]
		if after.Deleted == before.Deleted && after.ValueHash == before.ValueHash {
			continue
		}
		if len(b.changes) == first && old.Previous != nil {
			firstAt = len(d.entries) - len(old.Previous) // That entry's leaf may change too.
		}
		after.Replaces = found
		b.changes = append(b.changes, after)
		if found {
			b.retire(d, old.From)
			growthBytes -= old.From.Size()
		} else if len(old.From) > 0 {
			d.appended = false
		}
		if !after.Deleted {
			b.add(1, int64(len(key)+len(after.Value)))
			growthBytes += rows.EntryBytes + len(key)
		}
	}
	if len(b.changes) == first {
		return false
	}
	d.count += int32(b.records - oldRecords)
	d.shrunk, d.asOf = b.records < oldRecords, b.seq
	if !d.present {
		start := len(b.edited)
		b.edited = append(b.edited, d.entries[:firstAt]...).AddChanged(d.entries[firstAt:], b.changes[first:])
		d.entries = slices.Clip(b.edited[start:])
		return true
	}
	b.cache.mu.Lock()
	defer b.cache.mu.Unlock()
	d.edit(firstAt, b.changes[first:], growthBytes, b.seq, &b.hasher.spare)
	b.cache.set(d.slot, &d.cachedPage)
	return true
}

// retire notes that the first of e leaves d.
func (b *application) retire(d *draft, e entries) {
	b.add(-1, -e.RecordBytes())
	b.garbageBytes += int64(e.Size() + e.Row().ValueBytes())
	if d.present && b.seq > b.horizon {
		d.past, d.pastEnd = d.past.push(e, b.seq, b.horizon), b.seq
	}
}

// decide returns a key's state after the writes listed in order.
func (b *application) decide(state rows.Change, order []int32) rows.Change {
	for _, i := range order {
		w := &b.writes[i]
		switch {
		case w.Condition == wire.IfAbsent && !state.Deleted,
			w.Condition == wire.IfValueHash && (state.Deleted || state.ValueHash != w.ValueHash):
			continue
		case w.Delete:
			state = rows.Change{Record: page.Record{Key: w.Key}, Seq: b.seq, Deleted: true}
		default:
			state = rows.Change{Record: page.Record{Key: w.Key, ValueHash: w.ValueSum()}, Value: w.Value, Seq: b.seq}
		}
		b.applied[i] = true
	}
	return state
}
