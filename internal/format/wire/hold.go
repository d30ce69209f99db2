package wire

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// A HoldCost is a machine's word on the epochs that are held for archives (R18). A sealer sends one after each seal.
// A node has one in its Report only while it is nearly out of room, and gives no figures.
type HoldCost struct {
	// Epochs are those that were held when it was made.
	Epochs Epochs
	// DiskBytes is the room that the disk would gain without them, and FreeBytes what it has now.
	DiskBytes, FreeBytes int64
	// Margins repeats FreeBytes. It is empty if the file system cannot say.
	Margins []int64
	// Only nodes of earlier releases give the rest, and nothing reads it.
	MemoryBytes, MostMemoryBytes, OutgrownBytes int64
	Leftovers                                   []Leftover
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
	Shard                  uint32
	DiskBytes, MemoryBytes int64
}

// Walk implements codec.Walker.
func (l *Leftover) Walk(c *codec.C) {
	codec.Uint(c, &l.Shard)
	codec.Int(c, &l.DiskBytes)
	codec.Int(c, &l.MemoryBytes)
}

// beatsBehind returns for how many regular seals a has had to store the epoch next.
func (d *Archives) beatsBehind(a *ArchiveInfo, next uint64) uint64 {
	return d.Epoch + 1 - min(next+a.HoldInterims, d.Epoch+1)
}

// IsPastHold reports whether a is so far behind that a window of windowEpochs is no longer held for it.
func (d *Archives) IsPastHold(a *ArchiveInfo, windowEpochs uint64) bool {
	return d.beatsBehind(a, max(a.Next, a.Reached)) > windowEpochs+uint64(d.Retention.Hold/max(1, d.EpochInterval))
}

// OnlyNodesHave reports whether the window has epochs before end that a still needs, and that no other archive which is up and undamaged has.
func (d *Archives) OnlyNodesHave(a *ArchiveInfo, end uint64) bool {
	needed := d.From(d.Expired()).Within(Epochs{max(a.Next, d.WindowStart), end})
	if len(needed) == 0 {
		return false
	}
	sound := Archives{All: slices.DeleteFunc(slices.Clone(d.All), func(other ArchiveInfo) bool { return !d.Up(&other) || other.DamagedVolumes > 0 })}
	return len(needed.Without(sound.Whole(a.Keys, a.ID))) > 0
}

// HoldsWindow reports whether a window of windowEpochs is longer for a's sake, with epochs that would be lost otherwise.
func (d *Archives) HoldsWindow(a *ArchiveInfo, windowEpochs uint64) bool {
	behind := d.beatsBehind(a, a.Next)
	return behind > windowEpochs && !d.IsPastHold(a, windowEpochs) && d.OnlyNodesHave(a, a.Next+behind-windowEpochs)
}
