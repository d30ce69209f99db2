package rootlog_test

import (
	"math/rand/v2"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/verify"
)

func TestALogWithLostEpochsIsOneWithEmptyLeaves(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var lost rootlog.Lost
		var size uint64
		for range 1 + random.IntN(3) {
			first := size + 1 + random.Uint64N(20)
			size = first + random.Uint64N(70)
			lost = append(lost, verify.Run{First: first, End: size})
		}
		size += 1 + random.Uint64N(20)
		var whole []tlog.Hash
		stored, place := map[int64]tlog.Hash{}, uint64(0)
		reader := func(at func(int64) tlog.Hash) tlog.HashReaderFunc {
			return func(indexes []int64) (hashes []tlog.Hash, _ error) {
				for _, i := range indexes {
					hashes = append(hashes, at(i))
				}
				return hashes, nil
			}
		}
		for epoch := range size {
			if got := lost.Place(epoch); got != place {
				t.Fatalf("%v: epoch %d has the place %d, want %d", lost, epoch, got, place)
			}
			var leaf []byte
			if !lost.Has(epoch) {
				leaf, place = []byte{byte(epoch), 1}, place+1
			}
			added, _ := tlog.StoredHashes(int64(epoch), leaf, reader(func(i int64) tlog.Hash { return whole[i] })) // The reader never fails.
			for _, hash := range added {
				if leaf != nil {
					stored[int64(len(whole))] = hash
				}
				whole = append(whole, hash)
			}
		}
		filled := lost.Fill(reader(func(i int64) tlog.Hash { return stored[i] }))
		for i, want := range whole {
			if got, err := filled.ReadHashes([]int64{int64(i)}); err != nil || got[0] != want {
				t.Fatalf("%v: hash %d is %v (%v), want %v", lost, i, got, err, want)
			}
		}
	}
}
