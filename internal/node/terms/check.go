package terms

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// earlyCheckShards share a pairing. The seal then has to check only those whose job has not ended.
const earlyCheckShards = 64

// CheckEarly checks the terms of the cuts that are about to be sealed (R15), while the sealers work.
// Between the notice and the epoch's publishing, readers and answers would wait for that (journal/tails.md).
func (u *Supply) CheckEarly() {
	var states []commitment.State
	for _, s := range u.shards.All() {
		if !s.Ready() {
			continue
		}
		for _, batch := range slices.Backward(s.After(0)) {
			if batch.Version != nil {
				likely := cmp.Or(batch.Guess, &batch.Computed) // All offers are usually taken.
				if seq := likely.Version.Seq(); s.Prover.WorthChecking(seq) {
					states = append(states, commitment.State{Prover: s.Prover, Seq: seq, Data: likely.Data})
				}
				break
			}
		}
	}
	for some := range slices.Chunk(states, earlyCheckShards) {
		u.env.Go(machine.Vital, func() {
			if err := commitment.Check(some); err != nil {
				u.env.Log().Error("opening terms were dropped", "error", err)
			}
		}, nil)
	}
}
