package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file weighs the memory that grows with a node's shards and cannot be given up.

// What a replica holds however small the caches are, once it has led and been read.
const (
	replicaBytes = 12 << 10
	// pageBytes is for a page's digest, its place in the cache and its terms.
	pageBytes  = 320
	pointBytes = 64
	// A fence is in its table's index, and in the directories of the newest few versions.
	fenceCopies = 6
	// A page is worked on whole. Each core holds applyCopies of the one that it applies a batch to. Reads
	// and folds have a part of the memory of their own, which the largest page may pass.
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

func measure(s *shard, v *store.Version) {
	if v != nil {
		tracked(s).extent = extentOf(v)
	}
}

// weigh returns what the node's shards need, with the writes under way that have been applied.
func (n *Node) weigh() *OutgrownError {
	params := n.config.Keys.Manifest().Params
	need := &OutgrownError{Replicas: len(n.shards.All())}
	var largest []int64
	fenceBytes := 0
	for _, s := range n.shards.All() {
		var largeBytes int64
		if measure(s, s.NewestVersion()); s.Is(recovery.Absent) {
			tracked(s).extent = extent{}
		} else if largeBytes = n.store.LargestPageBytes(s.Shard()); largeBytes > 0 {
			largest = append(largest, largeBytes)
		}
		need.Pages, fenceBytes = need.Pages+max(1, tracked(s).extent.pages), fenceBytes+tracked(s).extent.fenceBytes
		bytes := tracked(s).extent.bytes(params)
		need.ShardBytes, tracked(s).weight.bytes = need.ShardBytes+bytes, bytes+(applyCopies+1)*largeBytes
	}
	need.bytesPerPage = int64(pageBytes + slotKeyBytes(params) + fenceBytes*fenceCopies/max(1, need.Pages))
	slices.SortFunc(largest, func(a, b int64) int { return cmp.Compare(b, a) })
	for _, size := range largest[:min(len(largest), n.env.Cores())] {
		need.LargestPageBytes = max(need.LargestPageBytes, size)
		need.ShardBytes += applyCopies * size
	}
	if len(largest) >= n.env.Cores() {
		need.leastCountedBytes = largest[n.env.Cores()-1]
	}
	need.ShardBytes += need.LargestPageBytes
	return need
}

// checkStoredFit refuses a store that was filled under a larger limit and does not fit this
// one, before any of it is loaded. It allows an eighth more of both. A node always starts on what it
// accepted under its own limit, however far that is passed, since only then can it take deletes.
func (n *Node) checkStoredFit() error {
	limitBytes, path := n.config.MaxShardBytes, n.fs.PathJoin(n.dir, limitFile)
	if limitBytes == 0 {
		return nil
	}
	for _, s := range n.shards.All() {
		measure(s, n.store.Newest(s.Shard()))
	}
	// Without a readable file the limit counts as unchanged.
	text, _ := durable.ReadFile(n.fs, path)
	lastBytes, _ := strconv.ParseInt(string(text), 10, 64)
	if need := n.weigh(); min(lastBytes, need.ShardBytes) > limitBytes/8*9 {
		return need
	}
	if lastBytes == limitBytes {
		return nil
	}
	// The old figure goes first, since a full disk may not take the new one.
	err := n.fs.Remove(path)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = durable.WriteFile(n.fs, path, strconv.AppendInt(nil, limitBytes, 10))
	}
	if err != nil && !durable.IsFull(err) {
		return fmt.Errorf("noting the memory budget: %w", err)
	}
	return nil
}

// reviewFit stops a node from growing past its memory. It is then short of room, as
// with a disk that is nearly full, and goes on serving proofs.
func (n *Node) reviewFit() {
	need := n.weigh()
	n.terms.Hold(need.Pages)
	for _, s := range n.shards.All() {
		if s.Prover != nil {
			s.Prover.ReviewRakes()
		}
	}
	n.reads.SetLargestPage(need.LargestPageBytes)
	limitBytes := n.config.MaxShardBytes
	if limitBytes == 0 {
		return
	}
	n.headroom.need = *need
	n.headroom.leftBytes.Store(n.mostShardBytes() - need.ShardBytes)
	n.allowance.FittingWrites = fittingWrites(need, limitBytes, n.config.Settings.PageRecords)
	if need.ShardBytes <= limitBytes {
		need = nil
	} else if n.outgrown == nil {
		for _, s := range n.shards.All() {
			tracked(s).weight.outgrownBytes = tracked(s).weight.bytes
		}
	}
	if isNews(n.outgrown, need) {
		n.outgrown = need
		n.config.Outgrown(need)
	}
}

// fittingWrites returns how many writes a node may lead before it knows what they add. If all
// are inserts, and its two peers lead as many, its shards end a sixteenth past their limit.
func fittingWrites(need *OutgrownError, limitBytes int64, pageRecords int) int64 {
	leftBytes := max(0, limitBytes-need.ShardBytes) + limitBytes/16
	pages := leftBytes / max(1, need.bytesPerPage)
	return max(1, pages*int64(max(1, pageRecords/2))/3)
}

// isNews reports whether now differs enough from what was last told. The writes that
// were under way still land, so the first figure may be too low.
func isNews(told, now *OutgrownError) bool {
	if told == nil || now == nil {
		return told != now
	}
	return now.ShardBytes > told.ShardBytes+told.ShardBytes/64
}
