package client

import (
	"context"
	"testing"

	"github.com/shardroot/shardroot/internal/httpwire"
)

// A backlog of reads that nobody waits for must not keep a node's connections busy
// after an outage, with or without batching.
func TestAbandonedReadsAreNotSent(t *testing.T) {
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	for _, unbatched := range []bool{false, true} {
		c, n := &Client{options: Options{UnbatchedReads: unbatched}}, new(node)
		requests, keys := c.readLimits()
		n.latestReads.senders = requests
		for _, ctx := range []context.Context{gone, t.Context(), gone, t.Context()} {
			c.enqueueRead(n, keyRead{ctx: ctx, query: new(httpwire.Query)})
		}
		sent := 0
		for batch := n.latestReads.take(keys); len(batch) > 0; batch = n.latestReads.take(keys) {
			if sent += len(batch); unbatched && len(batch) > 1 {
				t.Errorf("got a batch of %d, want each read alone", len(batch))
			}
		}
		if sent != 2 {
			t.Errorf("unbatched %v: got %d reads sent, want 2", unbatched, sent)
		}
	}
}
