package routing

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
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
		var r Router
		if codec.Decode(data, &m) != nil || r.install(nil, &m, nil, new(remote.Directory), 0) != nil {
			return
		}
		if route := r.current.Load().Find(key); !page.Within(key, route.Lo, route.Hi) {
			t.Errorf("%q is routed to [%q, %q)", key, route.Lo, route.Hi)
		}
	})
}

func TestOldEpochsAreAskedOfTheirOwnPrimary(t *testing.T) {
	var r Router
	d, middle := new(remote.Directory), []byte("m")
	peers := []wire.PeerInfo{{ID: 1, URL: "http://a:1", WriteURL: "https://a:2"}, {ID: 2, URL: "http://b:1", WriteURL: "https://b:2"}}
	// The shard splits by epoch 10, and its upper half has moved by epoch 20.
	for i, routes := range [][]wire.Route{{{Primary: 1}}, {{Hi: middle, Primary: 1}, {Shard: 1, Lo: middle, Primary: 1}}, {{Shard: 1, Lo: middle, Primary: 2}}} {
		if err := r.install(r.current.Load(), &wire.Map{Version: uint64(i + 1), Routes: routes, Peers: peers}, nil, d, uint64(10*i)); err != nil {
			t.Fatal(err)
		}
	}
	for epoch, want := range map[httpwire.Optional]string{httpwire.Some(5): "http://a:1", httpwire.Some(21): "http://b:1", {}: "http://b:1"} {
		if got := r.current.Load().Find([]byte("z")).readOrder(nil, epoch, keyPace())[0].URL; got != want {
			t.Errorf("epoch %+v: got %s first, want %s", epoch, got, want)
		}
	}
}

func TestAnUpdateRemovesAbsorbedShards(t *testing.T) {
	var r Router
	d, g, m, s := new(remote.Directory), []byte("g"), []byte("m"), []byte("s")
	for i, step := range []struct {
		routes []wire.Route
		want   []uint32
	}{
		{[]wire.Route{{Hi: g}, {Shard: 1, Lo: g, Hi: m}, {Shard: 2, Lo: m, Hi: s}, {Shard: 3, Lo: s}}, []uint32{0, 1, 2, 3}},
		{[]wire.Route{{Hi: s}}, []uint32{0, 3}},
		// Number 3 is absorbed, and is used again further left, between two updates.
		{[]wire.Route{{Shard: 1, Lo: m}, {Shard: 3, Lo: g, Hi: m}, {Hi: g}}, []uint32{0, 3, 1}},
		{[]wire.Route{{}}, []uint32{0}},
	} {
		r.NoteRead([]byte("n"), uint64(i), false)
		if err := r.install(r.current.Load(), &wire.Map{Version: uint64(i + 1), Routes: step.routes}, nil, d, 0); err != nil {
			t.Fatalf("update %d: %v", i, err)
		}
		if !slices.EqualFunc(r.Table().Routes, step.want, func(r Route, shard uint32) bool { return r.Shard == shard }) {
			t.Errorf("update %d: got %+v, want the shards %v", i, r.Table().Routes, step.want)
		}
		if got := r.FloorOf([]byte("n")); got != uint64(i) {
			t.Errorf("update %d: a key that was read at epoch %[1]d has the floor %d", i, got)
		}
	}
}

func TestAMapCannotGrowWithoutBound(t *testing.T) {
	crowd := make([]wire.PeerInfo, remote.MaxKnownNodes+1)
	for i := range crowd {
		crowd[i].ID = wire.Node(i + 1)
	}
	for name, m := range map[string]wire.Map{
		"holders": {Routes: []wire.Route{{Caches: make([]wire.Peer, maxHolders+1)}}},
		"nodes":   {Routes: []wire.Route{{}}, Peers: crowd},
	} {
		if _, err := buildTable(nil, &m, new(remote.Directory)); err == nil {
			t.Errorf("a map with too many %s was accepted", name)
		}
	}
}

func TestChangedInNamesEveryRouteWhoseWritesMayGoElsewhere(t *testing.T) {
	route := func(lo, hi, primary string, backups ...string) Route {
		return Route{Lo: []byte(lo), Hi: []byte(hi), WriteURL: primary, Backups: backups}
	}
	was := &Table{Routes: []Route{
		route("", "b", "1", "2"), route("b", "c", "1", "2"), route("c", "d", "1", "2"), route("d", "f", "1", "2"),
		route("f", "g", "1", "2"), route("g", "h", "3", "2"), route("h", "", "1", "2"),
	}}
	now := &Table{Routes: []Route{
		route("", "b", "1", "2"), route("b", "c", "2", "1"), route("c", "d", "1", "3"), route("d", "e", "1", "2"), route("e", "f", "3", "2"),
		route("f", "h", "1", "2"), route("h", "", "1", "2"),
	}}
	var got []string
	for r := range was.ChangedIn(now) {
		got = append(got, string(r.Lo))
	}
	if want := []string{"b", "c", "d", "f", "g"}; !slices.Equal(got, want) {
		t.Errorf("got the routes from %q, want %q", got, want)
	}
}
