package client

import (
	"context"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// ReplaceMap does what a doubt of the map does, and waits for it.
func (c *Client) ReplaceMap(ctx context.Context) error { return c.loadRoutes(ctx, true) }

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
		if codec.Decode(data, &m) != nil || r.install(nil, &m, nil, new(directory), 0) != nil {
			return
		}
		if route := r.current.Load().find(key); !page.Within(key, route.lo, route.hi) {
			t.Errorf("%q is routed to [%q, %q)", key, route.lo, route.hi)
		}
	})
}

func TestOldEpochsAreAskedOfTheirOwnPrimary(t *testing.T) {
	var r router
	d, middle := new(directory), []byte("m")
	peers := []wire.PeerInfo{{ID: 1, URL: "http://a:1", WriteURL: "https://a:2"}, {ID: 2, URL: "http://b:1", WriteURL: "https://b:2"}}
	// The shard splits by epoch 10, and its upper half has moved by epoch 20.
	for i, routes := range [][]wire.Route{{{Primary: 1}}, {{Hi: middle, Primary: 1}, {Shard: 1, Lo: middle, Primary: 1}}, {{Shard: 1, Lo: middle, Primary: 2}}} {
		if err := r.install(r.current.Load(), &wire.Map{Version: uint64(i + 1), Routes: routes, Peers: peers}, nil, d, uint64(10*i)); err != nil {
			t.Fatal(err)
		}
	}
	for epoch, want := range map[httpwire.Optional]string{httpwire.Some(5): "http://a:1", httpwire.Some(21): "http://b:1", {}: "http://b:1"} {
		if got := r.current.Load().find([]byte("z")).orderAt(nil, epoch)[0].url; got != want {
			t.Errorf("epoch %+v: got %s first, want %s", epoch, got, want)
		}
	}
}

func TestANodeCannotChooseAPathOrAControlCharacter(t *testing.T) {
	for address, good := range map[string]bool{
		"http://a:1": true, "https://[::1]:1/": true,
		"http://a:1/path": false, "http://a:1?q": false, "http://u@a:1": false, "ftp://a": false,
		"http://a\x1b:1": false, "http://a\u009b2J:1": false, "http://a\x9b2J:1": false,
	} {
		if _, err := new(directory).node(address); (err == nil) != good {
			t.Errorf("%q: got %v, want it accepted: %v", address, err, good)
		}
	}
}

func TestAMapCannotGrowWithoutBound(t *testing.T) {
	crowd := make([]wire.PeerInfo, maxKnownNodes+1)
	for i := range crowd {
		crowd[i].ID = wire.Node(i + 1)
	}
	for name, m := range map[string]wire.Map{
		"holders": {Routes: []wire.Route{{Mirrors: make([]wire.Peer, maxHolders+1)}}},
		"nodes":   {Routes: []wire.Route{{}}, Peers: crowd},
	} {
		if _, err := buildTable(nil, &m, new(directory)); err == nil {
			t.Errorf("a map with too many %s was accepted", name)
		}
	}
}
