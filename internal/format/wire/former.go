package wire

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file lets a key's present holders name its former ones while no sealer can.

// A Former is a shard that had some of another's keys, in the epochs from First to before End.
type Former struct {
	Heir uint32 // the shard that has them now
	// Lo is where it began, or empty if that was at or below the start of Heir.
	Lo         []byte
	First, End uint64
	Members    []Peer
	Leaving    []Departure // those who left it in First or later, the earliest first
}

// A Departure says that a node has no epoch of a shard that is later than Epoch.
type Departure struct {
	Node  Peer
	Epoch uint64
}

// Walk implements codec.Walker.
func (f *Former) Walk(c *codec.C) {
	codec.Uint(c, &f.Heir)
	c.Bytes(&f.Lo)
	codec.Uint(c, &f.First)
	codec.Uint(c, &f.End)
	codec.Each(c, &f.Members, codec.Uint[Peer])
	codec.Each(c, &f.Leaving, func(c *codec.C, d *Departure) {
		codec.Uint(c, &d.Node)
		codec.Uint(c, &d.Epoch)
	})
}

// A Lineage lists the shards that had some shards' keys at provable epochs. Those of one heir ascend by Lo.
type Lineage []Former

// Holders returns the nodes that may have a key of the shard heir as of epoch, or nil if no other shard had it then.
// Members come first, since they keep the pins, and copy the epochs that too few others have.
func (l Lineage) Holders(heir uint32, key []byte, epoch uint64) []Peer {
	for _, f := range slices.Backward(l) {
		if f.Heir != heir || epoch < f.First || epoch >= f.End || bytes.Compare(key, f.Lo) < 0 {
			continue
		}
		holders := slices.Clone(f.Members)
		for _, d := range f.Leaving {
			if d.Epoch >= epoch {
				holders = append(holders, d.Node)
			}
		}
		return holders
	}
	return nil
}
