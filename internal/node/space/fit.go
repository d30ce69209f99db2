package space

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file weighs the memory that grows with a node's shards and cannot be given up.

// What a replica holds however small the caches are, once it has led and been read.
const (
	replicaBytes = 12 << 10
	// epochsBytes is its part of the newest epochs, and of the notices and answers that a late node works on.
	// The fixed part of the budget has room for those of fewReplicas.
	epochsBytes, fewReplicas = 10 << 10, 64
	// pageBytes is for a page's digest, its place in the cache and its terms.
	pageBytes  = 320
	pointBytes = 64
	// A fence is in its table's index, and in the directories of the newest few versions.
	fenceCopies = 6
	// A page is worked on whole. Each core holds applyCopies of the one that it applies a batch to. Reads
	// and compactions have a part of the memory of their own, which the largest page may pass.
	applyCopies = 3
)

// limitFile has, in decimal, the Config.MaxShardBytes of the last start.
const limitFile = "memory"

// An OutgrownError says that a node's shards do not fit its memory.
type OutgrownError struct {
	Replicas, Pages int
	// LargestPageBytes is zero unless some page is large.
	LargestPageBytes int64
	// ShardBytes is the least Config.MaxShardBytes that holds them.
	ShardBytes int64

	bytesPerPage int64 // that one more adds
	// leastCountedBytes is the size up to which one more large page adds nothing.
	leastCountedBytes int64
}

func (e *OutgrownError) Error() string {
	size := ""
	if e.LargestPageBytes > 0 {
		size = fmt.Sprintf(" of up to %d KiB", e.LargestPageBytes>>10)
	}
	return fmt.Sprintf("%d replicas with %d pages%s do not fit the memory budget", e.Replicas, e.Pages, size)
}

// An extent is the size of a shard's newest known version. It outlasts the replica's
// base, so that a shard weighs as much while it is loaded or repaired.
type extent struct{ pages, fenceBytes int }

func extentOf(v *store.Version) extent { return extent{v.SlotsUsed(), v.FenceBytes()} }

// bytes returns what a replica of that extent needs, large pages aside.
func (e extent) bytes(params scheme.Params) int64 {
	pages := max(1, e.pages)
	keyed := min(params.Slots(), (pages+commitment.ChunkSlots-1)/commitment.ChunkSlots*commitment.ChunkSlots)
	return int64(replicaBytes + pages*pageBytes + e.fenceBytes*fenceCopies + keyed*slotKeyBytes(params))
}

func slotKeyBytes(params scheme.Params) int { return (2 + params.Levels()) * pointBytes }

// A weight is the memory that a shard needs now, and needed when its node was found to be outgrown.
type weight struct{ bytes, outgrownBytes int64 }

func measure(s *shards.Shard, v *store.Version) {
	if v != nil {
		sizeOf(s).extent = extentOf(v)
	}
}

// weigh returns what the node's shards need, with the writes under way that have been applied.
func (r *Room) weigh() *OutgrownError {
	need := &OutgrownError{Replicas: len(r.shards.All())}
	var largest []int64
	fenceBytes := 0
	for _, s := range r.shards.All() {
		var largeBytes int64
		if measure(s, s.NewestVersion()); s.Is(recovery.Absent) {
			sizeOf(s).extent = extent{}
		} else if largeBytes = r.store.LargestPageBytes(s.Shard()); largeBytes > 0 {
			largest = append(largest, largeBytes)
		}
		need.Pages, fenceBytes = need.Pages+max(1, sizeOf(s).extent.pages), fenceBytes+sizeOf(s).extent.fenceBytes
		bytes := sizeOf(s).extent.bytes(r.params)
		if need.Replicas > fewReplicas {
			bytes += epochsBytes
		}
		need.ShardBytes, sizeOf(s).weight.bytes = need.ShardBytes+bytes, bytes+(applyCopies+1)*largeBytes
	}
	need.bytesPerPage = int64(pageBytes + slotKeyBytes(r.params) + fenceBytes*fenceCopies/max(1, need.Pages))
	slices.SortFunc(largest, func(a, b int64) int { return cmp.Compare(b, a) })
	for _, size := range largest[:min(len(largest), r.env.Cores())] {
		need.LargestPageBytes = max(need.LargestPageBytes, size)
		need.ShardBytes += applyCopies * size
	}
	if len(largest) >= r.env.Cores() {
		need.leastCountedBytes = largest[r.env.Cores()-1]
	}
	need.ShardBytes += need.LargestPageBytes
	return need
}

