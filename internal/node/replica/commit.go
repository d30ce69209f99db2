package replica

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file takes commit batches from the sealers (T7).
//
// A commit batch joins the chain only as an ancestor of a sealed cut, so no replica attests one, and
// a primary cannot make one up. Otherwise it is like any other: it is logged, replayed and passed on.

// takeCommit adds the commit batch of a state that the sealers have told of, and returns it if it is
// new. The caller relinks.
func (r *Replica) takeCommit(state *wire.ShardState) *Batch {
	held := func(b *Batch) bool { return b.Position == state.Cut }
	if len(state.Commit) == 0 || r.base != nil && r.base.Seq >= state.Cut.Seq ||
		slices.ContainsFunc(r.chain, held) || slices.ContainsFunc(r.loose, held) {
		return nil
	}
	// Without a copy, it would keep the whole notice alive.
	b, err := Parse(slices.Clone(state.Commit), 0)
	if err != nil || !held(b) {
		return nil // The cut is then out of reach, and the replica is repaired.
	}
	b.Logged, b.Durable = false, false
	r.loose = append(r.loose, b)
	return b
}

// AwaitsCommit reports whether all that the replica lacks of the sealed cut is to compute its commit batch.
func (r *Replica) AwaitsCommit() bool {
	if len(r.state.Commit) == 0 || !r.linked {
		return false
	}
	last := r.After(r.state.Cut.Seq - 2)
	return len(last) >= 2 && last[1].Position == r.state.Cut && last[0].computed() && !last[1].computed()
}

// Epoch returns the newest epoch that the replica has heard of.
func (r *Replica) Epoch() uint64 { return r.epoch }

// offersOf returns the offers to attest with b. They are good for one epoch, and are right only if the primary has
// named the cut that was sealed as it closed b (T4). A seal since then leaves fewer writes beside them than they allow for.
func (r *Replica) offersOf(b *Batch) *wire.Offers {
	if b.Offers == nil || b.Offers.Epoch <= r.epoch {
		return nil
	}
	if named, cut := b.Body.Action.(*wire.Requests).CutSeq, r.state.Cut.Seq; named > cut || named < cut && r.epoch == b.Body.Judged {
		return nil
	}
	return b.Offers
}
