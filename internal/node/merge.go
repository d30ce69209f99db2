package node

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file is a primary's part in a merge (M3), and every node's in the reuse of a shard number (M6).

// A mergePlan is a primary's progress toward a merge that the sealers have reserved.
type mergePlan struct {
	fetching bool
	checked  *wire.Merge // nil until it has the neighbour's records
	due      bool        // the epoch's last writes have had their turn
}

// fetchNeighbour gets the records that s is to absorb, from the first member whose answer gives the sealed commitment.
func (n *Node) fetchNeighbour(s *shard) {
	if !s.Ready() || tracked(s).merge.fetching || tracked(s).merge.checked != nil {
		return
	}
	tracked(s).merge.fetching = true
	next, generation, params := s.State().Absorbs, s.State().Generation, n.config.Keys.Manifest().Params
	var checked *wire.Merge
	n.env.Go(machine.Urgent, func() {
		request := &wire.RepairRequest{Shard: next.Shard, Seq: next.Seq, Part: wire.ContentsPart}
		for i := range next.Members {
			// Each attempt begins with another, so that one which never answers cannot use them all up.
			id, ask := next.Members[(uint64(i)+generation)%uint64(len(next.Members))], n.env.Call
			if id == n.config.Self {
				ask = n.Answer
			}
			if contents, err := wire.As[*wire.Contents](ask(id, request)); err == nil {
				m := &wire.Merge{From: next.Shard, Hi: next.Hi, Contents: *contents}
				if m.WellFormed() && repair.DataOf(params, m) == next.Data {
					checked = m
					return
				}
			}
		}
	}, func() {
		if tracked(s).merge.fetching = false; s.State().Generation == generation {
			tracked(s).merge.checked = checked
			n.shards.Touch(s)
		}
	})
}

// readyToMerge reports whether a primary needs only its turn.
func readyToMerge(s *shard) bool { return tracked(s).merge.checked != nil && s.Lack == wire.NoReason }

func (n *Node) onReuses(m *wire.Reuses) {
	for _, reuse := range m.List {
		if s := n.shards.Get(reuse.Shard); s != nil {
			s.LearnFirstSeq(reuse.FirstSeq)
		}
	}
}

// awaitsNumber reports whether s is to retire nothing for now, because it splits to a number under which the node has
// an earlier shard. The upper half would be left out, and the other members may be leaving it out too.
func (n *Node) awaitsNumber(s *shard) bool {
	tracked(s).split.awaitsNumber = slices.ContainsFunc(s.After(0), func(b *replica.Batch) bool {
		split := b.Body.Split()
		if split == nil || split.FirstSeq == 0 {
			return false
		}
		half := n.shards.Get(split.To)
		if half != nil {
			half.LearnFirstSeq(split.FirstSeq) // A batch is in the chain only if the sealers have said the same.
		}
		return n.upkeep.dropping || half != nil && n.recovery.Precedes(half.Copy, split.FirstSeq)
	})
	return tracked(s).split.awaitsNumber
}

// eraseOutlived deletes the copies of shards whose numbers have been spare since.
func (n *Node) eraseOutlived() {
	var numbers []uint32
	for _, s := range n.shards.All() {
		if tracked(s).split.awaitsNumber {
			n.shards.Touch(s)
		}
		if !n.upkeep.dropping && n.recovery.Outlived(s.Copy) && n.commits.Deletable(s) {
			n.commits.Withdraw(s)
			n.recovery.Erase(s.Copy)
			tracked(s).aging, numbers = nil, append(numbers, s.Shard())
		}
	}
	if len(numbers) > 0 {
		n.dropErased(numbers, wire.KeyRange{}) // Only the next notice tells who has their keys now.
	}
}

// dropErased deletes what the store has of some copies that have been erased, but for clues to some keys. No repair starts meanwhile.
func (n *Node) dropErased(numbers []uint32, toMend ...wire.KeyRange) {
	n.log.AddDropped(numbers)
	n.upkeep.dropping = true
	var err error
	n.env.Go(machine.Urgent, func() {
		for _, number := range numbers {
			n.store.KeepClues(number, toMend)
			err = errors.Join(err, n.store.Drop(number))
		}
	}, func() {
		if n.upkeep.dropping = false; err != nil {
			n.env.Log().Warn("some files of deleted replicas stay for now", "error", err)
		}
	})
}
