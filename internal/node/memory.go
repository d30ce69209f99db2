package node

import (
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file keeps a node within its memory. Caches and queues have fixed parts of
// it. What grows with the load is measured, and taken from the page cache and then
// from new writes. What grows with the shards cannot be given up, and has a limit.

// The parts of Config.MemoryBytes, in percent.
const (
	storeMemoryPercent = 55
	termsMemoryPercent = 15
	readsMemoryPercent = 10
	batchMemoryPercent = 10
	relayMemoryPercent = 5  // only while shards are copied
	hotMemoryPercent   = 15 // up to twice, and only while a shard is hot
)

// What a replica holds however small the caches are, once it has led and been read.
const (
	replicaBytes = 12 << 10
	// pageBytes is for a page's digest, its place in the cache and its terms.
	pageBytes  = 320
	pointBytes = 64
	// A fence is in its table's index, and in the directories of the newest few versions.
	fenceCopies = 6
)

func (n *Node) memory(percent int64) int64 { return n.config.MemoryBytes * percent / 100 }

// Squeeze tells the node that its process holds overBytes more than is best, or if that is
// negative how much more it may. If its caches cannot bring that down to slackBytes, it reports
// that it is short, and takes few writes until a later call. Any goroutine may call it.
func (n *Node) Squeeze(overBytes, slackBytes int64) (short bool) {
	short = n.store.Squeeze(overBytes, slackBytes) > slackBytes
	n.short.Store(short)
	// The window's terms of full-size shards outgrow their part, and take what they lack
	// from the page cache. So do a hot shard's pages.
	if short {
		n.terms.Stretch(0)
		n.reads.Stretch(0)
	} else {
		n.terms.Stretch(n.memory(termsMemoryPercent))
		n.reads.Stretch(n.memory(hotMemoryPercent))
	}
	return short
}

// An OutgrownError says that a node's shards do not fit its memory.
type OutgrownError struct {
	Replicas, Pages int
	// ShardBytes is the least Config.MaxShardBytes that holds them.
	ShardBytes int64
}

func (e *OutgrownError) Error() string {
	return fmt.Sprintf("%d replicas with %d pages do not fit the memory budget", e.Replicas, e.Pages)
}

// weigh returns an error if the node's shards need more than limitBytes.
func (n *Node) weigh(limitBytes int64, versionOf func(*shard) *store.Version) *OutgrownError {
	if limitBytes == 0 {
		return nil
	}
	params := n.config.Keys.Manifest().Params
	need := OutgrownError{Replicas: len(n.ordered)}
	for _, s := range n.ordered {
		pages, fenceBytes := 1, 0
		if v := versionOf(s); v != nil {
			pages, fenceBytes = v.SlotsUsed(), v.FenceBytes()
		}
		keyed := min(params.Slots(), (pages+commitment.ChunkSlots-1)/commitment.ChunkSlots*commitment.ChunkSlots)
		need.Pages += pages
		need.ShardBytes += int64(replicaBytes + pages*pageBytes + fenceBytes*fenceCopies + keyed*(2+params.Levels())*pointBytes)
	}
	if need.ShardBytes <= limitBytes {
		return nil
	}
	return &need
}

// checkStoredFit refuses a store that would not fit, before any of it is loaded. It
// allows an eighth more, so that a node that stopped growing can start again and serve.
func (n *Node) checkStoredFit() error {
	if err := n.weigh(n.config.MaxShardBytes/8*9, func(s *shard) *store.Version { return n.store.Newest(s.Shard()) }); err != nil {
		return err
	}
	return nil
}

// reviewFit stops a node from growing past its memory. It is then short of room, as
// with a disk that is nearly full, and goes on serving proofs.
func (n *Node) reviewFit() {
	err := n.weigh(n.config.MaxShardBytes, func(s *shard) *store.Version {
		if s.Base() == nil {
			return nil
		}
		return s.Base().Version
	})
	if isNews(n.outgrown, err) {
		n.outgrown = err
		n.config.Outgrown(err)
	}
}

// isNews reports whether now differs enough from what was last told. The writes that
// were under way still land, so the first figure may be far too low.
func isNews(told, now *OutgrownError) bool {
	if told == nil || now == nil {
		return told != now
	}
	return now.ShardBytes > told.ShardBytes+told.ShardBytes/64
}
