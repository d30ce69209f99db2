package client

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/client/routing"
)

func TestAMessageHasEachShardsWritesTogetherAndOldestFirst(t *testing.T) {
	var writes []*pending
	for i, shard := range []uint32{7, 2, 7, 9, 2, 7} {
		writes = append(writes, &pending{index: i, route: &routing.Route{Shard: shard}})
	}
	groupByShard(writes)
	var got []int
	for _, p := range writes {
		got = append(got, p.index)
	}
	if want := []int{0, 2, 5, 1, 4, 3}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
