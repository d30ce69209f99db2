package sealer

import (
	"cmp"
	"math"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file divides a sealer's memory.

const (
	// shardWorkingBytes is for one shard that is written in every epoch: its records, claims, entries and notices.
	shardWorkingBytes = 20 << 10
	// shardRecordBytes is for one shard in one cached epoch, with its sums.
	shardRecordBytes = 1 << 10
	// maxHistoryBytes is as much as lookups have use for.
	maxHistoryBytes = 256 << 20
	// While nothing is sealed, attestations gather in three places. Each has one part in backlogShare.
	backlogShare = 16
)

// sizeBacklogs makes the pool for so many shard numbers, and bounds it and the outbox.
func (s *Sealer) sizeBacklogs(shards int) {
	bytes := cmp.Or(s.MemoryBytes, math.MaxInt64) / backlogShare
	s.pool, s.outbox.MemoryBytes = newPool(shards, bytes), bytes
}

// NeededBytes returns the least Config.MemoryBytes for the shards in the sealer's log. Call it before the sealer runs.
func (s *Sealer) NeededBytes() int64 {
	if s.ledger == nil {
		return 0
	}
	return workingBytes(s.ledger.Shards)
}

func workingBytes(shards []*ledger.Shard) (bytes int64) {
	for _, shard := range shards {
		if shard != nil {
			bytes += shardWorkingBytes
		}
	}
	return bytes
}

// historyBytes returns the room for past epochs. It leaves as much for a backlog, and for their sketches.
func (s *Sealer) historyBytes(shards []*ledger.Shard) int64 {
	if s.MemoryBytes == 0 {
		return maxHistoryBytes
	}
	return min(max(0, s.MemoryBytes-workingBytes(shards))/2, maxHistoryBytes)
}
