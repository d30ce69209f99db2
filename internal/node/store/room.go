package store

import "github.com/shardroot/shardroot/internal/node/store/rows"

// This file says how much of the disk things take, so that work can wait until there is room for it.

// ReserveBytes returns the free room that the store needs to get rid of all its garbage.
func (s *Store) ReserveBytes() int64 { return s.db.ReserveBytes() }

// GainBytes returns by how much the room beyond ReserveBytes grows if so much garbage goes.
func (s *Store) GainBytes(garbageBytes int64) int64 { return s.db.GainBytes(garbageBytes) }

// StoredBytes returns about how much room v takes in a store that has no other version.
func (v *Version) StoredBytes() int64 { return v.Bytes() + v.records*rows.EntryBytes }

// HeldBytes returns about how much room a shard takes, with its history and what repairs have left.
func (s *Store) HeldBytes(shard uint32) int64 { return s.bytesFrom(shard, nil) }

// PastBytes returns about how much room a shard gives back if the window starts at one epoch and not at an earlier one.
// One that has left the node goes whole once the window has passed it, unless it is pinned.
func (s *Store) PastBytes(shard uint32, fromEpoch, toEpoch uint64, left bool) (sizeBytes int64) {
	var whole *rows.Set // unless nil, all of its rows count but for keptBytes
	var keptBytes int64
	s.viewHistory(shard, func(h *history) {
		first, last := max(0, h.stepAt(fromEpoch)), h.stepAt(toEpoch)
		if last < 0 {
			return
		}
		from, to, head := h.steps[first], h.steps[last], h.steps[len(h.steps)-1]
		sizeBytes = to.pastBytes - from.pastBytes
		if left && to.seq == head.seq && len(h.pinned) == 0 {
			whole = h.set
		} else if from.seq < min(to.seq, h.countedSeq) && h.newest != nil {
			whole, keptBytes = h.set, h.newest.StoredBytes()+head.pastBytes-to.pastBytes
		}
	})
	if whole != nil {
		return max(sizeBytes, whole.BytesFrom(nil)-keptBytes)
	}
	return sizeBytes
}

// HalfBytes returns about how much room it takes to commit a split of v at a key. It may be more
// than that, but leaves out the unsaved batches.
func (s *Store) HalfBytes(v *Version, at []byte) int64 {
	base, _ := v.unsaved()
	return min(v.StoredBytes(), s.bytesFrom(base.shard, at))
}

func (s *Store) bytesFrom(shard uint32, key []byte) int64 {
	var set *rows.Set
	if s.viewHistory(shard, func(h *history) { set = h.set }); set == nil {
		return 0
	}
	return set.BytesFrom(key)
}
