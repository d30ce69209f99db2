package space

import (
	"errors"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file keeps a node from copying a shard that larger nodes have let grow past its memory. A repair
// brings all of that growth at once, so it is weighed as it comes, and given up before it does harm.

var errReserved = errors.New("other copies have the memory that this one needs")

// mostShardBytes is how far copies may take a node past its limit. Writes under way take it about as far.
func (r *Room) mostShardBytes() int64 { return r.maxShardBytes / 2 * 3 }

// headroom is the memory that copies may still take.
type headroom struct {
	need       OutgrownError // at the last review
	leftBytes  atomic.Int64  // beyond that
	takenBytes atomic.Int64  // by the copies under way
}

// A reservation is one copy's part of the headroom.
type reservation struct {
	room *headroom
	// added returns what the node would need more with a version that has a page of the given size.
	added      func(v *store.Version, pageBytes int64) int64
	smallBytes int64 // what may be added in any case
	mostBytes  int64 // what may be added if there is no other copy
	takenBytes int64
	// pinBytes is zero unless the shard has stopped in time, and so must keep its replicas. Then its newest cut is
	// not weighed. A pin may be from when its members were larger, and may add what one such node can hold.
	pinBytes int64
}

// stoppedInTime reports whether two members of s are about as small as this node, which may be one
// of them. A shard takes no puts without one of the two, so it has stopped growing in time for both.
func (r *Room) stoppedInTime(s *shards.Shard) bool {
	small := 0
	for _, id := range s.State().Members {
		p := r.peers.Get(id)
		if id == r.session.Self() || p != nil && p.Pulse.MaxShardBytes > 0 && p.Pulse.MaxShardBytes <= r.mostShardBytes() {
			small++
		}
	}
	return small >= 2
}

// Reserve returns the reservation of a copy of s.
func (r *Room) Reserve(s *shards.Shard) recovery.Reservation {
	if r.maxShardBytes == 0 {
		return (*reservation)(nil) // Everything fits that.
	}
	params, need, had := r.params, r.headroom.need, sizeOf(s).extent
	countedBytes := max(need.leastCountedBytes, r.store.LargestPageBytes(s.Shard()))
	added := func(v *store.Version, pageBytes int64) int64 {
		return extentOf(v).bytes(params) - had.bytes(params) +
			applyCopies*max(0, pageBytes-countedBytes) + max(0, pageBytes-need.LargestPageBytes)
	}
	res := &reservation{room: &r.headroom, added: added, smallBytes: r.maxShardBytes / 16, mostBytes: r.mostShardBytes() - need.ShardBytes}
	if r.stoppedInTime(s) {
		res.pinBytes = r.mostShardBytes()
	}
	return res
}

// FitsPinned is Fits for a pinned cut.
func (r *reservation) FitsPinned(v *store.Version, pageBytes int64) error {
	if r != nil && r.pinBytes > 0 && r.added(v, pageBytes) > r.pinBytes {
		return recovery.ErrOversized
	}
	return r.Fits(v, pageBytes)
}

// Fits is repair.Target.Fits.
func (r *reservation) Fits(v *store.Version, pageBytes int64) error {
	if r == nil || r.pinBytes > 0 {
		return nil
	}
	addedBytes := r.added(v, pageBytes)
	if addedBytes <= max(r.smallBytes, r.takenBytes) {
		return nil
	}
	if addedBytes > r.mostBytes {
		r.End(false)
		return recovery.ErrOversized
	}
	allBytes := r.room.takenBytes.Add(addedBytes - r.takenBytes)
	if r.takenBytes = addedBytes; allBytes > r.room.leftBytes.Load() {
		r.End(false)
		return errReserved
	}
	return nil
}

// End gives the reservation back. What is kept stays counted until the next review weighs it.
func (r *reservation) End(kept bool) {
	if r == nil {
		return
	}
	if kept {
		r.room.leftBytes.Add(-r.takenBytes)
	}
	assert.That(r.room.takenBytes.Add(-r.takenBytes) >= 0, "copies give back only the memory that they took")
	r.takenBytes = 0
}
