package client

import (
	"testing"

	"github.com/shardroot/shardroot/internal/codec"
	"github.com/shardroot/shardroot/internal/page"
	"github.com/shardroot/shardroot/internal/wire"
)

// Whatever map a node sends, it is rejected or it routes every key.
func FuzzShardMap(f *testing.F) {
	peers := []wire.PeerInfo{{ID: 1, URL: "http://a:1"}, {ID: 2, URL: "http://a:1/path"}}
	for _, routes := range [][]wire.Route{
		{{Hi: []byte("m"), Primary: 1}, {Shard: 1, Lo: []byte("m"), Members: []wire.Peer{1, 2, 3}}},
		{{Lo: []byte("m")}},
		{{}, {Shard: 1}},
		nil,
	} {
		f.Add(codec.Append(nil, &wire.Map{Version: 1, Routes: routes, Peers: peers}), []byte("k"))
	}
	f.Fuzz(func(t *testing.T, data, key []byte) {
		var m wire.Map
		var r router
		if codec.Decode(data, &m) != nil || r.install(nil, &m, new(directory)) != nil {
			return
		}
		if route := r.current.Load().find(key); !page.Within(key, route.lo, route.hi) {
			t.Errorf("%q is routed to [%q, %q)", key, route.lo, route.hi)
		}
	})
}
