package upkeep

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/ids"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// pruneEpochs is how often each shard's history is trimmed to the window. That is done for pruneShards or more at once.
const pruneEpochs, pruneShards = 16, 16

// Age lets go of what has left the proof window (R16), for a part of the
// shards each epoch, and of the shards that have left the node.
func (u *Upkeep) Age() {
	u.dropShards()
	u.forgetClues()
	u.ids.Forget()
	turn := func(place int) bool {
		return (uint64(place/pruneShards+u.session.Self().Number())+u.session.Epoch())%pruneEpochs == 0
	}
	// A commit is followed by this anyway, and a light node has otherwise only what the passing of the window leaves.
	if !u.commits.Queued() && (!u.peers.Light() || turn(0)) || u.room.Full() {
		u.commits.Tidy()
	}
	oldest := u.session.WindowStart()
	if u.dropStale(oldest); u.pruning {
		return
	}
	type dueShard struct {
		number         uint32
		seqs, unplaced []uint64 // of its pins
	}
	var due []dueShard
	for i, s := range u.shards.All() {
		if !turn(i) {
			continue
		}
		seqs, unplaced := u.recovery.AgePins(s.Copy)
		if s.Member() && !s.Serves() && u.peers.Vital(s) && (u.room.Lack() != wire.DiskFull || u.peers.AbleMembers(s) == 0) {
			continue // A peer that is further behind may need its old pages, to replay the batches that mend it.
		}
		// One that is not ready may be waiting for the room that this makes.
		if due = append(due, dueShard{s.Shard(), seqs, unplaced}); !s.Ready() {
			continue
		}
		s.ForgetIDs(u.ids.OldestKept(u.session.Epoch()))
		if aging := stateOf(s).aging; len(aging) == 0 || aging[len(aging)-1].Seq != s.Base().Seq {
			stateOf(s).aging = append(aging, wire.Mark{Seq: s.Base().Seq, Epoch: u.session.Epoch()})
		}
		for len(stateOf(s).aging) > 0 && stateOf(s).aging[0].Epoch <= oldest {
			s.Prover.Forget(stateOf(s).aging[0].Seq)
			stateOf(s).aging = stateOf(s).aging[1:]
		}
	}
	if len(due) == 0 || oldest == 0 {
		return
	}
	u.pruning = true
	oldestID, toMend := u.ids.OldestStored(), u.keysToMend()
	u.env.Go(machine.Upkeep, func() {
		for _, s := range due {
			u.store.KeepNotes(s.number, oldestID)
			u.store.Pin(s.number, s.seqs)
			u.store.KeepClues(s.number, toMend)
			u.store.Prune(s.number, oldest, s.unplaced)
		}
	}, func() { u.pruning = false })
}

// dropShards deletes the shards that committed state no longer gives this node
// in any role (R12). A split's upper half is read from its parent until it is
// committed, so nothing is recovering meanwhile.
func (u *Upkeep) dropShards() {
	gone := func(s *shards.Shard) bool { return u.recovery.Gone(s.Copy) && u.commits.Deletable(s) }
	if u.dropping || u.recovery.Busy() || !slices.ContainsFunc(u.shards.All(), gone) {
		return
	}
	var dropped []uint32
	for _, s := range u.shards.All() {
		if gone(s) {
			u.commits.Withdraw(s)
			assert.That(s.AtRest(), "no job uses a shard that is deleted")
			u.recovery.Remove(s.Copy)
			s.Evict()
			dropped = append(dropped, s.Shard())
			u.shards.Remove(s)
			if s.Prover != nil {
				s.Prover.Close()
			}
		}
	}
	u.shards.Reorder()
	u.log.AddDropped(dropped)
	u.dropping = true
	var left []uint32
	shelve, shelved, toMend := u.ids.ShelveForHalves(), true, u.keysToMend()
	u.env.Go(machine.Urgent, func() {
		for _, number := range dropped {
			shelved = shelve(number) && shelved
			u.store.KeepClues(number, toMend)
			if err := errors.Join(u.store.Drop(number), u.keys.Remove(number)); err != nil {
				u.env.Log().Warn("a shard that has left was not deleted, and will be tried again", "shard", number, "error", err)
				left = append(left, number)
			}
		}
	}, func() {
		u.dropping = false
		for _, s := range u.shards.All() {
			if !shelved {
				ids.Owe(s)
			}
		}
		for _, number := range left {
			u.shards.Add(number).PartlyErased()
		}
		u.shards.Reorder()
	})
}

// dropErased deletes what the store has of some copies that have been erased, but for clues to some keys. No repair starts meanwhile.
func (u *Upkeep) dropErased(numbers []uint32, toMend ...wire.KeyRange) {
	u.log.AddDropped(numbers)
	u.dropping = true
	var err error
	u.env.Go(machine.Urgent, func() {
		for _, number := range numbers {
			u.store.KeepClues(number, toMend)
			err = errors.Join(err, u.store.Drop(number))
		}
	}, func() {
		if u.dropping = false; err != nil {
			u.env.Log().Warn("some files of deleted replicas stay for now", "error", err)
		}
	})
}
