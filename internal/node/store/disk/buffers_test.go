package disk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLoansNeverOverlapAndAllComeBack(t *testing.T) {
	type held struct {
		data []byte
		piece
	}
	b, rng := buffers{sizeBytes: 2 * hugePageBytes}, rand.New(rand.NewPCG(1, 1))
	var all []held
	refused := 0
	for turn := 0; turn < 2000 || len(all) > 0; turn++ {
		if turn < 2000 && rng.IntN(5) < 3 {
			length := 1 + rng.IntN(60_000)
			data, p := b.take(length)
			if data == nil {
				refused++
				continue
			}
			all = append(all, held{append(data[:0], bytes.Repeat([]byte{byte(p.from / blockBytes)}, length)...), p})
		} else if len(all) > 0 {
			i := rng.IntN(len(all))
			if h := all[i]; bytes.Count(h.data, []byte{byte(h.from / blockBytes)}) != len(h.data) {
				t.Fatalf("%v was lent twice", h.piece)
			}
			b.give(all[i].piece)
			all = slices.Delete(all, i, i+1)
		}
	}
	if want := []piece{{0, hugePageBytes}}; !slices.Equal(b.free, want) || refused == 0 {
		t.Errorf("%v is free after %d refusals, want %v after some", b.free, refused, want)
	}
}
