package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

func TestDirectoriesFindKeysOfEveryKind(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	kinds := []func() []byte{
		func() []byte { return binary.BigEndian.AppendUint64(nil, rng.Uint64())[:2+rng.IntN(7)] },
		func() []byte { return binary.BigEndian.AppendUint64(nil, rng.Uint64()>>rng.IntN(4)) },
		func() []byte { return fmt.Appendf(nil, "%d/a-long-name@%d", rng.IntN(9), rng.IntN(1e4)) },
		func() []byte { return append([]byte{byte(rng.IntN(256))}, make([]byte, rng.IntN(12))...) },
	}
	for kind, anyKey := range kinds {
		for _, pages := range []int{1, 2, 50, 3000} {
			fences := [][]byte{nil}
			for range pages - 1 {
				fences = append(fences, anyKey())
			}
			slices.SortFunc(fences, bytes.Compare)
			var d Directory
			for slot, fence := range slices.CompactFunc(fences, bytes.Equal) {
				d.add(uint32(slot), fence)
			}
			d.addFence(nil)
			for range 2000 {
				key := [][]byte{anyKey(), d.Fence(rng.IntN(d.Len()))}[rng.IntN(2)]
				i := d.Find(key)
				if !page.Within(key, d.Fence(i), d.Fence(i+1)) || d.FindFrom(rng.IntN(i+1), key) != i {
					t.Fatalf("kind %d, %d pages: %x is not in page %d, or FindFrom differs", kind, pages, key, i)
				}
			}
		}
	}
}
