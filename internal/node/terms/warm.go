package terms

import (
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/node/cores"
	"github.com/shardroot/shardroot/internal/node/pipeline"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// unsent says that Warm made a shard's terms before the node led it, as after a start.
var unsent = shards.NewLocal[bool]()

// The terms of a shard with up to quickSlots are made in a few milliseconds.
const quickSlots = 256

// Lacks reports whether s is a large shard that Warm has yet to ready for leading.
func (u *Supply) Lacks(s *shards.Shard) bool {
	return s.Ready() && u.Keeps(s) && s.Base().Version.SlotsUsed() > quickSlots && !s.Prover.Ready(false)
}

// Warm makes the opening terms of idle shards that have none, as after a start or a failover. Otherwise the first writes and
// reads would all pay for that at once. While batches wait for a core, it does so only for shards that have no primary until then.
func (u *Supply) Warm() {
	if u.warming {
		return
	}
	busy := u.host.BatchesWait()
	var shards []*shards.Shard
	var jobs []commitment.Job
	var legacies []commitment.Legacy
	writes := 0
	for _, s := range u.shards.All() {
		if !s.Listed() || !s.Ready() || !u.Keeps(s) || s.Head().Seq != s.Base().Seq || busy && (!s.Preferred() || !s.Unchecked()) {
			continue
		}
		if s.Leads() && *unsent(s) {
			*unsent(s) = false
			u.Send(s, s.Base().Seq)
		}
		forReads := !s.Leads() && !s.Preferred()
		if v := s.Base().Version; v.SlotsUsed() > 1 && s.Prover.WorthWarming(forReads) {
			shards = append(shards, s)
			jobs = append(jobs, commitment.Job{Prover: s.Prover, Seq: v.Seq(), Values: v.Values(), ForReads: forReads})
			legacies = append(legacies, commitment.Legacy{State: commitment.State{Prover: s.Prover, Seq: v.Seq(), Data: s.Base().Data}, Values: v.Values()})
			if writes += pipeline.ColdWrites(v); writes >= cores.JobWrites {
				break
			}
		}
	}
	if len(jobs) == 0 {
		return
	}
	u.warming = true
	u.env.Go(machine.Vital, func() {
		commitment.Inherit(legacies)
		_, _ = commitment.Prepare(jobs) // The shard's next batch or read meets the error again.
	}, func() {
		for i, s := range shards {
			*unsent(s) = !s.Leads()
			u.Send(s, jobs[i].Seq)
		}
		u.warming = false
		u.shards.Soon()
		u.Warm()
	})
}
