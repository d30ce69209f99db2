package pages

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// Apply returns the version after a batch of writes, and for each write whether
// its condition held. Writes to one key take effect in order. The result depends
// only on v's pages and the writes, and refers to their keys and values until it
// is committed. A version that is never committed needs no clean-up.
func (s *Memory) Apply(v *Version, seq uint64, writes []wire.Write) (*Version, []bool, error) {
	return s.apply(v, seq, writes, manner{visitsFrom: len(writes)})
}

// Aids are what a replica is given to apply a batch with, and what it makes for the others.
type Aids struct {
	// Given is another replica's Multiproof, or nil. One that does not fit is not used, and sets Refused.
	Given   []byte
	Refused bool
	// Multiproof and StateDiff are made if they are wanted.
	WantsMultiproof, WantsStateDiff bool
	Multiproof, StateDiff           []byte
}

// ApplyWith is Apply with aids, and for a batch of format 4 with its parts. It splits and merges the
// pages that those would write, which later formats leave to [Trial.Arrange].
func (s *Memory) ApplyWith(aids *Aids, v *Version, seq uint64, writes []wire.Write, parts []wire.Txn) (*Version, []bool, error) {
	how, all := manner{visitsFrom: len(writes), aids: aids, makesMultiproof: aids.WantsMultiproof}, withVisits(writes, parts, func([]byte) bool { return true })
	if !how.makesMultiproof {
		how.given.rest = aids.Given
	}
	next, applied, err := s.apply(v, seq, all, how)
	if aids.Refused = errors.Is(err, errBadMultiproof); aids.Refused {
		how.given.rest = nil
		return s.apply(v, seq, all, how)
	}
	return next, applied, err
}

// A manner is what transactions and aids change about an Apply.
type manner struct {
	aids            *Aids // or nil
	given           fieldReader
	makesMultiproof bool
	// The writes from visitsFrom on are visits. One changes no record, but has its page split or merged if that is due.
	visitsFrom int
	// keepsFences says that no page is split or merged, so that a write moves its own page's slot and no other.
	keepsFences bool
	// guesses says that the version may have other writes of the same batch already, and that the batch may come to nothing.
	guesses bool
	held    *Held // or nil
}

func (s *Memory) apply(v *Version, seq uint64, writes []wire.Write, how manner) (*Version, []bool, error) {
	if seq < v.Seq() || seq == v.Seq() && !how.guesses || seq > rows.MaxSeq {
		return nil, nil, v.Errorf("batch %d does not follow it", seq)
	}
	v.Dir().Touch(len(writes))
	wire.PrefetchWrites(writes)
	order, err := keyOrder(v, writes)
	if err != nil {
		return nil, nil, err
	}
	b := s.newApplication(v, seq)
	defer b.end()
	if b.manner, b.writes = how, writes; how.makesMultiproof {
		b.prover.pagesLeft = pagesBetween(v, writes, order)
	}
	if how.guesses || len(writes) > 1 && writes[1].Condition == wire.IfChanged { // The records that it replaces may be wanted back.
		b.horizon = min(b.horizon, seq-min(seq, recentBatches))
	}
	if b.cache.sizes.LargestBytes() > 0 {
		for i := range writes {
			b.growthBytes += rows.EntryBytes + len(writes[i].Key)
		}
	}
	b.applied, b.changes = make([]bool, how.visitsFrom), make([]rows.Change, 0, how.visitsFrom)
	for len(order) > 0 {
		var group pageGroup
		order = group.take(v, writes, order, b.cache.sizes.Together())
		if err := b.editGroup(&group); err != nil {
			return nil, nil, err
		}
	}
	dir, err := b.arrange()
	if err != nil {
		return nil, nil, err
	}
	if how.makesMultiproof {
		how.aids.Multiproof, b.prover.out = b.prover.out, nil
	}
	if how.aids != nil && how.aids.WantsStateDiff {
		how.aids.StateDiff = b.encodeStateDiff()
	}
	assert.That(len(b.deciders) == len(b.changes), "each change has the write that decided it")
	top := state.NewLayer(v.Shard(), &state.Delta{Seq: seq, Below: v.Top(), Changes: b.changes, GarbageBytes: b.garbageBytes})
	return state.New(top, dir, state.WithPages(v.Values(), b.pages), b.Totals), b.applied, nil
}

// pagesBetween bounds how many pages some writes name, given their order.
func pagesBetween(v *Version, writes []wire.Write, order []int32) int {
	if len(order) == 0 {
		return 0
	}
	return min(len(order), 1+v.Dir().Find(writes[order[len(order)-1]].Key)-v.Dir().Find(writes[order[0]].Key))
}

