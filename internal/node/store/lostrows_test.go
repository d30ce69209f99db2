package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// Replicas mend each other page by page, so they must not all lose every page of a large batch.
func TestDamageInALargeBatchCostsOnlyThePagesNearIt(t *testing.T) {
	fs, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	options := smallFiles()
	options.MemoryBytes = 256 << 20
	s := openStore(t, fs, options)
	v := seal(t, s, s.Empty(0, nil, nil), puts(0, 600, []byte("v")))
	logs := filesOf(t, fs, rows.LogSuffix)
	for _, length := range []int{1, 1, 1, 512, 512, 4096} {
		rotten := fs.CrashClone(vfs.CrashCloneCfg{})
		editFile(t, rotten, logs[len(logs)-1], func(data []byte) []byte {
			for i, at := 0, 4096+rng.IntN(len(data)-3*4096); i < length; i++ {
				data[at+i] ^= 0xff
			}
			return data
		})
		if got := damagedPages(t, openStore(t, rotten, options), v); got == 0 || got > v.SlotsUsed()/3 {
			t.Errorf("%d bad bytes cost %d pages of %d", length, got, v.SlotsUsed())
		}
	}
}
