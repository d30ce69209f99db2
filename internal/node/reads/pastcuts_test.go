package reads

import (
	"reflect"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAStoredEpochTakesMemoryOnlyForTheWantedShards(t *testing.T) {
	stored := &epochRecord{shards: make([]wire.SealedShard, 4096)}
	for i := range stored.shards {
		stored.shards[i].Shard, stored.shards[i].TopA = uint32(i), make([]commitment.Point, 1+i%3)
	}
	data := codec.Append(nil, stored)
	var got epochRecord
	decode := func(data []byte) error {
		got = epochRecord{}
		return codec.Decode(data, codec.Func(func(c *codec.C) {
			got.decodeSome(c, func(s *wire.SealedShard) bool { return s.Shard/2 == 50 })
		}))
	}
	if err := decode(data); err != nil || !reflect.DeepEqual(got.shards, stored.shards[100:102]) {
		t.Errorf("got %d shards that are not the two wanted (%v)", len(got.shards), err)
	}
	if decode(data[:len(data)/2]) == nil {
		t.Error("half of a record was accepted")
	}
	if allocations := testing.AllocsPerRun(3, func() { _ = decode(data) }); allocations > 400 {
		t.Errorf("two shards took %.0f allocations", allocations)
	}
}