// An application is the work of one Apply.
type application struct {
	memory *Memory
	cache  *ShardCache
	from   *Version
	seq    uint64
	// Replaced records are kept in the cached pages if seq is after horizon.
	horizon uint64

	manner
	writes       []wire.Write
	applied      []bool
	changes      []rows.Change
	garbageBytes int64
	growthBytes  int // the most that the writes add to a large page
	state.Totals
	// These are for the state diff. rearranged has the drafts if the directory has changed.
	replacedBytes int64
	rearranged    []draft

	scratch
}

// scratch is the room that one Apply leaves to the next.
type scratch struct {
	// hasher gets the new pages, and checker one old page at a time.
	hasher, checker *gather.Hasher
	dirty           []draft
	fresh           []cachedPage // given to the hasher, and not filed yet
	pages           []wire.PageInfo
	// read and edited hold a page that is not cached, before and after its writes.
	read, edited entries
	ahead        prefetch.Trickle // of the group's cached pages

	prover       prover
	sparse       *page.Sparse // gets the pages of the given multiproof
	proven       []uint32     // their slots
	patched      []patchedCells
	givenPatches []page.Patch
	deciders     []uint32 // as in state diff.changes
}

var applications = spare.List[application]{New: func() *application {
	b := &application{scratch: scratch{hasher: gather.NewHasher(), checker: gather.NewHasher(), sparse: new(page.Sparse)}}
	b.hasher.Forest.Meanwhile = &b.ahead
	return b
}}

func (s *Memory) newApplication(v *Version, seq uint64) *application {
	b := applications.Get()
	b.memory, b.cache, b.from, b.seq, b.Totals = s, s.cache.shard(v.Shard()), v, seq, v.Totals()
	b.horizon = b.cache.pastHorizon(seq)
	b.cache.beginApplying()
	return b
}

func (b *application) end() {
	b.cache.endApplying()
	b.memory.cache.evict()
	b.hasher.Reset()
	b.checker.Reset()
	b.sparse.Reset()
	b.ahead.Reset()
	b.read, b.edited, b.checker.Spare = gather.Rest(b.read), gather.Rest(b.edited), gather.Rest(b.checker.Spare)
	clear(b.dirty[:min(len(b.dirty)+gather.GroupPages, cap(b.dirty))])
	clear(b.pages)
	clear(b.fresh)
	clear(b.patched[:cap(b.patched)])
	x := &b.prover
	x.out, x.noted, x.patches, x.encoded = nil, x.noted[:0], x.patches[:0], x.encoded[:0]
	b.dirty, b.fresh, b.pages = b.dirty[:0], b.fresh[:0], b.pages[:0]
	b.deciders, b.proven = b.deciders[:0], b.proven[:0]
	*b = application{scratch: b.scratch}
	applications.Put(b)
}

// A pageGroup is some pages of a version, and the writes to each. They are fetched side by
// side, from memory as from the disk: one after another, the waits took a third of Apply's time.
type pageGroup struct {
	n      int
	pages  [gather.GroupPages]int
	orders [gather.GroupPages][]int32
}

// take fills g with at most so many pages of the first writes in order, and returns the rest.
func (g *pageGroup) take(v *Version, writes []wire.Write, order []int32, pages int) []int32 {
	for i := 0; g.n < pages && len(order) > 0; g.n++ {
		n := 1
		i = v.Dir().FindFrom(i, writes[order[0]].Key)
		for hi := v.Dir().Fence(i + 1); n < len(order) && page.Below(writes[order[n]].Key, hi); {
			n++
		}
		g.pages[g.n], g.orders[g.n], order = i, order[:n], order[n:]
	}
	return order
}

