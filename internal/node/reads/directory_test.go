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
