package ledger

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file reads past the roll of nodes, which one earlier version of entries and of snapshots had in place of keepers.

// skipRollChange reads a seal's lists of the nodes that were away and back, and an epoch.
func skipRollChange(c *codec.C) {
	codec.Each(c, new([]wire.Peer), codec.Uint[wire.Peer])
	codec.Each(c, new([]wire.Peer), codec.Uint[wire.Peer])
	codec.Uint(c, new(uint64))
}

// skipAbsences reads a snapshot's list of the nodes that were away, each with two epochs.
func skipAbsences(c *codec.C) {
	codec.Each(c, new([][3]uint64), func(c *codec.C, absence *[3]uint64) {
		for i := range absence {
			codec.Uint(c, &absence[i])
		}
	})
}
