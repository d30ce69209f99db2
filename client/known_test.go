package client_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// TestWritesFitTheirMessagesToASlowLink sends twice as much over the same link.
func TestKnownATransactionCrossesASlowLink(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	f.nodes[0].set(faults{mostMessageWrites: 50})
	var txn client.Txn
	for i := range 100 {
		txn.Writes = append(txn.Writes, client.Write{Key: fmt.Append(nil, "a", i), Value: make([]byte, 1000)})
	}
	var shown error
	if got := must(f.client(client.Options{}).Commit(t.Context(), txn)); got.Outcome != client.Sealed {
		shown = fmt.Errorf("got %+v", got)
	}
	known.Bug(t, "large-txn-fails-on-a-slow-uplink", shown)
}

func TestKnownSilentNodesWithoutShardsDelayNoRead(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	for i := range 40 {
		silent := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { silent.Close() })
		f.shards.Peers = append(f.shards.Peers, wire.PeerInfo{ID: wire.Node(5 + i), URL: "http://" + silent.Addr().String()})
	}
	at := time.Now()
	time.Sleep(2 * time.Millisecond) // Dates are in whole milliseconds.
	f.put(nil)
	c := f.client(client.Options{})
	var shown error
	for tries := 0; tries < 20 && shown == nil; tries++ { // The nodes are drawn at random.
		began := time.Now()
		if _, err := c.RootAt(t.Context(), at); time.Since(began) > 2*time.Second {
			shown = fmt.Errorf("a search by time took %v, and had the error %v", time.Since(began), err) //nolint:errorlint // It may be nil.
		}
	}
	known.Bug(t, "absent-volunteers-stall-clients", shown)
}
