package sealer_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Interim seals give a batch more epochs in which to be sealed, but not one that has missed a revocation.
func TestNothingJudgedBeforeARevocationIsSealedLate(t *testing.T) {
	w := running(t, 3)
	lag := w.leader().Settings.JudgedLag()
	w.seals(lag + 2)
	w.leader().Amend(wire.Amendment{Revoke: []wire.Hash{{7}}})
	w.await("the revocation", interval, func() bool { return len(w.leader().State().Revoked) > 0 })
	revoked := w.leader().State().Revoked[0].Epoch
	for _, n := range w.nodes {
		n.tamper = func(r *wire.Report) {
			if len(r.Attestations) > 0 && r.Attestations[0].Shard == 0 {
				r.Attestations[0].Judged = revoked - 1
			}
		}
	}
	before := w.newest
	if w.seals(lag); w.newest < before+2*lag-1 {
		t.Fatal("there were no interim seals")
	}
	if last := w.shard(0).CutEpoch; last != revoked+lag {
		t.Errorf("the last cut that did not know of epoch %d was sealed in epoch %d, want %d", revoked, last, revoked+lag)
	}
}
