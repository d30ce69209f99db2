package wire

import "github.com/shardroot/shardroot/internal/format/codec"

// This file says which copies the pinned epochs and those of the window have.

// A Gap says that a node cannot prove a shard at the epochs from First to Last. A pinned epoch
// has a Gap of its own if it is lacking, whatever the others say of it.
type Gap struct {
	Shard       uint32
	First, Last uint64
	Pinned      bool
	// Unsure says that the node has yet to find out.
	Unsure bool
}

// Walk implements codec.Walker.
func (g *Gap) Walk(c *codec.C) {
	codec.Uint(c, &g.Shard)
	codec.Uint(c, &g.First)
	codec.Uint(c, &g.Last)
	c.Bool(&g.Pinned)
	c.Bool(&g.Unsure)
}

// PinStatus counts the shards of which a pinned epoch has too few copies on nodes that are up.
type PinStatus struct {
	Epoch uint64
	Short uint32 // fewer than the shard has members
	Lost  uint32 // none
}

// Walk implements codec.Walker.
func (p *PinStatus) Walk(c *codec.C) {
	codec.Uint(c, &p.Epoch)
	codec.Uint(c, &p.Short)
	codec.Uint(c, &p.Lost)
}

// A ScarceEpoch is an epoch of which a shard has too few copies, for the sake of Node.
type ScarceEpoch struct {
	Node   Peer
	Shard  uint32
	Epoch  uint64
	Pinned bool
}

// Walk implements codec.Walker.
func (e *ScarceEpoch) Walk(c *codec.C) {
	codec.Uint(c, &e.Node)
	codec.Uint(c, &e.Shard)
	codec.Uint(c, &e.Epoch)
	c.Bool(&e.Pinned)
}

// A ScarceRequest asks the leader, through any sealer, which of a node's gaps in the window matter.
type ScarceRequest struct{ Node Peer }

// Walk implements codec.Walker.
func (r *ScarceRequest) Walk(c *codec.C) { codec.Uint(c, &r.Node) }

// Scarce answers a ScarceRequest with the epochs that the node is not known to have, and
// at most one other failure domain is. Those that none is known to have are Unsure.
type Scarce struct{ Gaps []Gap }

// Walk implements codec.Walker.
func (s *Scarce) Walk(c *codec.C) { codec.List(c, &s.Gaps) }
