package verify_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// oneChange returns two worlds that differ in one page of shard 7, and its proof.
func oneChange() (before, after *world, changes proof.Changes) {
	before, after = smallWorld(), smallWorld("salak")
	var digests [2]scheme.Scalar
	var slot uint32
	for i, w := range []*world{before, after} {
		o := w.opened(w.find([]byte("salak")))
		slot, digests[i] = o.Slot, page.Digest(w.params, 7, o.Slot, o.Page)
	}
	move := proof.Move{Slot: slot, By: *new(scheme.Scalar).Sub(&digests[1], &digests[0])}
	return before, after, proof.Changes{Older: before.proveShard(7), Newer: after.proveShard(7), Moves: []proof.Move{move}}
}

func FuzzChanges(f *testing.F) {
	before, after, good := oneChange()
	f.Add(good.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := proof.ParseChanges(data, smallShape); err == nil {
			wantCanonical(t, p.Append(nil), data)
		}
		if got, err := before.verifier.CheckChanges(7, before.root(), after.root(), data); err == nil && !slices.Equal(got, []uint32{good.Moves[0].Slot}) {
			t.Errorf("got the false answer %v", got)
		}
	})
}
