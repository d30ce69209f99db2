package sealer

import (
	"cmp"
	"math"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lookups"
)

// This file divides a sealer's memory.

const (
	// shardWorkingBytes is for one shard that is written in every epoch: its records, claims, entries and notices.
	shardWorkingBytes = 20 << 10
	// A cached epoch is charged pastNumberBytes for each shard number, and pastRecordBytes more for each that is in use.
	pastNumberBytes, pastRecordBytes = 1 << 10, 512
	// The cache holds at least minHistory epochs.
	minHistory = 4
	// maxHistoryNumbers, in all cached epochs together, are as many as lookups have use for.
	maxHistoryNumbers = 256 << 10
	// While nothing is sealed, attestations gather in three places. Each has one part in backlogShare.
	backlogShare = 16
)

// NeededBytes returns the least Config.MemoryBytes for the shards in the sealer's log. Call it before the sealer runs.
func (s *Sealer) NeededBytes() int64 {
	if s.ledger == nil {
		return 0
	}
	return workingBytes(s.ledger.Shards)
}

func workingBytes(shards []*ledger.Shard) int64 { return records(shards) * shardWorkingBytes }

// records returns how many of the shard numbers are in use.
func records(shards []*ledger.Shard) (count int64) {
	for _, shard := range shards {
		if shard != nil {
			count++
		}
	}
	return count
}

// historyEpochs returns how many past epochs there is room for. It leaves as much for a backlog, and for their sketches.
func (c *Config) historyEpochs(shards []*ledger.Shard) int {
	numbers := int64(len(shards))
	roomBytes := (cmp.Or(c.MemoryBytes, math.MaxInt64) - workingBytes(shards)) / 2
	epochBytes := numbers*pastNumberBytes + records(shards)*pastRecordBytes
	return int(max(min(roomBytes/epochBytes, maxHistoryNumbers/numbers, lookups.MaxCached), minHistory))
}
