package node

import (
	"slices"

	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A replica that is far behind keeps its old records beside the new ones, so on a full disk it gives them up, and is copied anew.

// A stale copy goes only if it is larger than its shard by one part in staleShare, and by staleBytes.
// Otherwise a node that is too small for its shards would copy them again and again.
const (
	staleShare = 16
	staleBytes = 1 << 20
)

// expendable returns the present size of s, if this node's copy of it proves no epoch of the window
// and no pin, and two other members hold the sealed cut.
func (n *Node) expendable(s *shard, oldestEpoch uint64) (sizeBytes int64, ok bool) {
	if !n.recovery.ProvesNothing(s.Copy, oldestEpoch) || !n.commits.Deletable(s) {
		return 0, false
	}
	holders := 0
	for _, id := range s.State().Members {
		if !n.peers.Able(id, s.Shard()) {
			continue
		}
		if theirs, holds := peers.BytesOf(n.peers.Get(id).Pulse.Holds, s.Shard()); holds {
			holders, sizeBytes = holders+1, max(sizeBytes, theirs)
		}
	}
	return sizeBytes, holders >= 2
}

// dropStale runs each epoch. A full node takes no deletes and makes no repair, so nothing else would
// turn the records of a replica that is behind into garbage.
func (n *Node) dropStale(oldestEpoch uint64) {
	type copyOf struct {
		*shard
		number    uint32
		sizeBytes int64
		queued    bool
	}
	var stale []copyOf
	n.recovery.ReviewStale()
	for _, s := range n.shards.All() {
		if n.room.DiskFull() && !n.upkeep.dropping {
			if sizeBytes, ok := n.expendable(s, oldestEpoch); ok {
				stale = append(stale, copyOf{s, s.Shard(), sizeBytes, s.Commits > 0})
			}
		}
	}
	if len(stale) == 0 {
		return
	}
	n.upkeep.dropping = true // No repair starts meanwhile.
	n.env.Go(machine.Urgent, func() {
		stale = slices.DeleteFunc(stale, func(c copyOf) bool {
			// An upper half that waits for its own rows keeps all its parent's.
			_, stored := n.store.StoredSeq(c.number)
			return (stored || !c.queued) && n.store.HeldBytes(c.number) < c.sizeBytes+c.sizeBytes/staleShare+staleBytes
		})
	}, func() {
		var numbers []uint32
		for _, c := range stale {
			if _, ok := n.expendable(c.shard, oldestEpoch); ok {
				n.env.Log().Warn("the disk is full, so a replica that is far behind is deleted and will be copied anew", "shard", c.Shard())
				n.commits.Withdraw(c.shard)
				n.recovery.Erase(c.Copy)
				tracked(c.shard).aging = nil
				numbers = append(numbers, c.Shard())
			}
		}
		n.dropErased(numbers)
	})
}
