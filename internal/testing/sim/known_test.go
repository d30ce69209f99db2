package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// The client reaches only node 1, which runs the honest code in both runs. So it must say unknown in both (journal/withdrawals.md).
func TestATrueRefusalAndAFalseOneLookAlike(t *testing.T) {
	for name, lies := range map[string]bool{"the others are dead": false, "it only acts as if they were": true} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			w := c.newWrite(keyName(0)) // Whatever the client has asked so far, all was well.
			c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return from == 1 || to == 1 }
			for _, p := range slices.Concat(c.nodes[1:], c.sealers) {
				if !lies {
					p.Pause(time.Hour)
				}
			}
			c.Run(5 * time.Second)
			if got := c.attempt(1, w); got != (wire.Result{Outcome: wire.Refused, Reason: wire.NoQuorum}) {
				t.Fatalf("the client got %+v", got)
			}
			if lies && c.attempt(c.shard().Primary, w).Outcome != wire.Sealed {
				t.Errorf("the copy that node 1 passed on got %+v", w.last)
			}
		})
	}
}
