package pages

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file applies the parts that are offered, on the guess that all will be taken. It notes how far
// each moves its slots, so those that are dropped can be subtracted without any hashing (T3, T7).

// A Move is how far a part changes the digest in one slot.
type Move struct {
	Slot uint32
	By   scheme.Scalar
}

type guess struct {
	offered []offeredOp
	pages   []guessedPage // those of the keys, in order

	version *Version
	moves   [][]Move // of each part
}

// An offeredOp is a put or a delete. The n'th part on each page goes in the n'th round, so that every round hashes its pages side by side.
type offeredOp struct {
	*wire.Op
	part, round, key int32
}

type guessedPage struct {
	slot        uint32
	parts, last int32 // how many write it, and the newest of those
	added       int   // records, less those that were deleted
}

// Page returns the number of the arranged page that has a key, which is less than Keys, and by how many records the offered parts make it grow.
func (t *Trial) Page(key int) (page, added int) {
	g, dir := &t.guess, t.arranged.Dir()
	if g.pages == nil {
		g.pages, g.offered = make([]guessedPage, 0, len(t.found)), make([]offeredOp, 0, len(t.found))
		for i, place := 0, -1; i < len(t.found); i++ {
			if next := dir.FindFrom(max(0, place), t.found[i].Key); next != place {
				place, g.pages = next, append(g.pages, guessedPage{slot: dir.Slot(next)})
			}
			t.found[i].page = int32(len(g.pages) - 1)
		}
	}
	return int(t.found[key].page), g.pages[t.found[key].page].added
}

// Offer adds a put or a delete of the i'th part to the guess, given the number of its key. No earlier one may have that key.
func (t *Trial) Offer(i int, op *wire.Op, key int) {
	page, _ := t.Page(key)
	p := &t.guess.pages[page]
	if p.parts == 0 || p.last != int32(i) {
		p.parts, p.last = p.parts+1, int32(i)
	}
	if !t.found[key].Deleted {
		p.added--
	}
	if op.Kind == wire.OpPut {
		p.added++
	}
	t.guess.offered = append(t.guess.offered, offeredOp{op, int32(i), p.parts, int32(key)})
}

var roundWrites spare.List[[]wire.Write]

// Guess returns the version in which all the offered parts are taken, and the moves of each part.
func (t *Trial) Guess() (*Version, [][]Move, error) {
	g, v, writes := &t.guess, t.arranged, roundWrites.Get()
	defer roundWrites.Put(writes)
	slices.SortFunc(g.offered, func(a, b offeredOp) int { return cmp.Or(int(a.round-b.round), int(a.key-b.key)) })
	all, moves, room := &state.Delta{Seq: t.from.Seq() + 1, Below: t.from.Top()}, make([][]Move, len(t.Met)), make([]Move, len(t.Met))
	changes, changed := make([]*rows.Change, len(t.found)), 0 // by key
	for round := range chunkBy(g.offered, func(op offeredOp) int32 { return op.round }) {
		*writes = (*writes)[:0]
		for _, op := range round {
			*writes = append(*writes, wire.Write{Key: op.Key, Value: op.Value, Delete: op.Kind == wire.OpDelete})
		}
		next, _, err := t.memory.apply(v, all.Seq, *writes, manner{visitsFrom: len(round), keepsFences: true, guesses: true, held: t.held})
		if clear(*writes); err != nil {
			return nil, nil, err
		}
		for ops := range chunkBy(round, func(op offeredOp) int32 { return t.found[op.key].page }) {
			part, slot := ops[0].part, g.pages[t.found[ops[0].key].page].slot
			if before, by := v.Values().Get(slot), next.Values().Get(slot); by != before {
				if moves[part] == nil {
					moves[part] = room[part : part : part+1] // Most parts have only one.
				}
				moves[part] = append(moves[part], Move{slot, *by.Sub(&by, &before)})
			}
		}
		d := next.Top().Delta()
		for i := range d.Changes {
			for !bytes.Equal(round[0].Key, d.Changes[i].Key) {
				round = round[1:]
			}
			changes[round[0].key] = &d.Changes[i]
		}
		v, changed, all.GarbageBytes = next, changed+len(d.Changes), all.GarbageBytes+d.GarbageBytes
	}
	all.Changes = slices.Grow(all.Changes, changed)
	for _, c := range changes {
		if c != nil {
			all.Changes = append(all.Changes, *c)
		}
	}
	t.held = nil
	*g = guess{version: t.after(all, v.Values(), v.Totals()), moves: moves}
	return g.version, moves, nil
}

