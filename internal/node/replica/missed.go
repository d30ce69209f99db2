package replica

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file finds the cuts that were sealed while a replica was not listening. It may have attested
// one, and so be one of only two copies of that epoch (R16). A notice has the hash of the newest cut
// alone, so only the sealers' record of an earlier epoch can show that logged batches were sealed (R9).

// Missed returns the first epoch at which the shard's cut may be a logged batch that is not
// known to be sealed, and whether there is one. A repair would drop that batch.
func (r *Replica) Missed() (epoch uint64, ok bool) {
	if !r.known || r.base == nil || r.linked {
		return 0, false
	}
	head := r.Head()
	if r.skippedAt != nil && *r.skippedAt == head.Position {
		return 0, false // Each later cut descends from one that was given up.
	}
	epoch, loggedSeq := wire.NoEpoch, head.Seq
	for _, b := range r.loose {
		if !b.Logged {
			continue
		}
		if loggedSeq = max(loggedSeq, b.Seq); len(b.Body.Parts()) > 0 {
			loggedSeq = max(loggedSeq, b.Seq+1) // The sealers have its commit batch.
		}
		if b.follows(head) {
			epoch = min(epoch, b.Body.Judged+1)
		}
	}
	if i := slices.IndexFunc(r.marks, func(m Mark) bool { return m.Seq > head.Seq }); i >= 0 && r.marks[i].After <= head.Seq {
		// The next cut's seq and epoch are known.
		if r.marks[i].Seq > loggedSeq {
			return 0, false
		}
		epoch = max(epoch, r.marks[i].Epoch)
	}
	epoch = max(epoch, r.missedFrom)
	return epoch, epoch < r.state.CutEpoch
}

// LearnCut takes the sealers' record of the shard as of an epoch. No provable one may lie between Missed and that.
func (r *Replica) LearnCut(then *wire.ShardState, epoch uint64) {
	i, found := slices.BinarySearchFunc(r.passed, then.Cut.Seq, func(cut wire.Position, seq uint64) int { return cmp.Compare(cut.Seq, seq) })
	if !found {
		r.passed = slices.Insert(r.passed, i, then.Cut)
	}
	r.missedFrom = epoch + 1
	r.addMarks(then)
	r.takeCommit(then)
	// Each later cut descends from this one, so none is in reach if it is not.
	if r.relink(); r.Head().Seq < then.Cut.Seq {
		r.SkipMissed()
	}
}

// SkipMissed gives up the cuts that have been missed so far.
func (r *Replica) SkipMissed() {
	if r.missedFrom = r.epoch; r.base != nil {
		r.skippedAt = new(r.Head().Position)
	}
}
