package arena

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

func TestBlocksKeepTheirBytesAndTheirMemoryFollowsThem(t *testing.T) {
	for _, sizeBytes := range []int{32 << 20, hugeBytes} {
		grown := 0
		a, rng := New(int64(sizeBytes), func() { grown++ }), rand.New(rand.NewPCG(1, 2))
		var blocks [][]byte
		fill := func(length int) []byte {
			b := a.Take(length)
			if !a.Holds(b) || cap(b) < length {
				t.Fatalf("got room for %d bytes, want %d in the arena", cap(b), length)
			}
			return append(b, bytes.Repeat([]byte{byte(length) | 1}, length)...)
		}
		compact := func(phase string) {
			for round := 0; round < 3 && a.Plan(); round++ {
				for i, b := range blocks {
					if a.Leaving(b) {
						blocks[i] = append(a.Take(len(b)), b...)
						a.Free(b)
					}
				}
				a.Trim()
			}
			a.Trim()
			usedBytes := 0
			for _, b := range blocks {
				if usedBytes += cap(b); bytes.Count(b, []byte{byte(len(b)) | 1}) != len(b) {
					t.Fatalf("%s: a block of %d bytes has changed", phase, len(b))
				}
			}
			most := usedBytes + usedBytes/16 + len(a.classes)*a.slabBytes + a.unitBytes
			if got := int(a.HeldBytes()); got < usedBytes || got > most || grown == 0 {
				t.Fatalf("%s: it holds %d bytes for %d, want at most %d", phase, got, usedBytes, most)
			}
		}
		for range sizeBytes / 4000 {
			blocks = append(blocks, fill(1+rng.IntN(2000)))
		}
		compact("filled")
		for range 4 {
			for _, i := range rng.Perm(len(blocks))[:len(blocks)*9/10] {
				old := blocks[i]
				blocks[i] = fill(len(old) + rng.IntN(400))
				a.Free(old)
			}
			compact("grown")
		}
		blocks = slices.DeleteFunc(blocks, func(b []byte) bool {
			goes := rng.IntN(10) > 0
			if goes {
				a.Free(b)
			}
			return goes
		})
		compact("thinned")
		runtime.KeepAlive(a)
	}
}

func TestWhatDoesNotFitIsRefused(t *testing.T) {
	a := New(leastBytes, func() {})
	if a.Take(minSlabBytes) != nil {
		t.Error("it gave a block as long as a slab")
	}
	var last []byte
	for b := a.Take(1000); b != nil; b = a.Take(1000) {
		last = b
	}
	a.Free(make([]byte, 1000))
	if a.Take(1000) != nil {
		t.Error("it took in memory of the heap")
	}
	if a.Free(last); a.Take(1000) == nil {
		t.Error("a freed block was not used again")
	}
}
