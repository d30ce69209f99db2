package upkeep

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file is every node's part in the reuse of a shard number (M6).

// LearnReuses takes a sealer's word on which numbers have been used again.
func (u *Upkeep) LearnReuses(m *wire.Reuses) {
	for _, reuse := range m.List {
		if s := u.shards.Get(reuse.Shard); s != nil {
			s.LearnFirstSeq(reuse.FirstSeq)
		}
	}
}

// AwaitsNumber reports whether s is to retire nothing for now, because it splits to a number under which the node has
// an earlier shard. The upper half would be left out, and the other members may be leaving it out too.
func (u *Upkeep) AwaitsNumber(s *shards.Shard) bool {
	stateOf(s).awaitsNumber = slices.ContainsFunc(s.After(0), func(b *replica.Batch) bool {
		split := b.Body.Split()
		if split == nil || split.FirstSeq == 0 {
			return false
		}
		half := u.shards.Get(split.To)
		if half != nil {
			half.LearnFirstSeq(split.FirstSeq) // A batch is in the chain only if the sealers have said the same.
		}
		return u.dropping || half != nil && u.recovery.Precedes(half.Copy, split.FirstSeq)
	})
	return stateOf(s).awaitsNumber
}

// EraseOutlived deletes the copies of shards whose numbers have been spare since.
func (u *Upkeep) EraseOutlived() {
	var numbers []uint32
	for _, s := range u.shards.All() {
		if stateOf(s).awaitsNumber {
			u.shards.Touch(s)
		}
		if !u.dropping && u.recovery.Outlived(s.Copy) && u.commits.Deletable(s) {
			u.commits.Withdraw(s)
			u.recovery.Erase(s.Copy)
			stateOf(s).aging, numbers = nil, append(numbers, s.Shard())
		}
	}
	if len(numbers) > 0 {
		u.dropErased(numbers, wire.KeyRange{}) // Only the next notice tells who has their keys now.
	}
}
