package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is a node's part in a quick failover: it leaves a silent sealer, and
// gets the writes of a failed primary into the sealers' interim seals.

// rescueInterval is how often a shard that was taken over closes a batch, in its first epoch.
const rescueInterval = 60 * time.Millisecond

// rescue holds the shards that this node has just taken from a failed primary. Their
// writes come again from the clients, and have waited for up to an epoch already.
type rescue struct {
	shards    []*shard
	at, until time.Duration
}

// tookOver is called when this node has become the primary of s in place of from.
func (n *Node) tookOver(s *shard, from wire.Peer) {
	if p := n.peers.byID[from]; p != nil && n.failing(p) {
		n.rescue.shards = append(n.rescue.shards, s)
		n.rescue.until = n.env.Now() + n.config.Settings.EpochInterval
	}
}

func (r *rescue) due() time.Duration {
	if len(r.shards) == 0 {
		return never
	}
	return r.at
}

func (n *Node) tickRescue() {
	r, now := &n.rescue, n.env.Now()
	if now < r.due() {
		return
	}
	r.at = now + rescueInterval
	r.shards = slices.DeleteFunc(r.shards, func(s *shard) bool { return now >= r.until || !s.Leads() })
	for _, s := range r.shards {
		if s.IntakeBytes() > 0 {
			s.due = true
			n.touch(s)
		}
	}
}

// onSealerDown passes a sealer's word on to the peers, one of which may have its home there.
func (n *Node) onSealerDown(from wire.Peer, m *wire.SealerDown) {
	if from.IsSealer() {
		for _, p := range n.peers.ordered {
			n.env.Send(p.id, m)
		}
	}
	if n.session.link.SealerDown(m.Sealer, n.env.Now()) {
		n.env.Abandon(m.Sealer) // Clients may be waiting for the map that was asked of it.
		n.reattest()
	}
}
