package space

import (
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps a node from running out of room for good. One that is short of disk or
// memory says so while it still has some. A shard takes puts only if two of its members
// have room, and deletes for as long as it has a quorum, since those are the way out.

const (
	// These count the free bytes beyond those that the store needs to get rid of its garbage.
	// A node is short of disk below shortBytes. Below fullBytes it takes no batches, and
	// so leads and attests nothing. Each ends once fullBytes more are free.
	shortBytes = 96 << 20
	fullBytes  = 32 << 20
	// ScarceBytes is therefore what a node needs to be sure that it is not short.
	ScarceBytes = shortBytes + fullBytes

	// The free space is measured at every pulse. With ampleBytes, more than a node
	// writes in that time, it is measured only every ampleInterval.
	ampleBytes    = 4 << 30
	ampleInterval = 2 * time.Second
)

// disk is what a node knows of its free space.
type disk struct {
	short, full bool
	clogged     bool  // the store's compactions wait for failed reads to pass, and its memory is used up
	spareBytes  int64 // beyond the store's reserve, and what is accepted and not yet stored
	// heldEditBytes is the memory that the store's list of the held epochs' edits takes.
	heldEditBytes int64
	measuring     bool
	measureAt     time.Duration
}

// Measure notices a disk that is filling up, and one that has room again.
func (r *Room) Measure() {
	s, now := &r.disk, r.env.Now()
	if s.measuring || now < s.measureAt {
		return
	}
	s.measuring, s.measureAt = true, now+peers.PulseInterval
	// What is accepted and not yet stored will take room in both logs.
	free, owedBytes := int64(math.MaxInt64), 2*(r.allowance.HeldBytes+r.commits.Bytes())
	clogged, held, heldEditBytes := false, r.held(), int64(0)
	r.env.Go(machine.Urgent, func() {
		clogged, heldEditBytes = r.store.Clogged(), r.store.EditBytesIn(held)
		// A file system that cannot say is full when a write says so.
		// The store's folder may be on another one than the WAL.
		for _, dir := range []string{r.dir, r.storeDir} {
			if usage, err := r.fs.GetDiskUsage(dir); err == nil {
				free = min(free, int64(usage.AvailBytes)-r.store.ReserveBytes())
			}
		}
	}, func() {
		below := func(was bool, free, limit int64) bool { return free < limit || was && free < limit+fullBytes }
		short, full := below(s.short, free-owedBytes, shortBytes), below(s.full, free, fullBytes)
		if short != s.short || full != s.full {
			r.env.Log().Warn("the disk's free space crossed the reserve", "short", short, "full", full, "spare_bytes", free)
		}
		if free-owedBytes > ampleBytes {
			s.measureAt = now + ampleInterval
		}
		s.measuring, s.short, s.full, s.clogged = false, short, full, clogged
		filled := r.HoldFillsMemory()
		if s.spareBytes, s.heldEditBytes = free-owedBytes, heldEditBytes; !filled && r.HoldFillsMemory() {
			r.env.Log().Warn("the epochs that are held for an archive fill this node's memory, so it is short of room; see 'shardroot status'")
		}
	})
}

// Full reports whether the node must take no batches, not even deletes.
func (r *Room) Full() bool { return r.log.Full() || r.disk.full || r.disk.clogged }

// Declines reports whether an outgrown node must not follow s, since other members' room lets puts go on
// adding to it. Those members are a quorum. A shard that refuses puts cannot grow, and needs the node for deletes.
// No node follows a shard that it has found too large to copy.
func (r *Room) Declines(s *shards.Shard) bool {
	return r.growing && (s.Lack == wire.NoReason || !s.Member()) || s.Oversized()
}

// reviewLacks finds out which shards must refuse puts.
func (r *Room) reviewLacks() {
	addedBytes, takesPuts := int64(0), false
	for _, s := range r.shards.Routes() {
		if s.Lack = r.lackOfRoom(s); s.Lack == wire.NoReason {
			addedBytes, takesPuts = addedBytes+r.presentWeight(s)-sizeOf(s).weight.outgrownBytes, true
		}
	}
	r.growing = r.outgrown != nil && addedBytes > r.maxShardBytes/16 || takesPuts && r.holdTakes(125)
}

// presentWeight returns the memory that s needs at its newest cut. A copy that has fallen behind
// cannot tell whether deletes have shrunk the shard, so the word of both other members counts for it.
func (r *Room) presentWeight(s *shards.Shard) (bytes int64) {
	const mostBytes = 1 << 40 // so that no word overflows a sum
	told := 0
	for _, id := range s.State().Members {
		if p := r.peers.Get(id); p != nil {
			if theirs, ok := peers.BytesOf(p.Pulse.Weights, s.Shard()); ok {
				told, bytes = told+1, max(bytes, min(theirs, mostBytes))
			}
		}
	}
	if told < 2 || s.Linked() {
		return sizeOf(s).weight.bytes
	}
	return bytes
}

// Lack returns what the node is short of, as the reason that a put is refused with.
func (r *Room) Lack() wire.Reason {
	switch {
	case r.log.Full() || r.disk.short || r.disk.full:
		return wire.DiskFull
	case r.outgrown != nil || r.disk.clogged || r.HoldFillsMemory():
		return wire.MemoryFull
	}
	return wire.NoReason
}

// DiskLeft is wire.Report.Room.
func (r *Room) DiskLeft() int64 {
	switch spare := r.disk.spareBytes; {
	case r.Lack() != wire.NoReason:
		return -1
	case spare == 0:
		return 0
	default:
		return max(1, spare-shortBytes)
	}
}

// MemoryLeft is wire.Report.MemoryRoom.
func (r *Room) MemoryLeft() int64 {
	if r.maxShardBytes == 0 {
		return 0
	}
	return max(1, r.maxShardBytes-r.headroom.need.ShardBytes)
}

// lackOfRoom returns what keeps s from having two members with room, if anything does.
func (r *Room) lackOfRoom(s *shards.Shard) (reason wire.Reason) {
	roomy := 0
	for _, id := range s.State().Members {
		lack := r.Lack()
		if id != r.session.Self() {
			p := r.peers.Get(id)
			if p == nil || p.Pulse.Lack == wire.NoReason && !r.peers.Able(id, s.Shard()) {
				continue
			}
			lack = p.Pulse.Lack
		}
		if lack == wire.NoReason {
			roomy++
		} else {
			reason = lack
		}
	}
	if roomy >= 2 {
		return wire.NoReason
	}
	return reason
}

// Stuck reports whether the node's disk or memory keeps it from making progress.
func (r *Room) Stuck() bool { return r.Full() || r.log.Stalled() }

// StuckIn reports whether they keep it from making progress in s.
func (r *Room) StuckIn(s *shards.Shard) bool { return r.Stuck() || r.Declines(s) }

// Unfit reports whether they do so in any shard, so that the node's replicas should go elsewhere if that lasts.
func (r *Room) Unfit() bool {
	return r.Stuck() || r.growing || slices.ContainsFunc(r.shards.Routes(), (*shards.Shard).Oversized)
}

// Refusal returns why the node as a whole has no room for writes, if it has none.
func (r *Room) Refusal() wire.Reason {
	switch {
	case r.Full():
		return r.Lack()
	case r.Stuck():
		return wire.Overloaded
	}
	return wire.NoReason
}

// DiskFull reports whether the disk is too full for batches.
func (r *Room) DiskFull() bool { return r.disk.full }

// NoteDiskFull takes a write's word for that, until the next measurement.
func (r *Room) NoteDiskFull() { r.disk.full = true }

// Cramped reports whether the node would soon be short of disk.
func (r *Room) Cramped() bool { return r.disk.spareBytes < shortBytes+2*fullBytes }

// FitsPastCuts reports whether the disk can take copies of past cuts. Memory does not count: a store that is
// clogged may be waiting for just the copy of a pin, and pins add nothing to what outgrows a node's memory.
func (r *Room) FitsPastCuts() bool {
	return r.Lack() != wire.DiskFull && !r.log.Stalled() && r.disk.spareBytes >= ScarceBytes
}
