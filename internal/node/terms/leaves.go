package terms

import (
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// The readers of a shard with fewer than leafySlots make its leaves in no time.
	leafySlots = 64
	// A job makes jobLeaves for each core, which takes a few tens of milliseconds at most.
	jobLeaves = 16
	// After a failure, which a reader will meet too, the node makes none for leavesRest.
	leavesRest = time.Minute
)

// leafWork is the state of MakeLeaves.
type leafWork struct {
	running   bool
	restUntil time.Duration
}

// MakeLeaves readies a shard that the node leads for its first readers, while nothing is written to it (journal/hot-start.md).
func (u *Supply) MakeLeaves() {
	work := &u.leaves
	if work.running || u.env.Now() < work.restUntil || u.warming || u.host.BatchesWait() || u.host.Phase() != pace.Midway {
		return
	}
	for _, s := range u.shards.Routes() {
		if !s.Leads() || !s.Ready() || s.IntakeBytes() > 0 || s.Head().Seq != s.Base().Seq || s.Base().Version.SlotsUsed() < leafySlots {
			continue
		}
		state := commitment.State{Prover: s.Prover, Seq: s.Base().Seq, Data: s.Base().Data}
		bare := state.BareFamilies()
		if bare == 0 {
			continue
		}
		var failed bool
		work.running = true
		u.env.Go(machine.Upkeep, func() {
			failed = state.MakeLeaves(jobLeaves*u.env.Cores(), u.env.Parallel) != nil || state.BareFamilies() == bare
		}, func() {
			if work.running = false; failed {
				work.restUntil = u.env.Now() + leavesRest
			}
			u.MakeLeaves()
		})
		return
	}
}
