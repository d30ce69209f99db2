package store

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/shardroot/shardroot/internal/crypto/page"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Pages as large as these have crowns, which must outlast splits, merges and abandoned batches.
func TestLargePagesStayRightThroughSmallBatches(t *testing.T) {
	s, random := openStore(t, vfs.NewMem(), testOptions(80, 16, 4)), rand.New(rand.NewPCG(1, 2))
	v, want := s.Empty(0, nil, nil), map[string]string{}
	for batch := range 1500 {
		writes := make([]wire.Write, 1+random.IntN(4))
		for i := range writes {
			n := random.IntN(600)
			writes[i] = wire.Write{Key: append(numbered(n), make([]byte, n%7/6)...), Delete: random.IntN(10) < 1+batch/1100*8}
			if !writes[i].Delete {
				writes[i].Value = numbered(batch)
			}
		}
		if random.IntN(10) == 0 {
			apply(t, s, v, writes)
			continue
		}
		v = seal(t, s, v, writes)
		for _, w := range writes {
			applyToMap(want, w)
		}
		if batch%10 != 0 {
			continue
		}
		got, err := contents(s, v)
		if check(t, err); !maps.Equal(got, want) {
			t.Fatalf("batch %d: got %d records that differ from the %d written", batch, len(got), len(want))
		}
	}
	crowns := 0
	for _, c := range s.cache.shard(0).crowns {
		if c != (page.Crown{}) {
			crowns++
		}
	}
	if crowns == 0 {
		t.Error("no page has a crown")
	}
}
