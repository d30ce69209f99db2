package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// Keys change and change back, while the store follows some batches and skips others. It then copies or checks most of
// them, oldest first, as the window moves on and compactions run. A read of every page must bear each of those out.
func TestPastVersionsInOrderAreWhole(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { fillInOrder(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func fillInOrder(t *testing.T, rng *rand.Rand) {
	fs, options := vfs.NewMem(), smallFiles()
	peer, s := openStore(t, vfs.NewMem(), options), openStore(t, fs, options)
	values := [][]byte{nil, []byte("a"), []byte("b"), bytes.Repeat([]byte("large"), 2000), bytes.Repeat([]byte("great"), 2000)}
	values = values[:3+2*rng.IntN(2)]
	versions := []*store.Version{peer.Empty(0, nil, nil)}
	versions = append(versions, seal(t, peer, versions[0], puts(0, 40, values[1])))
	repairTo(t, s, peer, versions[1])
	own, hot := s.Newest(0), []int{rng.IntN(44), rng.IntN(44), rng.IntN(44), rng.IntN(44)}
	write := func(skipped int) {
		for i := range skipped + 1 {
			var writes []wire.Write
			for range 1 + rng.IntN(2) {
				key, value := hot[rng.IntN(len(hot))], values[rng.IntN(len(values))]
				if rng.IntN(5) == 0 {
					key = rng.IntN(60)
				}
				writes = append(writes, wire.Write{Key: numbered(key), Value: value, Delete: value == nil})
			}
			versions = append(versions, seal(t, peer, versions[len(versions)-1], writes))
			if skipped == 0 {
				own = seal(t, s, own, writes)
			} else if i == skipped {
				repairTo(t, s, peer, versions[len(versions)-1])
				own = s.Newest(0)
			}
		}
	}
	for range 12 {
		if write(rng.IntN(2) * rng.IntN(8)); rng.IntN(4) == 0 {
			tidy(t, s)
		}
	}
	var oldest uint64
	var pins, vouched []uint64
	for pass := range 2 {
		for seq := max(1, oldest); seq < own.Seq() && seq < uint64(40+20*pass); seq++ {
			if rng.IntN(2) == 0 && pass == 0 || rng.IntN(8) == 0 {
				continue
			}
			pins = append(pins[max(0, len(pins)-1):], seq)
			s.Pin(0, slices.Sorted(slices.Values(pins)))
			if rng.IntN(3) == 0 {
				write(rng.IntN(8) / 7)
			}
			if rng.IntN(4) == 0 && (pass == 1 || seq < 12) {
				oldest = max(oldest, seq+uint64(rng.IntN(4))-1)
				s.Prune(0, oldest, nil)
			}
			if rng.IntN(3) == 0 {
				tidy(t, s)
			}
			if s.Has(0, seq) {
				check(t, s.CheckNext(0, seq))
			} else {
				check(t, copyVersion(s, s.Backfill, peer, versions[seq]))
			}
			if err := s.Check(0, seq); err != nil {
				t.Fatalf("batch %d passed, and is not whole: %v", seq, err)
			}
			v, err := s.At(0, seq)
			if check(t, err); v.Totals() != versions[seq].Totals() {
				t.Fatalf("batch %d counts %v, want %v", seq, v.Totals(), versions[seq].Totals())
			}
			vouched = append(vouched, seq)
		}
	}
	for _, seq := range vouched {
		if seq >= oldest {
			check(t, s.Check(0, seq))
		}
	}
}
