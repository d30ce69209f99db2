package reads_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestBusySealerIsNotAskedForTheMapAgainAtOnce(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[0]
	c.SealersBusy.Store(true)
	for range 10 {
		_, err := n.Reads.Map(0)
		wantRefusal(t, err, httpwire.Overloaded)
		c.Wait(200 * time.Millisecond)
	}
	if got := n.Reads.Counts().SealerRequests; got != 1 {
		t.Errorf("the sealer was asked %d times in two seconds, want once", got)
	}
	c.SealersBusy.Store(false)
	c.Wait(3 * time.Second)
	if _, err := n.Reads.Map(0); err != nil {
		t.Errorf("after the wait: %v", err)
	}
}

// After a fault every node's map is old, and readers go to nodes at random.
func TestAStrayReaderDoesNotMakeANodeFetchALargeMap(t *testing.T) {
	const crowd = 3000
	c := readstest.New(t, readstest.Options{})
	for i := range crowd {
		c.AddPeer(wire.PeerInfo{ID: wire.Node(100 + i)})
	}
	fetched := 0 // entries of the map
	c.TamperReply = func(_, reply wire.Message) (wire.Message, error) {
		if m, ok := reply.(*wire.Map); ok {
			fetched += m.Entries()
		}
		return reply, nil
	}
	n := c.Nodes[0]
	stray := func() {
		t.Helper()
		c.Wait(time.Second / 4)
		_, err := n.Reads.Key(nil, n.Reads.Newest().Epoch, []byte("h"))
		wantRefusal(t, err, httpwire.NotHeld, 2, 3, 4)
	}
	for _, state := range []string{"no map", "an old map"} {
		c.AddPeer(wire.PeerInfo{ID: wire.Node(crowd + 100 + len(state))})
		c.Seal()
		fetched = 0
		if stray(); fetched == 0 || fetched > 10 {
			t.Errorf("with %s, one reader has had %d entries fetched, want only its own", state, fetched)
		}
		before := n.Reads.Counts().SealerRequests
		for range 500 {
			stray()
		}
		if asked := n.Reads.Counts().SealerRequests - before; asked > 100 || fetched < crowd || fetched > 2*crowd {
			t.Errorf("with %s, 500 readers have caused %d requests for %d entries, want the map once", state, asked, fetched)
		}
	}
}

func TestALargeMapIsInMemoryOnlyWhileReadersUseIt(t *testing.T) {
	const crowd = 3000
	c := readstest.New(t, readstest.Options{MemoryBytes: 4 << 20})
	for i := range crowd {
		c.AddPeer(wire.PeerInfo{ID: wire.Node(100 + i), Addr: "10.0.0.1:7402", URL: "http://10.0.0.1:7400", WriteURL: "https://10.0.0.1:7401"})
	}
	var since []uint64
	c.TamperReply = func(request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.MapRequest); ok {
			since = append(since, r.Since)
		}
		return reply, nil
	}
	n := c.Nodes[0]
	wantInMemory := func(when string, want bool) {
		t.Helper()
		keepPast(n, 1)
		if _, err := n.Reads.AnswerPeer(&wire.MapRequest{}); (err == nil) != want {
			t.Errorf("%s the map is in memory: %v, want %v", when, err == nil, want)
		}
	}
	n.Reads.KeepMap()
	wantInMemory("after the first fetch", false)

	c.Wait(time.Minute)
	epoch := c.Split(1, "j")
	n.Reads.KeepMap()
	if n.Reads.KeepMap(); len(since) != 2 || since[1] == 0 {
		t.Errorf("it has asked for the changes since %v, want the whole map and then only the split", since)
	}
	wantInMemory("after a change", false)

	for _, when := range []string{"without sealers", "after a restart"} {
		c.SealersDown.Store(true)
		if m, err := n.Reads.Map(0); err != nil || len(m.Routes) != 5 || len(m.Peers) < crowd {
			t.Fatalf("%s: got %v, want the whole map after the split", when, err)
		}
		wantRefusal(t, refusal(c, n, epoch, "h"), httpwire.NotHeld, 2, 3, 4)
		wantInMemory("beside a reader", true)
		c.Wait(time.Minute)
		wantInMemory("a minute after the last reader", false)
		restart(c, n)
		wantInMemory("after a start", false)
	}
}

func TestOnlyItsOwnShardsRaiseANodesOwnMapVersion(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	c.Seal()
	was := []uint64{c.Nodes[0].Reads.Newest().OwnMapVersion, c.Nodes[1].Reads.Newest().OwnMapVersion}
	c.Split(1, "j")
	if got := c.Nodes[0].Reads.Newest(); got.OwnMapVersion != was[0] || got.MapVersion <= was[0] {
		t.Errorf("another's split has taken it from %d to %+v", was[0], got)
	}
	if got := c.Nodes[1].Reads.Newest(); got.OwnMapVersion != got.MapVersion || got.MapVersion <= was[1] {
		t.Errorf("its own split has taken it from %d to %+v", was[1], got)
	}
}
