package wire

import "github.com/shardroot/shardroot/internal/format/codec"

// A HoldCost is what one machine has measured of the epochs that are held for archives. It has no opinion in it:
// only the leading sealer decides whether the hold ends (R18). A node sends it in its Report, and a sealer by itself.
type HoldCost struct {
	// Epochs are those that were held when it was measured.
	Epochs Epochs
	// DiskBytes is the room that the disk would gain without them, and FreeBytes what it has now.
	DiskBytes, FreeBytes int64
	// Margins has one figure for each limit at which the machine refuses some work: the room that is left until
	// then. If it is refusing that work now, the figure is negative, and says how much room would end the refusals.
	Margins []int64
	// MemoryBytes is the memory that the epochs take, of which the machine can spare MostMemoryBytes.
	MemoryBytes, MostMemoryBytes int64
	// OutgrownBytes is by how much the node's shards pass the memory that it has for shards, or zero.
	OutgrownBytes int64
	Leftovers     []Leftover
}

// Walk implements codec.Walker.
func (h *HoldCost) Walk(c *codec.C) {
	h.Epochs.Walk(c)
	for _, v := range []*int64{&h.DiskBytes, &h.FreeBytes, &h.MemoryBytes, &h.MostMemoryBytes, &h.OutgrownBytes} {
		codec.Int(c, v)
	}
	codec.Each(c, &h.Margins, codec.Int[int64])
	codec.List(c, &h.Leftovers)
}

// A Leftover is a shard that a node keeps only for past epochs, since it has moved away or was absorbed by a merge.
type Leftover struct {
	Shard uint32
	// DiskBytes is what deleting it would add to HoldCost.DiskBytes, and MemoryBytes is as in Load.
	DiskBytes, MemoryBytes int64
}

// Walk implements codec.Walker.
func (l *Leftover) Walk(c *codec.C) {
	codec.Uint(c, &l.Shard)
	codec.Int(c, &l.DiskBytes)
	codec.Int(c, &l.MemoryBytes)
}
