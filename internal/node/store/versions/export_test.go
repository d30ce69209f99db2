package versions

import (
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/gather"
)

const (
	RetainEpochs    = retainEpochs
	ListIncrements  = listIncrements
	MaxChainEdits   = maxChainEdits
	MinEditsRoom    = minEditsRoom
	RunSlots        = runSlots
	EditMemoryBytes = editMemoryBytes
)

func (s *Disk) Budget() *budget.Budget                      { return s.budget }
func (s *Disk) KeepsInMemory(shard uint32, seq uint64) bool { return s.keptChain(shard, seq) != nil }
func (s *Disk) NeededSegments() int                         { return len(s.editBytes) }
func (s *Disk) Pieces(shard uint32, seq uint64, run int) []gather.Piece {
	return s.shards[shard].piecesOf(seq, run)
}
func (s *Disk) SegmentOf(name NoteName) uint32       { return s.shelf[name].at.Segment() }
func (s *Disk) EditCount(shard uint32) int           { return len(s.shards[shard].edits) }
func (s *Disk) EditOffset(shard uint32, i int) int64 { return s.shards[shard].edits[i].at.Offset() }
func (s *Disk) EditRoom(shard uint32) int            { return cap(s.shards[shard].edits) }
func (s *Disk) CountedEdits() int                    { return s.editCount }
