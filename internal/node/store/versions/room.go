package versions

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// This file says how much of the disk things take, so that work can wait until there is room for it.

// ReserveBytes returns the free room that the store needs to get rid of all its garbage.
func (s *Disk) ReserveBytes() int64 { return s.db.ReserveBytes() }

// EditBytesIn returns the memory of the edits that only a window with some epochs needs.
func (s *Disk) EditBytesIn(epochs wire.Epochs) (sizeBytes int64) {
	if epochs.First >= epochs.End {
		return 0
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, h := range s.shards {
		sizeBytes += int64(max(0, h.editAt(epochs.End)-max(0, h.editAt(epochs.First))) * editMemoryBytes)
	}
	return sizeBytes
}

// HeldBytes returns about how much room a shard takes, with its history and what repairs have left.
func (s *Disk) HeldBytes(shard uint32) int64 { return s.bytesFrom(shard, nil) }

// HalfBytes returns about how much room it takes to commit a split of v at a key. It may be more
// than that, but leaves out the unsaved batches.
func (s *Disk) HalfBytes(v *Version, at []byte) int64 {
	base, _ := v.Unsaved()
	return min(v.StoredBytes(), s.bytesFrom(base.Shard, at))
}

func (s *Disk) bytesFrom(shard uint32, key []byte) int64 {
	var set *rows.Set
	if s.viewHistory(shard, func(h *history) { set = h.set }); set == nil {
		return 0
	}
	return set.BytesFrom(key)
}