// editGroup applies the writes to a group's pages, and adds those that change to b.dirty.
//
// A page that will probably keep its fences is hashed at once, while it is in the
// processor's cache. One without a cached page is then forgotten, and the next takes its memory.
func (b *application) editGroup(g *pageGroup) error {
	start, first, v := len(b.dirty), len(b.dirty), b.from
	b.cache.mu.Lock()
	for _, i := range g.pages[:g.n] {
		v.Values().Prefetch(v.Dir().Slot(i))
		if slot := v.Dir().Slot(i); int(slot) < len(b.cache.pages) {
			prefetch.Value(b.cache.pages[slot])
		}
	}
	b.cache.mu.Unlock()
	for _, i := range g.pages[:g.n] {
		b.dirty = append(b.dirty, newDraft(v, i))
		b.dirty[len(b.dirty)-1].multiproof = b.given.page()
	}
	fetched := b.dirty[first:]
	b.dirty = b.dirty[:first]
	var refusal error
	if b.given.failed {
		return errBadMultiproof
	}
	err := b.fetch(fetched, func(k int, d *draft) {
		changed := false
		switch {
		case refusal != nil:
		case d.present || d.multiproof == nil:
			d.multiproof, changed = nil, b.editWhole(d, g.orders[k])
		default:
			d.tree, b.proven = len(b.proven), append(b.proven, d.slot)
			changed, refusal = b.editProven(d, g.orders[k])
		}
		if changed && len(b.dirty) == start+k {
			b.dirty = b.dirty[:start+k+1] // It is in its place already.
		} else if changed {
			b.dirty = append(b.dirty, *d)
		}
		// So many pages fill the lanes at every level, and still lie in the nearest cache.
		left := g.n - 1 - k
		if refusal == nil && (left == 0 || len(b.hasher.Sums)+2*len(b.proven) >= page.Lanes && left >= page.Lanes/2) {
			first, refusal = len(b.dirty), b.hash(b.dirty[first:])
		}
	})
	return cmp.Or(err, refusal)
}

// hash checks the multiproofs that have been used since the last call, and gives the drafts since then their digests.
func (b *application) hash(drafts []draft) error {
	v := b.from
	oldAndNew := b.sparse.Digests(&b.memory.params, v.Shard())
	for n, slot := range b.proven {
		if oldAndNew[2*n] != v.Values().Get(slot) {
			return errBadMultiproof
		}
	}
	digests := b.hasher.Digests(&b.memory.params, v.Shard())
	b.prover.endGroup(b.hasher.Forest)
	b.cache.mu.Lock()
	defer b.cache.mu.Unlock()
	b.hasher.GiveLeaves()
	b.hasher.Forest.SaveCrowns()
	for k := range drafts {
		switch d := &drafts[k]; {
		case d.multiproof != nil:
			d.digest, d.multiproof = oldAndNew[2*d.tree+1], nil
		case d.hashed && d.present:
			d.digest = digests[d.tree]
			if b.cache.set(d.slot, &d.cachedPage); !b.memory.cache.ample.Load() { // It may soon be pushed out.
				b.cache.remember(d.slot, &d.digest, b.hasher.Sums[d.tree])
			}
		case d.hashed:
			d.digest, d.entries = digests[d.tree], nil
			b.cache.remember(d.slot, &d.digest, b.hasher.Sums[d.tree])
		}
	}
	b.hasher.Reset()
	b.sparse.Reset()
	b.proven = b.proven[:0]
	return nil
}

// editWhole is edit for a page that this replica has itself. It gives the new page to the hasher, unless it may be split.
func (b *application) editWhole(d *draft, order []int32) (changed bool) {
	before, first := d.digest, len(b.changes)
	patched := b.makesMultiproof && b.notePatches(d, order)
	changed = b.edit(d, order)
	b.ahead.Step()
	d.hashed, d.tree = b.keepsItsFences(d), len(b.hasher.Sums)
	if patched = patched && d.hashed && d.count > 0 && len(d.entries) < gather.LargeBytes; b.makesMultiproof {
		b.endPatches(patched, b.changes[first:])
	}
	if !changed && !patched {
		return false
	}
	if !d.hashed {
		if !d.present {
			d.entries, d.present = slices.Clone(d.entries), true
		}
		return true
	}
	b.cache.sizes.Note(d.slot, len(d.entries))
	b.hasher.Add(d.slot, b.from.Dir().Fence(d.from), b.from.Dir().Fence(d.to), d.entries)
	if changed && d.crown != nil {
		if patched && !b.changesEveryPatch(order, b.changes[first:]) {
			before = scheme.Scalar{} // The old crown would leave the subtrees beside that patch unmade.
		}
		b.hasher.Forest.Crown(d.crown, &before)
	}
	return changed
}

// changesEveryPatch reports whether the changes have all the cells hashed again that the writes need in a multiproof.
func (b *application) changesEveryPatch(order []int32, changes []rows.Change) bool {
	return len(changes) == len(order) || !slices.ContainsFunc(order, func(i int32) bool {
		w, c := &b.writes[i], state.ChangesFrom(changes, b.writes[i].Key)
		return len(c) == 0 || !bytes.Equal(c[0].Key, w.Key) || w.Delete && !c[0].Deleted
	})
}

