package store_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// lead is seal for a shard that the node leads.
func lead(tb testing.TB, s *store.Store, v *store.Version, writes []wire.Write) *store.Version {
	v = apply(tb, s, v, writes)
	check(tb, s.Commit([]store.VersionEdit{{To: v, Epoch: v.Seq(), Served: true}}))
	s.Lead(func(shard uint32) bool { return shard == v.Shard() })
	return v
}

func TestAValueOfALedShardIsReadWithoutItsBlock(t *testing.T) {
	options := testOptions(32, 16, 16)
	options.MemoryBytes = 2 << 20
	s, rng, want := openStore(t, vfs.NewMem(), options), rand.New(rand.NewPCG(1, 2)), map[string]string{}
	v := s.Empty(0, nil, nil)
	for range 60 {
		var writes []wire.Write
		for range 100 {
			w := wire.Write{Key: numbered(rng.IntN(3000)), Delete: rng.IntN(10) == 0}
			if length := 1 + rng.IntN(600); !w.Delete {
				if rng.IntN(200) == 0 {
					length = 65534 + length%4
				}
				w.Value = binaryValue(rng, length)
			}
			applyToMap(want, w)
			writes = append(writes, w)
		}
		v = lead(t, s, v, writes)
		tidy(t, s)
	}
	if stats := s.Stats(); stats.TableBytes == 0 || stats.PendingBytes == 0 {
		t.Fatalf("got %+v, want values in tables and in the log", stats.Stats)
	}
	missed, valueBytes, before := 0, 0, s.Stats().ReadBytes
	for key, value := range want {
		g := s.Gather(v)
		ticket, ok := g.WantValue(g.Set, []byte(key), new(sha256.Sum256([]byte(value))))
		if check(t, g.Run()); !ok || string(g.Group().Bytes(ticket)) != value {
			missed++
		}
		valueBytes += len(value)
		g.Release()
	}
	if got := int(s.Stats().ReadBytes - before); missed > len(want)/200 || got > valueBytes+valueBytes/10 {
		t.Errorf("missed %d of %d values, and read %d bytes for their %d", missed, len(want), got, valueBytes)
	}
	check(t, s.Drop(0))
	if _, got := s.DB().MemoryBytes(); got != 0 {
		t.Errorf("the indexes of a dropped shard take %d bytes", got)
	}
}
