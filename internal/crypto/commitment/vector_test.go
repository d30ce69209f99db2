package commitment_test

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
)

// changesIn draws changes, some of which free their slot.
func changesIn(slots int) *rapid.Generator[[]commitment.Change] {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) commitment.Change {
		c := commitment.Change{Slot: rapid.Uint32Range(0, uint32(slots-1)).Draw(t, "slot")}
		if seed := rapid.Byte().Draw(t, "value"); seed%4 != 3 {
			c.Value = digest(newRandom(seed))
		}
		return c
	}), 0, 12)
}

func TestVectorActsLikeACopiedMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		vectors, models := []Vector{{}}, []map[uint32]Scalar{{}}
		for range 6 {
			from := rapid.IntRange(0, len(vectors)-1).Draw(t, "from")
			changes, model := changesIn(700).Draw(t, "changes"), maps.Clone(models[from])
			for _, c := range changes {
				if model[c.Slot] = c.Value; c.Value.IsZero() {
					delete(model, c.Slot)
				}
			}
			vectors, models = append(vectors, vectors[from].With(changes)), append(models, model)
		}
		for i, v := range vectors {
			if got := maps.Collect(v.All()); !maps.Equal(got, models[i]) {
				t.Fatalf("vector %d holds %v, want %v", i, got, models[i])
			}
			for j, w := range vectors {
				var got, want []commitment.Change
				for slot, value := range v.Diff(w) {
					got = append(got, commitment.Change{Slot: slot, Value: value})
				}
				for slot := range uint32(800) {
					if models[i][slot] != models[j][slot] {
						want = append(want, commitment.Change{Slot: slot, Value: w.Get(slot)})
					}
				}
				if !slices.Equal(got, want) || v.Equal(w) != (want == nil) {
					t.Fatalf("from %d to %d: Diff = %v, want %v; Equal = %v", i, j, got, want, v.Equal(w))
				}
			}
		}
	})
}
