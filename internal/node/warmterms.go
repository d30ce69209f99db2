package node

import (
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// warmTerms makes the opening terms of idle shards that have none, as after a start or a failover, while
// no batch waits for a core. Otherwise the first writes and reads would all pay for that at once.
func (n *Node) warmTerms() {
	if n.upkeep.warming || n.computer.waiting() {
		return
	}
	var shards []*shard
	var jobs []commitment.Job
	writes := 0
	for _, s := range n.shards.All() {
		if !s.Listed() || !s.Ready() || !n.keepsTerms(s) || s.Head().Seq != s.Base().Seq {
			continue
		}
		forReads := !s.Leads() && !s.Preferred()
		if v := s.Base().Version; v.SlotsUsed() > 1 && s.Prover.WorthWarming(forReads) {
			shards = append(shards, s)
			jobs = append(jobs, commitment.Job{Prover: s.Prover, Seq: v.Seq(), Values: v.Values(), ForReads: forReads})
			if writes += v.SlotsUsed() / coldSlotsPerWrite; writes >= jobWrites {
				break
			}
		}
	}
	if len(jobs) == 0 {
		return
	}
	n.upkeep.warming = true
	n.env.Go(machine.Bulk, func() {
		_, _ = commitment.Prepare(jobs) // The shard's next batch or read meets the error again.
	}, func() {
		for i, s := range shards {
			n.sendTerms(s, jobs[i].Seq)
		}
		n.upkeep.warming = false
		n.shards.Soon()
		n.warmTerms()
	})
}
