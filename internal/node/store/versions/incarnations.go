package versions

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// This file tells a start which incarnation of each shard is the current one. Their numbers do not, since a start
// that has lost some edits goes on with whichever it finds. Only sealed history is stored, so it is the one that has
// reached the latest batch since the shard was last dropped, and of two such the one that said so last.

// incarnations is what the log of edits says of a shard.
type incarnations struct {
	edits map[rows.SetID][]foundEdit
	// current has reached seq, or else is the incarnation that was dropped last.
	current rows.SetID
	seq     uint64
	dropped bool
}

// A foundEdit takes no more memory than editMemoryBytes, so that a start fits the budget which the store ran with.
type foundEdit struct {
	editRef
	previousSeq uint64
	keys        *wire.KeyRange // shared with its neighbours
}

// add notes an edit of the incarnation that it names.
func (l *incarnations) add(r *storedEdit, ref editRef) {
	edits := l.edits[r.set]
	var keys *wire.KeyRange
	if len(edits) > 0 {
		keys = edits[len(edits)-1].keys
	}
	if keys == nil || !bytes.Equal(keys.Lo, r.lo) || !bytes.Equal(keys.Hi, r.hi) {
		keys = &wire.KeyRange{Lo: slices.Clone(r.lo), Hi: slices.Clone(r.hi)}
	}
	if len(edits) == cap(edits) { // All lists grow at once, so none may double.
		edits = append(make([]foundEdit, 0, len(edits)+len(edits)/8+1), edits...)
	}
	l.edits[r.set] = append(edits, foundEdit{ref, r.previousSeq, keys})
}

func (s *Disk) replayEdits(damaged func(error)) (map[uint32]*incarnations, error) {
	found := map[uint32]*incarnations{}
	return found, s.edits.Replay(func(at seglog.Position, body []byte) {
		var r storedEdit
		if err := codec.Decode(body, &r); err == nil && r.set == shelfSet && len(r.meta) == len(NoteName{}) {
			s.replayRelic(&r)
			s.putOnShelf(NoteName(r.meta), r.ref(at, len(body)))
			return
		} else if err != nil || int(shardOf(r.set)) >= s.params.Shards() {
			return // It is like a lost one.
		}
		l := found[shardOf(r.set)]
		if l == nil {
			l = &incarnations{edits: map[rows.SetID][]foundEdit{}}
			found[shardOf(r.set)] = l
		}
		s.lastIncarnation = max(s.lastIncarnation, incarnationOf(r.set))
		if r.link == dropped || r.seq >= l.seq {
			l.current, l.seq, l.dropped = r.set, r.seq, r.link == dropped
		}
		if r.link != dropped {
			l.add(&r, r.ref(at, len(body)))
		}
	}, damaged)
}

// ended reports whether an incarnation is neither the current one, nor a repair that may have
// begun since. l may be nil.
func (l *incarnations) ended(id rows.SetID) bool {
	if l == nil {
		return false
	} else if id == l.current {
		return l.dropped
	}
	return id < l.current || l.edits[id] != nil
}

// adopt makes the histories from what both logs and the tables hold.
func (s *Disk) adopt(found map[uint32]*incarnations) {
	// A crash may have kept a Drop's tombstone from following the records of its relics.
	s.relics = slices.DeleteFunc(s.relics, func(r relic) bool {
		l := found[shardOf(r.id)]
		return l != nil && l.current == r.id && !l.dropped
	})
	// An incarnation that has rows and no edit is an unfinished repair, and ends only another such.
	sets := slices.SortedFunc(slices.Values(s.db.Sets()), func(a, b *rows.Set) int { return cmp.Compare(a.ID, b.ID) })
	for _, set := range sets {
		for i := range s.relics {
			if r := &s.relics[i]; r.id == set.ID {
				r.set = set
			}
		}
		if s.isRelic(set.ID) {
			continue
		}
		shard := shardOf(set.ID)
		if l := found[shard]; l != nil && !l.dropped && l.current != set.ID {
			set.Drop()
			continue
		}
		if h := s.shards[shard]; h != nil {
			h.set.Drop()
		}
		s.shards[shard] = &history{set: set, unchecked: true, mayLack: true}
	}
	for _, shard := range slices.Sorted(maps.Keys(found)) {
		l := found[shard]
		if s.shards[shard] == nil && !l.dropped {
			s.shards[shard] = &history{set: s.db.NewSet(l.current)}
		}
		if h := s.shards[shard]; h != nil && h.set.ID == l.current {
			s.adoptEdits(h, l.edits[l.current])
		}
		// The rows keep a function that refers to found. It asks only which incarnations had edits.
		for id := range l.edits {
			l.edits[id] = []foundEdit{}
		}
	}
}

// adoptEdits gives h those of its incarnation's edits whose page lists can be made.
func (s *Disk) adoptEdits(h *history, edits []foundEdit) {
	// Cleaning moves edits within the log. Of two with one seq, the later is a copy or a mend, and replaces the other.
	slices.SortStableFunc(edits, func(a, b foundEdit) int { return cmp.Compare(a.seq, b.seq) })
	h.edits = slices.Grow(h.edits, len(edits))
	for _, st := range edits {
		if !st.whole {
			base, ok := h.search(st.previousSeq)
			if !ok || st.previousSeq >= st.seq {
				continue
			}
			for i := base + 1; i < len(h.edits); i++ {
				h.edits[i].bypassed = true
			}
		}
		s.addEdit(h, st.editRef, st.previousSeq, st.keys.Lo, st.keys.Hi)
		// A restart forgets what was pruned, but not what compactions have thrown away.
		h.floor = min(h.set.Floor(), st.seq)
	}
}