// chunkBy yields the runs of ops that agree in something.
func chunkBy(ops []offeredOp, of func(offeredOp) int32) iter.Seq[[]offeredOp] {
	return func(yield func([]offeredOp) bool) {
		for start, end := 0, 1; start < len(ops); start, end = end, end+1 {
			for end < len(ops) && of(ops[end]) == of(ops[start]) {
				end++
			}
			if !yield(ops[start:end]) {
				return
			}
		}
	}
}

// after returns the version that some parts make. If they change no record, the pages stay as
// they were, so that an export from before can still bring the shard back.
func (t *Trial) after(d *state.Delta, values commitment.Vector, totals state.Totals) *Version {
	dir := t.arranged.Dir()
	if len(d.Changes) == 0 {
		dir, values = t.from.Dir(), t.from.Values()
	}
	return state.New(state.NewLayer(t.from.Shard(), d), dir, values, totals)
}

// subtract returns the guess without the parts that are not taken.
func (t *Trial) subtract(parts []wire.Txn, taken wire.Bitmap) *Version {
	guessed := t.guess.version
	left, totals, values := *guessed.Top().Delta(), guessed.Totals(), guessed.Values()
	var moved []commitment.Change
	at, dropped := map[uint32]int{}, map[string]bool{}
	for i, moves := range t.guess.moves {
		if taken.Has(i) || len(moves) == 0 {
			continue
		}
		for _, m := range moves {
			if _, known := at[m.Slot]; !known {
				at[m.Slot], moved = len(moved), append(moved, commitment.Change{Slot: m.Slot, Value: values.Get(m.Slot)})
			}
			moved[at[m.Slot]].Value.Sub(&moved[at[m.Slot]].Value, &m.By)
		}
		for _, w := range appendWrites(nil, parts[i].Own()) {
			dropped[string(w.Key)] = true
		}
	}
	if len(moved) == 0 {
		return guessed
	}
	left.Changes = slices.DeleteFunc(slices.Clone(left.Changes), func(c rows.Change) bool {
		if !dropped[string(c.Key)] {
			return false
		}
		if !c.Deleted {
			totals.Add(-1, -int64(len(c.Key)+len(c.Value)))
		}
		if was := t.find(c.Key); !was.Deleted {
			totals.Add(1, was.recordBytes)
			left.GarbageBytes -= was.garbageBytes
		}
		return true
	})
	next := t.after(&left, values.With(moved), totals)
	t.mendCache(next, dropped)
	return next
}

// mendCache takes the dropped writes out of the cached pages, which the guess has changed. Otherwise those would be read again.
func (t *Trial) mendCache(next *Version, dropped map[string]bool) {
	v, changes := t.arranged, next.Top().Delta().Changes
	places := make([]int, 0, len(dropped))
	for key := range dropped {
		places = append(places, v.PageOf([]byte(key)))
	}
	slices.Sort(places)
	b := t.memory.newApplication(v, next.Seq())
	defer b.end()
	for _, i := range slices.Compact(places) {
		if len(changes) > 0 && t.memory.recall(b.cache, b.checker, v, i, func(entries) {}) {
			b.edited = b.edited[:0].AddChanged(b.checker.Spare, state.ChangesWithin(changes, v.Dir().Fence(i), v.Dir().Fence(i+1)))
			b.cache.put(v.Dir().Slot(i), newCachedPage(next.Values().Get(v.Dir().Slot(i)), b.edited, next.Seq()))
		}
	}
}
