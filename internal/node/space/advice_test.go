package space

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pipeline"
	"github.com/shardroot/shardroot/internal/node/store"
)

// advised returns the number that docs/sizing.md has in the place of a phrase's %s.
func advised(t *testing.T, phrase string) float64 {
	doc, err := os.ReadFile("../../../docs/sizing.md")
	match := regexp.MustCompile(fmt.Sprintf(phrase, `([0-9.]+)`)).FindSubmatch(doc)
	if match == nil {
		t.Fatalf("the manual does not say %q (%v)", phrase, err)
	}
	n, err := strconv.ParseFloat(string(match[1]), 64)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func emptyStore(t *testing.T, memoryBytes int64) *store.Store {
	s, err := store.Open(vfs.NewMem(), "store", store.Options{
		Params: scheme.Params{Shape: scheme.Shape{Top: []int{8}, Lower: []int{32, 32}}}, PageRecords: 128, MemoryBytes: memoryBytes,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// The advice has a fixed part, which would hide the rest below millions of records. So the store here has little
// memory, and with it small files, and gets as much less of that part as its reserve is smaller than the largest.
func TestTheAdvisedDiskHoldsTheRecordsAndEveryReserve(t *testing.T) {
	const records, keyBytes, batchWrites, windowBatches = 40_000, 32, 250, 2
	// The node keeps its reserve, and the WAL from before a checkpoint beside the one after it.
	storeBytes := (advised(t, "writes, and %s MiB")-advised(t, "up to %s for the root log"))*(1<<20) - shortBytes - fullBytes - 2*pipeline.MinCheckpointBytes
	largestReserveBytes := float64(emptyStore(t, 1<<30).ReserveBytes())
	if storeBytes < 2*largestReserveBytes {
		t.Fatalf("the advice leaves the store %.0f bytes, for a reserve of %.0f and as much in its logs", storeBytes, largestReserveBytes)
	}
	for _, valueBytes := range []int{20, 200} {
		s, random := emptyStore(t, 2<<20), rand.New(rand.NewPCG(1, 2))
		recordBytes := float64(keyBytes+valueBytes) + advised(t, "about %s bytes in the tables")
		diskBytes := (advised(t, "%s times its records")*records+(windowBatches+1)*batchWrites)*recordBytes + storeBytes*float64(s.ReserveBytes())/largestReserveBytes
		v, mostBytes := s.Empty(0, nil, nil), int64(0)
		// The records are loaded in order, and then overwritten at random.
		for first := 0; first < 2*records; first += batchWrites {
			var writes []wire.Write
			for i := first; i < first+batchWrites; i++ {
				key := i
				if i >= records {
					key = random.IntN(records)
				}
				writes = append(writes, wire.Write{Key: fmt.Appendf(nil, "%08d%0*x", key, keyBytes-8, key), Value: fmt.Appendf(nil, "%*d", valueBytes, i)})
			}
			var err error
			if v, _, err = s.Apply(v, v.Seq()+1, writes); err == nil {
				err = s.Commit([]store.VersionEdit{{To: v, Epoch: v.Seq()}})
			}
			s.Prune(0, max(v.Seq(), windowBatches)-windowBatches, nil)
			for more := true; more && err == nil; more, err = s.Tidy() {
				mostBytes = max(mostBytes, s.Stats().DiskBytes+s.ReserveBytes())
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if float64(mostBytes) > diskBytes {
			t.Errorf("with values of %d bytes the store needed %d bytes, and the advice gives it %.0f", valueBytes, mostBytes, diskBytes)
		}
	}
}
