package complaints

import (
	"time"

	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file decides when a node that has just started offers to lead a shard. See journal/power-cut.md and journal/rushed-start.md.

const (
	// It waits for a preferred member while it readies its own shards, and then for startLives of a batch.
	startLives = 2
	// It leads no further shard ahead of its check once batches take so much of its time.
	mostBusyPercent = 10
	// It leads none until its rush is over if it is offered loadedWrites a second for each core, which is about as much.
	loadedWrites = 250
	// Publishers take up to returnTime to come back and show that. A shard with more than smallSlots waits for them.
	returnTime, smallSlots = 4 * time.Second, 1024
)

// Start says how far a node is with its start.
type Start interface {
	// StartedAt returns when the node last loaded a shard, or checked one in a rush or to lead it, if it ever has.
	StartedAt() (at time.Duration, ever bool)
	// LacksTerms reports whether the node is about to make the terms of s from nothing, and that takes long.
	LacksTerms(s *shards.Shard) bool
	// BusyPercent returns for how much of the last epoch it computed batches.
	BusyPercent() uint8
	// Rushing reports whether it is still making its checks beside its peers.
	Rushing() bool
	// Offered returns how many writes it has taken or refused.
	Offered() uint64
}

// givesWay reports whether this node has only just got s, and is not to lead it yet.
func (o *Observer) givesWay(s *shards.Shard) bool {
	preferred, now := s.State().Members[0], o.env.Now()
	at, ever := o.start.StartedAt()
	starts := ever && now-at < startLives*o.session.Settings().BatchLife() && o.orphaned(s)
	switch p := o.peers.Get(preferred); {
	case p == nil:
		// Its first batches would wait for the terms until they were too old. And a node that took the writes
		// of all its shards at once could have no time left to check them, and so would serve no reads.
		return starts && (s.Unchecked() && (o.start.LacksTerms(s) || o.start.BusyPercent() > mostBusyPercent) || o.start.Rushing() && o.mayBeLoaded(s))
	case p.Pulse.Boot == 0: // It may be as slow again as this node has been, or dead.
		return starts && now < 2*s.OpenedAt()
	case o.peers.Able(preferred, s.Shard()): // It cannot offer to lead until a pulse has told it of its quorum.
		return starts || now-s.OpenedAt() < 4*peers.PulseInterval
	default: // The first to be ready would otherwise lead twice their share, and be overloaded until they had handed that back.
		return starts && !o.peers.Silent(p) && peers.Lists(p.Pulse.Unchecked, s.Shard())
	}
}

// mayBeLoaded goes by what is offered, since a node that leads nothing is not busy.
func (o *Observer) mayBeLoaded(s *shards.Shard) bool {
	now := o.env.Now()
	return float64(o.start.Offered()) > loadedWrites*float64(o.env.Cores())*max(now, time.Second).Seconds() ||
		now-s.OpenedAt() < returnTime && s.Base().Version.SlotsUsed() > smallSlots
}

// orphaned reports whether the boot that last led s has not been heard by this one.
func (o *Observer) orphaned(s *shards.Shard) bool {
	if p := o.peers.Get(s.State().Primary); p != nil {
		return p.Pulse.Boot != s.State().PrimaryBoot
	}
	return s.State().PrimaryBoot != o.session.Boot()
}
