package sealer

import (
	"cmp"
	"math"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lookups"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// This file divides a sealer's memory.

const (
	// shardWorkingBytes is for one shard that is written in every epoch: its records, claims, entries and notices.
	shardWorkingBytes = 20 << 10
	// A cached epoch is charged pastNumberBytes for each shard number, and pastRecordBytes more for each that is in use.
	pastNumberBytes, pastRecordBytes = 1 << 10, 512
	// The cache may hold minHistory epochs however small the budget, for as long as the account has the memory free.
	minHistory = 4
	// maxHistoryNumbers, in all cached epochs together, are as many as lookups have use for.
	maxHistoryNumbers = 256 << 10
	// While nothing is sealed, attestations gather in three places. Each has one part in backlogShare.
	backlogShare = 16
	// The transactions of one epoch have one part in offerShare.
	offerShare = 4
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
	return int(max(min(roomBytes/epochBytes(shards), maxHistoryNumbers/numbers, lookups.MaxCached), minHistory))
}

func epochBytes(shards []*ledger.Shard) int64 {
	return int64(len(shards))*pastNumberBytes + records(shards)*pastRecordBytes
}

// The log and the backlogs have their own bounds, and cannot give way: a sealer that dropped them would stall, and then
// hold more. As they grow they take the free memory, and so the past epochs and the ports give way in their place.
type claims struct{ past, log, backlogs *memory.Claim }

func openClaims(a *memory.Account) claims {
	open := func(name string) *memory.Claim { return a.Open(name, 0, math.MaxInt64) }
	return claims{past: open("past_epochs"), log: open("log"), backlogs: open("backlogs")}
}

// chargeMemory follows each tick, since a sealer needs it most while nothing is sealed.
func (s *Sealer) chargeMemory() {
	s.claims.log.Set(s.log.HeldBytes())
	s.claims.backlogs.Set(s.outbox.HeldBytes() + s.proposer.BacklogBytes())
	s.lookups.Trim()
}
