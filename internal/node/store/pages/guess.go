package pages

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// This file applies the parts that are offered, on the guess that all will be taken. It notes how far
// each moves its slots, so those that are dropped can be subtracted without any hashing (T3, T7).

// A Move is how far a part changes the digest in one slot.
type Move struct {
	Slot uint32
	By   scheme.Scalar
}

type guess struct {
	// The n'th part on each page goes in the n'th round, so that every round hashes its pages side by side.
	rounds []round
	pages  map[int]guessedPage // by place in key order

	version *Version
	moves   [][]Move // of each part
}

type round struct {
	writes  []wire.Write
	touches []touch
}

type touch struct {
	part int
	slot uint32
}

type guessedPage struct {
	parts int
	added int // records, less those that were deleted
}

// Page returns the place in key order of the arranged page that holds a key, and by how many records the offered parts make it grow.
func (t *Trial) Page(key []byte) (place, added int) {
	place = t.arranged.PageOf(key)
	return place, t.guess.pages[place].added
}

// Offer adds the i'th part to the guess. It must write no key of an earlier one.
func (t *Trial) Offer(i int, part *wire.Txn) {
	g, own, last := &t.guess, part.Own(), -1
	if g.pages == nil {
		g.pages = make(map[int]guessedPage, len(t.found))
	}
	for k := range own {
		if own[k].Kind == wire.OpCheck {
			continue
		}
		place := t.arranged.PageOf(own[k].Key)
		p := g.pages[place]
		if place != last {
			if p.parts++; p.parts > len(g.rounds) {
				g.rounds = append(g.rounds, round{writes: make([]wire.Write, 0, len(t.found)>>min(2*len(g.rounds), 32))})
			}
			g.rounds[p.parts-1].touches = append(g.rounds[p.parts-1].touches, touch{i, t.arranged.Dir().Slot(place)})
		}
		if !t.find(own[k].Key).Deleted {
			p.added--
		}
		if own[k].Kind == wire.OpPut {
			p.added++
		}
		g.rounds[p.parts-1].writes = appendWrites(g.rounds[p.parts-1].writes, own[k:k+1])
		g.pages[place], last = p, place
	}
}

// Guess returns the version in which all the offered parts are taken, and the moves of each part.
func (t *Trial) Guess() (*Version, [][]Move, error) {
	g, v := &t.guess, t.arranged
	all, moves := &state.Delta{Seq: t.from.Seq() + 1, Below: t.from.Top()}, make([][]Move, len(t.Met))
	for _, r := range g.rounds {
		next, _, err := t.memory.apply(v, all.Seq, r.writes, manner{visitsFrom: len(r.writes), keepsFences: true, guesses: true})
		if err != nil {
			return nil, nil, err
		}
		for _, touched := range r.touches {
			if before, by := v.Values().Get(touched.slot), next.Values().Get(touched.slot); by != before {
				moves[touched.part] = append(moves[touched.part], Move{touched.slot, *by.Sub(&by, &before)})
			}
		}
		d := next.Top().Delta()
		v, all.Changes, all.GarbageBytes = next, append(all.Changes, d.Changes...), all.GarbageBytes+d.GarbageBytes
	}
	if len(g.rounds) > 1 {
		slices.SortFunc(all.Changes, func(a, b rows.Change) int { return bytes.Compare(a.Key, b.Key) })
	}
	*g = guess{version: t.after(all, v.Values(), v.Totals()), moves: moves}
	return g.version, moves, nil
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
