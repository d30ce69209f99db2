package reads_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// telling has the nodes told only of some shards, from which a node has left as leaving says.
func telling(c *readstest.Cluster, leaving map[uint32][]wire.Peer) {
	c.Tamper = func(n *wire.Notice) {
		n.Shards = slices.DeleteFunc(n.Shards, func(s wire.SealedShard) bool { _, told := leaving[s.Shard]; return !told })
		for i := range n.Shards {
			n.Shards[i].Leaving = leaving[n.Shards[i].Shard]
		}
	}
}

// descended is telling for one shard, whose keys were with another up to an epoch.
func descended(c *readstest.Cluster, former wire.Former) {
	c.Tamper = func(n *wire.Notice) {
		n.Shards = slices.DeleteFunc(n.Shards, func(s wire.SealedShard) bool { return s.Shard != former.Heir })
		n.Lineage = wire.Lineage{former}
	}
}

func TestWithoutSealersARefusalLeadsToWhoHadTheKeyBeforeASplit(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 3, Starts: []string{"", "t"}})
	n := c.Nodes[0]
	c.AddPeer(wire.PeerInfo{ID: wire.Node(4), URL: "http://4.invalid"})
	c.AddPeer(wire.PeerInfo{ID: wire.Node(5), URL: "http://5.invalid"})
	telling(c, nil)
	before := c.Seal()
	split := c.Split(0, "g")
	c.Split(2, "n")
	c.SealersDown.Store(true)

	// Shard 0 came from node 4, and then split. Node 5 had left it before.
	descended(c, wire.Former{Heir: 3, End: split, Members: []wire.Peer{1, 2, 3}, Leaving: []wire.Departure{{Node: 5, Epoch: before - 1}, {Node: 4, Epoch: before}}})
	c.Seal()
	wantRefusal(t, refusal(c, n, before, "p"), httpwire.Unavailable, 2, 3, 4)

	// A node that has only the lower half names the present holders, and nobody else.
	telling(c, map[uint32][]wire.Peer{0: {4}})
	c.Seal()
	c.SealersDown.Store(false)
	n.Reads.KeepMap()
	wantRefusal(t, refusal(c, n, before, "p"), httpwire.NotHeld, 2, 3)
	c.SealersDown.Store(true)
	c.Wait(time.Minute)
	wantRefusal(t, refusal(c, n, before, "p"), httpwire.NotHeld, 2, 3)
}

func TestWithoutSealersARefusalLeadsToWhoKeepsAPinFromBeforeASplit(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 3, Starts: []string{""}, Window: 2})
	n := c.Nodes[0]
	telling(c, nil)
	pin := c.Seal()
	c.Pin(pin)
	c.Split(0, "n")
	c.Split(0, "g")
	for id := range 2 {
		c.AddPeer(wire.PeerInfo{ID: wire.Node(4 + id), URL: "http://other.invalid"})
	}
	telling(c, map[uint32][]wire.Peer{1: nil})
	sealLog(c, c.Nodes[1], nil, 3)

	// The shard that had the key is now on node 4, and its other child on node 5.
	c.TamperReply = changing(func(m *wire.Map) { m.Routes[0].Members, m.Routes[2].Members = []wire.Peer{4}, []wire.Peer{5} })
	n.Reads.KeepMap()
	c.SealersDown.Store(true)
	err := refusal(c, n, pin, "p")
	wantRefusal(t, err, httpwire.Unavailable, 2, 3, 4, 5)
	if got, _ := errors.AsType[*httpwire.Error](err); got.Nodes[len(got.Nodes)-1].ID != 5 {
		t.Errorf("got %v, want the other child's node last", got.Nodes)
	}
}

// A cancelled split gives its number back, so a shard may have a lower one than its parent.
func TestWithoutSealersARefusalLeadsToAPinWhateverTheShardsNumbers(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 3, Starts: []string{"", "g"}, Window: 2})
	n := c.Nodes[0]
	telling(c, nil)
	pin := c.Seal()
	c.Pin(pin)
	c.Split(1, "n")
	c.AddPeer(wire.PeerInfo{ID: wire.Node(4), URL: "http://other.invalid"})
	telling(c, map[uint32][]wire.Peer{2: nil})
	sealLog(c, c.Nodes[1], nil, 3)

	c.TamperReply = changing(func(m *wire.Map) { m.Routes[1].Shard, m.Routes[1].Members = 3, []wire.Peer{4} })
	n.Reads.KeepMap()
	c.SealersDown.Store(true)
	wantRefusal(t, refusal(c, n, pin, "p"), httpwire.Unavailable, 2, 3, 4)
}

func TestWithoutSealersARefusalNamesAPinBehindManyShardsFirst(t *testing.T) {
	const keeper = 4 + 12
	c := readstest.New(t, readstest.Options{Nodes: 3, Starts: []string{"", "g"}, Window: 2})
	n := c.Nodes[0]
	telling(c, nil)
	pin := c.Seal()
	c.Pin(pin)
	for _, at := range []string{"n", "m", "l", "k", "j"} {
		c.Split(1, at)
	}
	for id := 4; id <= keeper; id++ {
		c.AddPeer(wire.PeerInfo{ID: wire.Node(id), URL: fmt.Sprintf("http://%d.invalid", id)})
	}
	descended(c, wire.Former{Heir: 2, End: pin + 1, Members: []wire.Peer{keeper}})
	sealLog(c, c.Nodes[1], nil, 3)

	// The shard that had the key has the highest number, and the four after it have twelve other members.
	c.TamperReply = changing(func(m *wire.Map) {
		m.Routes[1].Shard, m.Routes[1].Members = 7, []wire.Peer{keeper}
		for i := range 4 {
			m.Routes[2+i].Members = []wire.Peer{wire.Node(4 + 3*i), wire.Node(5 + 3*i), wire.Node(6 + 3*i)}
		}
	})
	n.Reads.KeepMap()
	c.SealersDown.Store(true)
	c.Wait(time.Minute)
	got, ok := errors.AsType[*httpwire.Error](refusal(c, n, pin, "p"))
	if !ok || len(got.Nodes) == 0 || got.Nodes[0].ID != keeper {
		t.Fatalf("got %v, want a refusal that names node %d first", got, keeper)
	}
}

func TestANodeThatStartsWithoutSealersGuessesByTheMapOnItsDisk(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 3, Starts: []string{""}, Window: 2})
	n := c.Nodes[0]
	telling(c, nil)
	pin := c.Seal()
	c.Pin(pin)
	c.Split(0, "n")
	c.AddPeer(wire.PeerInfo{ID: wire.Node(4), URL: "http://other.invalid"})
	telling(c, map[uint32][]wire.Peer{1: nil})
	sealLog(c, c.Nodes[1], nil, 3)
	c.TamperReply = changing(func(m *wire.Map) { m.Routes[0].Members = []wire.Peer{4} })
	n.Reads.KeepMap()
	_, _ = n.Reads.KeepPast()
	c.SealersDown.Store(true)
	c.Restart(n)
	c.Seal()
	_, _ = n.Reads.KeepPast()
	wantRefusal(t, refusal(c, n, pin, "p"), httpwire.Unavailable, 2, 3, 4)
}
