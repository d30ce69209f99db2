package replica

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file keeps a primary from putting a part and its withdrawal in one cut, which its backups would take
// for a replay (R23). Whichever comes second waits for the seal.

// awaitsPart reports whether w withdraws a part that is in an unsealed batch.
func (r *Replica) awaitsPart(w *wire.Write) bool {
	if !w.Withdraws() {
		return false
	}
	_, ordered := r.parts.pending[w.Fingerprint()]
	return ordered
}

// takeWithdrawn removes the waiting parts whose withdrawals are in an unsealed batch, or in the one that is closing.
func (r *Replica) takeWithdrawn(closing *Batch) (taken []*Part) {
	for _, p := range r.parts.takeAll() {
		withdraws := func(b *Batch) bool { return b.awaitedIndex(p.Txn.Fingerprint()) >= 0 }
		if withdraws(closing) || slices.ContainsFunc(r.chain, withdraws) {
			taken = append(taken, p)
		} else {
			r.parts.add(p)
		}
	}
	return taken
}
