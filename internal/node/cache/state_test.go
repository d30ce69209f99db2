package cache

import (
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
)

func onePage(lo, hi string) []*entry {
	return []*entry{{heldPage: &heldPage{KeyRange: wire.KeyRange{Lo: []byte(lo), Hi: []byte(hi)}, body: new(body)}, read: new(atomic.Uint64)}}
}

func TestNoSearchForAPageGoesThroughTheStatesOfOtherShards(t *testing.T) {
	const self = 1
	c := New(Config{Env: nodetest.New(t).Env, Self: self, MemoryBytes: func() int64 { return 1 << 20 }})
	notice := &wire.Notice{Epoch: 1, Cached: make([]wire.SealedShard, 2)}
	for i, keys := range [][2]string{{"a", "m"}, {"m", "z"}} {
		notice.Cached[i].ShardState = wire.ShardState{Shard: uint32(i), Lo: []byte(keys[0]), Hi: []byte(keys[1]), Caches: []wire.Peer{self}}
	}
	c.Notice(notice)
	ours, other := c.shards()[0], c.shards()[1]
	for _, sh := range c.shards() {
		sh.setFences([][]byte{[]byte("f"), []byte("s")})
		sh.missedStrips = homeMisses
	}
	c.install(other.latest, onePage("m", "s"))
	older := c.stateOf(wire.StateName{Shard: ours.Shard + 2, Epoch: 1}, true) // It is of the shard that these keys had before.
	c.install(older, onePage("a", "c"))
	c.install(ours.latest, onePage("c", "f"))

	other.latest.pages.Store(&pageList{nil}) // A search of it panics.
	if base, _ := ours.baseFor(ours.latest, only([]byte("b"))); base != older {
		t.Errorf("a page is built on %+v", base)
	}
	if n := c.demand(ours.latest, []byte("g"), false); n == nil || len(c.lackedStrips(ours)) != 1 {
		t.Errorf("a miss has the need %+v, and the cache lacks the strips %q", n, c.lackedStrips(ours))
	}
	if c.install(ours.latest, onePage("f", "m")); !ours.filled || other.filled {
		t.Errorf("one shard has all its pages: %v; the other: %v", ours.filled, other.filled)
	}
}
