package admin

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

type statusOnly struct {
	Sealer
	status *wire.Status
}

func (s statusOnly) Answer(wire.Peer, wire.Message) (wire.Message, error) { return s.status, nil }

// A node can be epochs behind before it has been silent for long enough to count as down.
func TestNodeIsExpendableOnlyBesideTwoHealthyMembers(t *testing.T) {
	state := &ledger.State{Shards: []*ledger.Shard{{ShardState: wire.ShardState{Members: []wire.Peer{1, 2, 3}}}}}
	for unhealthy, want := range map[wire.Peer]bool{1: true, 2: false} {
		d := &Desk{Sealer: statusOnly{status: &wire.Status{Shards: []wire.ShardStatus{{Healthy: 2, Unhealthy: []wire.Peer{unhealthy}}}}}}
		if err := d.checkExpendable(state, &ledger.Node{PeerInfo: wire.PeerInfo{ID: 1}}); (err == nil) != want {
			t.Errorf("removing node-1 while %v is unhealthy: got %v", unhealthy, err)
		}
	}
}
