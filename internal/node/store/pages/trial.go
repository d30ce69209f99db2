package pages

import (
	"bytes"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file tries the parts of transactions, which changes no record, and takes them. No page is split or merged while
// they are taken, so each moves only the slots of its own pages. guess.go applies them ahead of the seal.

// withVisits returns the writes, and then a visit for each key that the parts would write, if that is wanted.
func withVisits(writes []wire.Write, parts []wire.Txn, wanted func(key []byte) bool) []wire.Write {
	all := slices.Clip(writes)
	for i := range parts {
		for _, op := range parts[i].Own() {
			if op.Kind != wire.OpCheck && wanted(op.Key) {
				all = append(all, wire.Write{Key: op.Key, Delete: op.Kind == wire.OpDelete})
			}
		}
	}
	return all
}

// A Trial is what the parts of a batch find in the version that its plain writes leave. One job at a time may use it.
type Trial struct {
	// Met says for each part whether the version meets its conditions.
	Met []bool

	memory *Memory
	from   *Version
	held   *Held   // or nil
	found  []found // in key order
	// arranged is nil until Arrange.
	arranged *Version
	guess    guess
}

// A found is the state of a key that some part names.
type found struct {
	rows.Change
	recordBytes, garbageBytes int64
	pageRecords               int32
	page                      int32 // the number of its arranged page among those of the keys, once there is a guess
}

// Try reads the pages that parts name, and tests their conditions.
func (s *Memory) Try(v *Version, parts []wire.Txn) (*Trial, error) { return s.TryHeld(v, parts, nil) }

// TryHeld is Try with some of those pages at hand. The trial keeps them until its Guess.
func (s *Memory) TryHeld(v *Version, parts []wire.Txn, held *Held) (*Trial, error) {
	keys := make([][]byte, 0, len(parts))
	for i := range parts {
		own := parts[i].Own()
		for k := range own {
			keys = append(keys, own[k].Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	t := &Trial{Met: make([]bool, len(parts)), memory: s, from: v, held: held}
	if err := t.read(slices.CompactFunc(keys, bytes.Equal)); err != nil {
		return nil, err
	}
	for i := range parts {
		own := parts[i].Own()
		t.Met[i] = true
		for k := range own {
			t.Met[i] = t.Met[i] && (own[k].Condition == wire.Always || state.Meets(&t.find(own[k].Key).Change, own[k].Condition, &own[k].ValueHash))
		}
	}
	return t, nil
}

// read finds ascending keys.
func (t *Trial) read(keys [][]byte) error {
	v := t.from
	places := make([]int, len(keys))
	for i, key := range keys {
		if lo, hi := v.Range(); !page.Within(key, lo, hi) {
			return v.Errorf("a part has a key outside the shard's range")
		}
		places[i] = v.Dir().FindFrom(places[max(0, i-1)], key)
	}
	b := t.memory.newApplication(v, v.Seq())
	defer b.end()
	b.held = t.held
	t.found = make([]found, 0, len(keys))
	for group := range slices.Chunk(slices.Compact(slices.Clone(places)), b.cache.sizes.Together()) {
		b.dirty = b.dirty[:0]
		for _, place := range group {
			b.dirty = append(b.dirty, newDraft(v, place))
		}
		err := b.fetch(b.dirty, func(_ int, d *draft) {
			at := rows.Cursor{From: d.entries}
			for i := len(t.found); i < len(keys) && places[i] == d.from; i++ {
				f := found{Change: recordAt(&at, keys[i]), pageRecords: d.count}
				if !f.Deleted {
					f.recordBytes, f.garbageBytes = at.From.RecordBytes(), garbageOf(at.From)
				}
				t.found = append(t.found, f)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Keys returns how many keys the parts name.
func (t *Trial) Keys() int { return len(t.found) }

// Key returns the number of a key among those, and whether it is one of them.
func (t *Trial) Key(key []byte) (number int, named bool) {
	return sort.Find(len(t.found), func(i int) int { return bytes.Compare(key, t.found[i].Key) })
}

func (t *Trial) find(key []byte) *found {
	i, _ := t.Key(key)
	return &t.found[i]
}

// Changes reports whether a put or a delete of one of the parts would change its key.
func (t *Trial) Changes(op *wire.Op) bool {
	record := t.find(op.Key)
	if op.Kind == wire.OpDelete {
		return !record.Deleted
	}
	return record.Deleted || record.ValueHash != op.ValueSum()
}

// Arrange splits and merges the pages that parts would write, for their trial alone. Otherwise pages that only
// transactions write would grow for ever. It is given none for a batch of format 4, which has done that itself.
// The first so many parts then get pages of their own.
func (t *Trial) Arrange(parts []wire.Txn, favoured int) error {
	if t.arranged != nil {
		return nil
	}
	v, most := t.from, int32(t.memory.pageRecords)
	deletes := slices.ContainsFunc(parts, func(p wire.Txn) bool {
		return slices.ContainsFunc(p.Own(), func(op wire.Op) bool { return op.Kind == wire.OpDelete })
	})
	visits := withVisits(nil, parts, func(key []byte) bool {
		n := t.find(key).pageRecords
		return deletes || n <= most/4 || n > most // Otherwise the page is known not to be due.
	})
	next, _, err := t.memory.apply(v, v.Seq()+1, visits, manner{held: t.held})
	if err != nil {
		return err
	}
	if next.Dir() != v.Dir() {
		v = state.New(v.Top(), next.Dir(), next.Values(), next.Totals())
	}
	t.arranged, err = t.memory.separate(v, parts[:favoured])
	return err
}

// Take returns the version after the parts that are taken, which come with all that they need. It follows Arrange.
func (t *Trial) Take(parts []wire.Txn, taken wire.Bitmap) (*Version, error) {
	if t.guess.version != nil {
		return t.subtract(parts, taken), nil
	}
	var writes []wire.Write
	for i := range parts {
		if taken.Has(i) {
			writes = appendWrites(writes, parts[i].Own())
		}
	}
	next, _, err := t.memory.apply(t.arranged, t.from.Seq()+1, writes, manner{visitsFrom: len(writes), keepsFences: true})
	if err != nil {
		return nil, err
	}
	return t.after(next.Top().Delta(), next.Values(), next.Totals()), nil
}

func appendWrites(writes []wire.Write, ops []wire.Op) []wire.Write {
	for i := range ops {
		if op := &ops[i]; op.Kind != wire.OpCheck {
			writes = append(writes, wire.Write{Key: op.Key, Value: op.Value, Delete: op.Kind == wire.OpDelete})
		}
	}
	return writes
}
