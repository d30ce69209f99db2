package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/page"
	"github.com/shardroot/shardroot/internal/scheme"
	"github.com/shardroot/shardroot/internal/wire"
)

// Apply returns the version after a batch of writes, and for each write whether
// its condition held. Writes to one key take effect in order. The result depends
// only on v's pages and the writes, and refers to their keys and values until it
// is committed. A version that is never committed needs no clean-up.
func (s *Store) Apply(v *Version, seq uint64, writes []wire.Write) (*Version, []bool, error) {
	if seq <= v.Seq() {
		return nil, nil, v.errorf("batch %d does not follow it", seq)
	}
	order, err := keyOrder(v, writes)
	if err != nil {
		return nil, nil, err
	}
	b := batch{
		writes: writes, applied: make([]bool, len(writes)),
		changes: make([]change, 0, len(writes)), totals: v.totals,
	}
	dirty := make([]draft, 0, min(len(writes), v.dir.len()))
	for len(order) > 0 {
		var group pageGroup
		order = group.take(v, writes, order)
		if err := s.fetch(v, &group); err != nil {
			return nil, nil, err
		}
		for k, i := range group.pages[:group.n] {
			if d := newDraft(v, i, group.entries[k]); b.edit(&d, group.orders[k]) {
				dirty = append(dirty, d)
			}
		}
	}
	next, err := s.arrange(v, dirty, b.records, &delta{seq: seq, below: v.top, changes: b.changes, retiredValues: b.retiredValues})
	if err != nil {
		return nil, nil, err
	}
	next.totals = b.totals
	return next, b.applied, nil
}

// groupPages is how many pages are fetched from memory side by side. One after
// another, the waits took a third of Apply's time.
const groupPages = 32

// A pageGroup is some pages of a version, and the writes to each.
type pageGroup struct {
	n       int
	pages   [groupPages]int
	orders  [groupPages][]int32
	entries [groupPages]entries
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

func (s *Store) fetch(v *Version, g *pageGroup) (err error) {
	var digests [groupPages]scheme.Scalar
	for k, i := range g.pages[:g.n] {
		digests[k] = v.values.Get(v.dir.slots[i])
	}
	s.pages.Warm(digests[:g.n])
	for k, i := range g.pages[:g.n] {
		if g.entries[k], err = s.entriesOf(v, i); err != nil {
			return err
		}
	}
	warm(g.entries[:g.n])
	return nil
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

// A batch is the work of one Apply on records.
type batch struct {
	writes        []wire.Write
	applied       []bool
	changes       []change
	retiredValues []valueKey
	totals
}

// edit applies to d the writes listed in order, and reports whether d changed.
func (b *batch) edit(d *draft, order []int32) bool {
	first, oldRecords, old := len(b.changes), b.records, d.entries
	d.appended = len(old) > 0
	for len(order) > 0 {
		key, n := b.writes[order[0]].Key, 1
		for n < len(order) && bytes.Equal(b.writes[order[n]].Key, key) {
			n++
		}
		before := change{Record: page.Record{Key: key}, deleted: true}
		var found bool
		if old, found = old.seek(key); found {
			before.ValueHash, before.deleted = *old.hash(), false
		}
		after := b.decide(before, order[:n])
		order = order[n:]
		if after.deleted == before.deleted && after.ValueHash == before.ValueHash {
			continue
		}
		after.overwrites = found && !after.deleted
		b.changes = append(b.changes, after)
		if found {
			b.retiredValues = append(b.retiredValues, valueKeyOf(&before.ValueHash))
			b.records--
			b.bytes -= old.recordBytes()
			b.garbageBytes += old.recordBytes() + rowOverheadBytes
		} else if len(old) > 0 {
			d.appended = false
		}
		if !after.deleted {
			b.records++
			b.bytes += int64(len(key) + len(after.value))
		}
	}
	if len(b.changes) == first {
		return false
	}
	d.entries = d.entries.with(b.changes[first:])
	d.count += int(b.records - oldRecords)
	d.shrunk = b.records < oldRecords
	return true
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
