package node

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestRouteFindsTheShardWhateverItsBoundsShare(t *testing.T) {
	n := bareNode()
	n.config.Self = 1
	bounds := []string{"", "a", "a\x00", "long-prefix/1", "long-prefix/2", "long-prefix/3", "m", "z", ""}
	const elsewhere = 4
	for i := range uint32(len(bounds) - 1) {
		if i != elsewhere {
			n.shard(i).List()
			n.shard(i).SetState(&wire.ShardState{Shard: i, Lo: []byte(bounds[i]), Hi: []byte(bounds[i+1]), Members: []wire.Peer{1}}, 0)
		}
	}
	n.reorder()
	for key, want := range map[string]uint32{
		"\x00": 0, "a": 1, "a\x00": 2, "a\x00\x00": 2, "long-pre": 2, "long-prefix/0": 2, "long-prefix/1": 3, "long-prefix/19": 3,
		"long-prefix/2": elsewhere, "long-prefix/4": 5, "lz": 5, "m": 6, "\xff\xff\xff\xff\xff\xff\xff\xff\xff": 7,
	} {
		if got := n.route([]byte(key)); got != n.shards[want] {
			t.Errorf("%q did not go to shard %d", key, want)
		}
	}
}

func TestCountBelowIsABinarySearch(t *testing.T) {
	ascending := []uint64{0, 2, 2, 2, 3, 5, 8, 8, 9}
	for n := range len(ascending) + 1 {
		for x := range uint64(11) {
			if want, _ := slices.BinarySearch(ascending[:n], x); countBelow(ascending[:n], x) != want {
				t.Errorf("%d in %v: want %d", x, ascending[:n], want)
			}
		}
	}
}

func TestTakenWritesDoNotKeepTheirRequest(t *testing.T) {
	body := []byte("k1v1k2v2k3v3")
	writes := []wire.Write{{Key: body[0:2], Value: body[2:4]}, {Key: body[4:6], Value: body[6:8]}, {Key: body[8:10], Value: body[10:]}}
	detach(writes, []uint32{1})
	clear(body)
	for i, want := range []string{"", "k2v2", ""} {
		if got := string(writes[i].Key) + string(writes[i].Value); got != want {
			t.Errorf("write %d holds %q, want %q", i, got, want)
		}
	}
}
