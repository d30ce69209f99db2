package upkeep

import (
	"slices"

	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file is for a replica that is far behind. That keeps its old records beside
// the new ones, so on a full disk it gives them up, and is copied anew.

// A stale copy goes only if it is larger than its shard by one part in staleShare, and by staleBytes.
// Otherwise a node that is too small for its shards would copy them again and again.
const (
	staleShare = 16
	staleBytes = 1 << 20
)

// expendable returns the present size of s, if this node's copy of it proves no epoch of the window
// and no pin, and two other members hold the sealed cut.
func (u *Upkeep) expendable(s *shards.Shard, oldestEpoch uint64) (sizeBytes int64, ok bool) {
	if !u.recovery.ProvesNothing(s.Copy, oldestEpoch) || !u.commits.Deletable(s) {
		return 0, false
	}
	holders := 0
	for _, id := range s.State().Members {
		if !u.peers.Proves(id, s.Shard()) {
			continue
		}
		if theirs, holds := peers.BytesOf(u.peers.Get(id).Pulse.Holds, s.Shard()); holds {
			holders, sizeBytes = holders+1, max(sizeBytes, theirs)
		}
	}
	return sizeBytes, holders >= 2
}

// dropStale runs each epoch. A full node takes no deletes and makes no repair, so nothing else would
// turn the records of a replica that is behind into garbage.
func (u *Upkeep) dropStale(oldestEpoch uint64) {
	type copyOf struct {
		shard     *shards.Shard
		number    uint32
		sizeBytes int64
		queued    bool
	}
	var stale []copyOf
	u.recovery.ReviewStale()
	for _, s := range u.shards.All() {
		if u.room.DiskFull() && !u.dropping {
			if sizeBytes, ok := u.expendable(s, oldestEpoch); ok {
				stale = append(stale, copyOf{s, s.Shard(), sizeBytes, s.Commits > 0})
			}
		}
	}
	if len(stale) == 0 {
		return
	}
	u.dropping = true // No repair starts meanwhile.
	u.env.Go(machine.Urgent, func() {
		stale = slices.DeleteFunc(stale, func(c copyOf) bool {
			// An upper half that waits for its own rows keeps all its parent's.
			_, stored := u.store.StoredSeq(c.number)
			return (stored || !c.queued) && u.store.HeldBytes(c.number) < c.sizeBytes+c.sizeBytes/staleShare+staleBytes
		})
	}, func() {
		var numbers []uint32
		for _, c := range stale {
			if _, ok := u.expendable(c.shard, oldestEpoch); ok {
				u.env.Log().Warn("the disk is full, so a replica that is far behind is deleted and will be copied anew", "shard", c.number)
				u.commits.Withdraw(c.shard)
				u.recovery.Erase(c.shard.Copy)
				stateOf(c.shard).aging = nil
				numbers = append(numbers, c.number)
			}
		}
		u.dropErased(numbers)
	})
}
