package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file asks the sealers for the cuts that replicas have logged, but whose seals they missed. A replica
// stores those before it is repaired, and also if it has since been replaced (R9, R16).

// missedEpochs is for how many epochs repairs wait for sealers that go on sealing, but do not name a past cut.
const missedEpochs = 8

type missedWork struct {
	asking   bool
	askAt    time.Duration
	giveUpAt uint64 // an epoch, or zero if the last requests were answered
}

// missed returns the next provable epoch to ask about for s, and whether there is one.
func (n *Node) missed(s *shard) (epoch uint64, ok bool) {
	epoch, ok = s.Missed()
	if i, _ := slices.BinarySearch(n.pins, epoch); i < len(n.pins) && n.pins[i] < n.session.windowStart {
		return n.pins[i], ok
	}
	return max(epoch, n.session.windowStart), ok
}

func (n *Node) askMissed() {
	w := &n.recovery.missed
	if w.asking || n.env.Now() < w.askAt {
		return
	}
	// The window may have moved on when the answers come, so each shard takes the one that was asked for it.
	var epochs []uint64
	asked := map[*shard]uint64{}
	for _, s := range n.ordered {
		if epoch, ok := n.missed(s); ok {
			if asked[s] = epoch; !slices.Contains(epochs, epoch) {
				epochs = append(epochs, epoch)
			}
		}
	}
	if len(epochs) == 0 {
		w.giveUpAt = 0
		return
	}
	// The read path keeps each answer as its record of that epoch, so it is asked for every shard.
	numbers := make([]uint32, len(n.ordered))
	for i, s := range n.ordered {
		numbers[i] = s.Shard()
	}
	got := map[uint64][]wire.SealedShard{}
	w.asking = true
	n.env.Go(machine.Urgent, func() {
		for _, epoch := range epochs {
			if shards, err := n.reads.Cuts(epoch, numbers); err == nil {
				got[epoch] = shards
			}
		}
	}, func() {
		if w.asking = false; len(got) == len(epochs) {
			w.giveUpAt = 0
		} else if w.askAt = n.env.Now() + retryWait; w.giveUpAt == 0 {
			w.giveUpAt = n.epoch + missedEpochs
		}
		for _, s := range n.ordered {
			if epoch, ok := asked[s]; ok {
				n.learnMissed(s, epoch, got)
			}
		}
		n.askMissed()
	})
}

// learnMissed takes the cut of s at an epoch from the sealers' answers, unless s has got past that meanwhile.
func (n *Node) learnMissed(s *shard, epoch uint64, got map[uint64][]wire.SealedShard) {
	if first, ok := s.Missed(); !ok || first > epoch {
		return
	}
	shards, answered := got[epoch]
	i := slices.IndexFunc(shards, func(then wire.SealedShard) bool { return then.Shard == s.Shard() })
	switch giveUpAt := n.recovery.missed.giveUpAt; {
	case i >= 0:
		s.LearnCut(&shards[i].ShardState, epoch)
		n.touch(s)
	case answered || s.Follows() && giveUpAt != 0 && n.epoch >= giveUpAt: // No repair waits for a former holder.
		n.env.Log().Warn("the sealers do not name a past cut, so this replica may not prove it", "shard", s.Shard(), "epoch", epoch)
		s.SkipMissed()
	}
}
