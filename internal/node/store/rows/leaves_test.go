package rows

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// withLeaves gives a page its missing leaves, and counts them.
func withLeaves(e Entries) (hashed int) {
	h := NewHasher()
	h.AddBare(nil, nil, e)
	h.Forest.Hash()
	h.GiveLeaves()
	return len(h.bare)
}

func TestOnlyTheLeavesWhoseFencesStayAreKept(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	someChanges := func(count int, seq uint64) (changes []Change) {
		for range count {
			c := Change{Seq: seq, Deleted: seq > 1 && rng.IntN(4) == 0}
			for c.ValueHash[0] = byte(seq); len(c.Key) == 0 || rng.IntN(4) > 0; {
				c.Key = append(c.Key, byte(rng.IntN(3)))
			}
			changes = append(changes, c)
		}
		slices.SortFunc(changes, func(a, b Change) int { return bytes.Compare(a.Key, b.Key) })
		return slices.CompactFunc(changes, func(a, b Change) bool { return bytes.Equal(a.Key, b.Key) })
	}
	for round := range 3000 {
		head, changes := Entries{}.AddChanged(nil, someChanges(1+rng.IntN(30), 1)), someChanges(1+rng.IntN(1+round%8), 2)
		withLeaves(head)
		edited := Entries{}.AddChanged(slices.Clone(head), changes)
		room := append(make(Entries, 0, len(head)+rng.IntN(2000)), head...)
		if !bytes.Equal(room.Change(0, changes), edited) {
			t.Fatalf("round %d: the page differs when it is changed in its own memory", round)
		}
		var items []Item
		for e, old := edited, (Cursor{From: head}); len(e) > 0; e = e.Rest() {
			item := itemOf(e.Row(), 0, -1, 0)
			if old.Seek(e.Key()) && e.Row().Seq() == 1 {
				item = itemOf(old.From.Row(), 0, 0, 0)
				item.fromHead, item.atLo, item.atHi = true, len(old.From) == len(head), len(old.From.Rest()) == 0
			}
			items = append(items, item)
		}
		merged, want := AppendEntries(nil, items), slices.Clone(edited)
		want.DropLeaves()
		withLeaves(want)
		for way, got := range []Entries{edited, merged} {
			if hashed := withLeaves(got); !bytes.Equal(got, want) {
				t.Fatalf("round %d, way %d: a wrong leaf was kept", round, way)
			} else if len(changes) == 1 && hashed > 2 {
				t.Fatalf("round %d, way %d: one change had %d cells hashed, want at most 2", round, way, hashed)
			}
		}
	}
}
