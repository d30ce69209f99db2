package pages

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file applies the parts of transactions. A part is first tried, which changes nothing, and may then
// be taken. In between no page is split or merged, so the trial tells exactly how each slot will move.

// withVisits returns the writes, and then a visit for each key that the parts would write.
func withVisits(writes []wire.Write, parts []wire.Txn) []wire.Write {
	all := slices.Clip(writes)
	for i := range parts {
		for _, op := range parts[i].Own() {
			if op.Kind != wire.OpCheck {
				all = append(all, wire.Write{Key: op.Key, Delete: op.Kind == wire.OpDelete})
			}
		}
	}
	return all
}

// arranged returns v with the pages that parts would write split or merged, or v itself if none is due. Otherwise
// pages that only transactions write would grow for ever. The result is only for trying and taking those parts.
func (s *Memory) arranged(v *Version, parts []wire.Txn) (*Version, error) {
	next, _, err := s.apply(v, v.Seq()+1, withVisits(nil, parts), manner{})
	if err != nil || next.Dir() == v.Dir() {
		return v, err
	}
	return state.New(v.Top(), next.Dir(), next.Values(), next.Totals()), nil
}

// TakeArranged is Take on the arranged pages, if that changes a record. If not, the pages stay as
// they are, so that an export of v can still bring the shard back.
func (s *Memory) TakeArranged(v *Version, seq uint64, parts []wire.Txn, taken wire.Bitmap) (*Version, error) {
	arranged, err := s.arranged(v, parts)
	if err != nil {
		return nil, err
	}
	next, err := s.Take(arranged, seq, parts, taken)
	if err == nil && len(next.Top().Delta().Changes) == 0 {
		next.Repage(v.Dir(), v.Values())
	}
	return next, err
}

// Take returns the version after the writes of the parts that are taken. It tests no condition.
func (s *Memory) Take(v *Version, seq uint64, parts []wire.Txn, taken wire.Bitmap) (*Version, error) {
	var writes []wire.Write
	for i := range parts {
		for _, op := range parts[i].Own() {
			if taken.Has(i) && op.Kind != wire.OpCheck {
				writes = append(writes, wire.Write{Key: op.Key, Value: op.Value, Delete: op.Kind == wire.OpDelete})
			}
		}
	}
	next, _, err := s.apply(v, seq, writes, manner{visitsFrom: len(writes), keepsFences: true})
	return next, err
}

// A Trial has its own copies of the pages that some parts name. Their offers are worked out on
// those, so readers and later batches find the cached pages as the version has them.
type Trial struct {
	// Met says for each part whether the version meets its conditions.
	Met []bool

	memory  *Memory
	version *Version
	pages   map[int]*trialPage // by place in key order
	values  commitment.Vector
}

type trialPage struct {
	entries entries
	added   int // records, less those that were deleted
}

// Try reads the pages that parts name, and tests their conditions.
func (s *Memory) Try(v *Version, parts []wire.Txn) (*Trial, error) {
	t := &Trial{Met: make([]bool, len(parts)), memory: s, version: v, pages: map[int]*trialPage{}, values: v.Values()}
	var places []int
	for i := range parts {
		for _, op := range parts[i].Own() {
			place, err := v.Find(op.Key)
			if err != nil {
				return nil, err
			}
			places = append(places, place)
		}
	}
	slices.Sort(places)
	if err := t.read(slices.Compact(places)); err != nil {
		return nil, err
	}
	for i := range parts {
		t.Met[i] = !slices.ContainsFunc(parts[i].Own(), func(op wire.Op) bool {
			record := recordAt(&rows.Cursor{From: t.pages[v.PageOf(op.Key)].entries}, op.Key)
			return !state.Meets(&record, op.Condition, &op.ValueHash)
		})
	}
	return t, nil
}

// Arranged returns a trial of parts on the pages that TakeArranged will give them, which is t itself if
// those are the same. t must be of all their keys, and have had no writes.
func (t *Trial) Arranged(parts []wire.Txn) (*Trial, error) {
	v, err := t.memory.arranged(t.version, parts)
	if err != nil || v == t.version {
		return t, err
	}
	return t.memory.Try(v, parts)
}

func (t *Trial) read(places []int) error {
	b := t.memory.newApplication(t.version, t.version.Seq())
	defer b.end()
	for group := range slices.Chunk(places, b.cache.sizes.Together()) {
		drafts := make([]draft, len(group))
		for k, place := range group {
			drafts[k] = newDraft(t.version, place)
		}
		err := b.fetch(drafts, func(_ int, d *draft) {
			if t.pages[d.from] = (&trialPage{entries: slices.Clone(d.entries)}); d.present {
				b.cache.offer(d.slot, d.cachedPage) // Take will want it.
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Page returns the place in key order of the page that holds one of the parts' keys, and by how many
// records the trial has made it grow.
func (t *Trial) Page(key []byte) (place, added int) {
	place = t.version.PageOf(key)
	return place, t.pages[place].added
}

// Changes reports whether a put or a delete of one of the parts would change its key, after the writes so far.
func (t *Trial) Changes(op *wire.Op) bool {
	record := recordAt(&rows.Cursor{From: t.pages[t.version.PageOf(op.Key)].entries}, op.Key)
	if op.Kind == wire.OpDelete {
		return !record.Deleted
	}
	return record.Deleted || record.ValueHash != op.ValueSum()
}

// Values returns the digest in each slot, after the writes so far.
func (t *Trial) Values() commitment.Vector { return t.values }

// Write makes the writes of one of the parts.
func (t *Trial) Write(part *wire.Txn) {
	v, h := t.version, gather.NewHasher()
	defer h.Release()
	var changes []rows.Change
	for _, op := range part.Own() {
		if op.Kind != wire.OpCheck {
			record := page.Record{Key: op.Key, ValueHash: op.ValueSum()}
			changes = append(changes, rows.Change{Record: record, Value: op.Value, Deleted: op.Kind == wire.OpDelete})
		}
	}
	var moved []commitment.Change
	for len(changes) > 0 {
		place := v.PageOf(changes[0].Key)
		p, lo, hi := t.pages[place], v.Dir().Fence(place), v.Dir().Fence(place+1)
		own := state.ChangesWithin(changes, lo, hi)
		p.edit(own)
		h.Add(v.Dir().Slot(place), lo, hi, p.entries)
		changes, moved = changes[len(own):], append(moved, commitment.Change{Slot: v.Dir().Slot(place)})
	}
	if len(moved) == 0 {
		return
	}
	for i, digest := range h.Digests(&t.memory.params, v.Shard()) {
		moved[i].Value = digest
	}
	h.GiveLeaves()
	t.values = t.values.With(moved)
}

func (p *trialPage) edit(changes []rows.Change) {
	at, roomBytes := rows.Cursor{From: p.entries}, len(p.entries)
	for i := range changes {
		c := &changes[i]
		if at.Seek(c.Key) {
			p.added--
		}
		if !c.Deleted {
			p.added, roomBytes = p.added+1, roomBytes+rows.EntryBytes+len(c.Key)
		}
	}
	p.entries = make(entries, 0, roomBytes).AddChanged(p.entries, changes)
}
