package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(9, &WantFeed{}) }

// WantFeed asks a member to send a mirror the batches of some shards for a while,
// because the mirror is cut off from the node that should.
type WantFeed struct {
	Shards []uint32 // ascending
}

// Walk implements codec.Walker.
func (m *WantFeed) Walk(c *codec.C) { codec.Each(c, &m.Shards, codec.Uint[uint32]) }