// CheckStoredFit refuses a store that was filled under a larger limit and does not fit this
// one, before any of it is loaded. It allows an eighth more of both. A node always starts on what it
// accepted under its own limit, however far that is passed, since only then can it take deletes.
func (r *Room) CheckStoredFit() error {
	limitBytes, path := r.maxShardBytes, r.fs.PathJoin(r.dir, limitFile)
	if limitBytes == 0 {
		return nil
	}
	for _, s := range r.shards.All() {
		measure(s, r.store.Newest(s.Shard()))
	}
	// Without a readable file the limit counts as unchanged.
	text, _ := durable.ReadFile(r.fs, path)
	lastBytes, _ := strconv.ParseInt(string(text), 10, 64)
	if need := r.weigh(); min(lastBytes, need.ShardBytes) > limitBytes/8*9 {
		return need
	}
	if lastBytes == limitBytes {
		return nil
	}
	// The old figure goes first, since a full disk may not take the new one.
	err := r.fs.Remove(path)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = durable.WriteFile(r.fs, path, strconv.AppendInt(nil, limitBytes, 10))
	}
	if err != nil && !durable.IsFull(err) {
		return fmt.Errorf("noting the memory budget: %w", err)
	}
	return nil
}

// reviewFit stops a node from growing past its memory. It is then short of room, as
// with a disk that is nearly full, and goes on serving proofs.
func (r *Room) reviewFit(need *OutgrownError) {
	limitBytes := r.maxShardBytes
	if limitBytes == 0 {
		return
	}
	r.headroom.need = *need
	r.headroom.leftBytes.Store(r.mostShardBytes() - need.ShardBytes)
	r.allowance.FittingWrites = fittingWrites(need, limitBytes, r.session.Settings().PageRecords, int64(r.allowance.Speed.WriteBytes()))
	if need.ShardBytes <= limitBytes {
		need = nil
	} else if r.outgrown == nil {
		for _, s := range r.shards.All() {
			sizeOf(s).weight.outgrownBytes = sizeOf(s).weight.bytes
		}
	}
	if isNews(r.outgrown, need) {
		r.outgrown = need
		r.tellOutgrown(need)
	}
}

// fittingWrites returns how many writes a node may lead before it knows what they add. If all
// are inserts, and its two peers lead as many, its shards end a sixteenth past their limit.
// That also holds if all go to its largest page, and their keys are as long as a write of writeBytes can have.
func fittingWrites(need *OutgrownError, limitBytes int64, pageRecords int, writeBytes int64) int64 {
	leftBytes := max(0, limitBytes-need.ShardBytes) + limitBytes/16
	pages := leftBytes / max(1, need.bytesPerPage)
	writes := pages * int64(max(1, pageRecords/2)) / 3
	if need.LargestPageBytes > 0 {
		writes = min(writes, leftBytes/((applyCopies+1)*(rows.EntryBytes+min(writeBytes, wire.MaxKeyBytes))))
	}
	return max(1, writes)
}

// isNews reports whether now differs enough from what was last told. The writes that
// were under way still land, so the first figure may be too low.
func isNews(told, now *OutgrownError) bool {
	if told == nil || now == nil {
		return told != now
	}
	return now.ShardBytes > told.ShardBytes+told.ShardBytes/64
}

// Weight returns the memory that s needed at the last review.
func (r *Room) Weight(s *shards.Shard) int64 { return sizeOf(s).weight.bytes }

// OutgrownBytes returns by how much the shards then needed more than their limit, or zero if they fitted.
func (r *Room) OutgrownBytes() int64 {
	if r.outgrown == nil {
		return 0
	}
	return r.headroom.need.ShardBytes - r.maxShardBytes
}