// keepsItsFences reports whether an edited page is probably not going to be split.
func (b *application) keepsItsFences(d *draft) bool {
	return b.keepsFences || int(d.count) <= b.memory.pageRecords || b.from.Dir().Len() == b.memory.params.Slots()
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
			return nil, v.Errorf("write %d is too long or outside the shard's range", i)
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

// edit applies to d the writes listed in order, and reports whether d changed or may have to.
func (b *application) edit(d *draft, order []int32) bool {
	first, oldRecords := len(b.changes), b.Records
	old, firstAt := rows.Cursor{From: d.entries}, 0
	d.appended = d.count > 0
	visited := false
	for len(order) > 0 {
		key, n := b.writes[order[0]].Key, 1
		for n < len(order) && bytes.Equal(b.writes[order[n]].Key, key) {
			n++
		}
		before := recordAt(&old, key)
		found, after := !before.Deleted, b.decide(before, order[:n])
		if last := int(order[n-1]); last >= b.visitsFrom {
			visited, d.appended = true, d.appended && len(old.From) == 0
			if b.writes[last].Delete && !after.Deleted {
				d.leaving++
			}
		}
		own := order[:n]
		if order = order[n:]; after.Deleted == before.Deleted && after.ValueHash == before.ValueHash {
			continue
		}
		if len(b.changes) == first && old.Previous != nil {
			firstAt = len(d.entries) - len(old.Previous) // That entry's leaf may change too.
		}
		after.Replaces = found
		for int(own[n-1]) >= b.visitsFrom || !b.applied[own[n-1]] {
			n--
		}
		b.changes, b.deciders = append(b.changes, after), append(b.deciders, 2*uint32(own[n-1]))
		if found {
			b.deciders[len(b.deciders)-1]++
			b.retire(d, old.From)
		} else if len(old.From) > 0 {
			d.appended = false
		}
		if !after.Deleted {
			b.Add(1, int64(len(key)+len(after.Value)))
		}
	}
	if len(b.changes) == first {
		d.shrunk = visited
		return visited && (int(d.count) > b.memory.pageRecords || b.memory.sparse(d))
	}
	b.ahead.Step()
	d.count += int32(b.Records - oldRecords)
	d.shrunk, d.asOf = visited || b.Records < oldRecords, b.seq
	if !d.present && d.multiproof == nil && len(d.entries) >= gather.LargeBytes { // It is not worth a second copy.
		b.read = d.entries.Change(firstAt, b.changes[first:])
		d.entries = b.read
		return true
	} else if !d.present {
		b.edited = append(b.edited[:0], d.entries[:firstAt]...).AddChanged(d.entries[firstAt:], b.changes[first:])
		d.entries = b.edited
		return true
	}
	b.cache.mu.Lock()
	defer b.cache.mu.Unlock()
	b.cache.edit(d.slot, &d.cachedPage, firstAt, b.changes[first:], b.seq)
	return true
}

// retire notes that the first of e leaves d.
func (b *application) retire(d *draft, e entries) {
	b.Add(-1, -e.RecordBytes())
	b.replacedBytes += e.RecordBytes()
	b.garbageBytes += garbageOf(e)
	if d.leftBy = b.seq; d.present && b.seq > b.horizon {
		d.past, d.pastEnd = d.past.push(e, b.seq, b.horizon), b.seq
	}
}

// garbageOf returns what the first of e leaves on the disk when it is replaced.
func garbageOf(e entries) int64 { return int64(e.Size() + e.Row().ValueBytes()) }

// recordAt moves a cursor on to a key, and returns the key's state.
func recordAt(c *rows.Cursor, key []byte) rows.Change {
	record := rows.Change{Record: page.Record{Key: key}, Deleted: !c.Seek(key)}
	if !record.Deleted {
		record.ValueHash = *c.From.Row().Hash()
	}
	return record
}

// decide returns a key's state after the writes listed in order.
func (b *application) decide(record rows.Change, order []int32) rows.Change {
	for _, i := range order {
		if int(i) < b.visitsFrom && b.meets(&record, i) {
			record, b.applied[i] = changeOf(&b.writes[i], b.seq), true
		}
	}
	return record
}

// meets reports whether the condition of write i holds. No key lies between a key and its newest version.
func (b *application) meets(record *rows.Change, i int32) bool {
	w := &b.writes[i]
	if w.Condition == wire.IfChanged {
		return len(b.deciders) > 0 && b.deciders[len(b.deciders)-1]/2 == uint32(i-1)
	}
	return state.Meets(record, w.Condition, &w.ValueHash)
}

// changeOf returns the state in which a write leaves its key.
func changeOf(w *wire.Write, seq uint64) rows.Change {
	if w.Delete {
		return rows.Change{Record: page.Record{Key: w.Key}, Seq: seq, Deleted: true}
	}
	return rows.Change{Record: page.Record{Key: w.Key, ValueHash: w.ValueSum()}, Value: w.Value, Seq: seq}
}
