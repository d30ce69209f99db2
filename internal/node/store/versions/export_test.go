package versions

import (
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/gather"
)

const (
	HoldEpochs      = holdEpochs
	ListEdits       = listEdits
	MaxChainSteps   = maxChainSteps
	MinStepsRoom    = minStepsRoom
	RunSlots        = runSlots
	StepMemoryBytes = stepMemoryBytes
)

func (s *Disk) Budget() *budget.Budget                      { return s.budget }
func (s *Disk) KeepsInMemory(shard uint32, seq uint64) bool { return s.keptChain(shard, seq) != nil }
func (s *Disk) NeededSegments() int                         { return len(s.stepBytes) }
func (s *Disk) Pieces(shard uint32, seq uint64, run int) []gather.Piece {
	return s.shards[shard].piecesOf(seq, run)
}
func (s *Disk) SegmentOf(name NoteName) uint32       { return s.shelf[name].at.Segment() }
func (s *Disk) StepCount(shard uint32) int           { return len(s.shards[shard].steps) }
func (s *Disk) StepOffset(shard uint32, i int) int64 { return s.shards[shard].steps[i].at.Offset() }
func (s *Disk) StepRoom(shard uint32) int            { return cap(s.shards[shard].steps) }
func (s *Disk) CountedSteps() int                    { return s.stepCount }
