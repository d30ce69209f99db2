package node

import "github.com/shardroot/shardroot/internal/node/replica"

// Accused has the shards reviewed with the next tick, so that the complaint goes out at once.
func (h host) Accused(r *replica.Replica) {
	h.n.env.Log().Error("the primary sent a bad batch", "primary", r.State().Primary, "shard", r.Shard(), "error", r.Accusation())
	h.n.peers.PulseBy(0)
}
