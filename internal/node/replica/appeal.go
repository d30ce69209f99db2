package replica

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tells a backup what has become of a write that it has passed to the primary (R21).

// Outcome returns how a hashed write ended, if the replica knows it to be in a sealed cut.
func (r *Replica) Outcome(w *wire.Write) (wire.Result, bool) {
	result, found := r.ids.find(w.Fingerprint(), w.ID.Epoch)
	return result, found && r.Holds() // Only the newest cut is compared with what was attested.
}

// Orderable reports whether an honest primary would put w in a batch now, unless it is in one already.
func (r *Replica) Orderable(w *wire.Write) bool {
	return r.host.OldestID(r.epoch) <= w.ID.Epoch && w.ID.Epoch <= r.epoch &&
		r.host.Standing(w.Proof.Group.Signer, r.epoch) == InForce
}

// Recalls reports whether the table of ids goes back to id. It has the table kept so, or else extended.
func (r *Replica) Recalls(id wire.RequestID) bool {
	r.wantIDs(id.Epoch)
	return id.Epoch >= r.ids.from
}

// Ordered reports whether a hashed write is in one of the batches after the base. It looks at all their writes.
func (r *Replica) Ordered(w *wire.Write) bool {
	return slices.ContainsFunc(r.chain, func(b *Batch) bool {
		writes := b.Body.Writes()
		for i := range writes {
			if writes[i].ID == w.ID && writes[i].Fingerprint() == w.Fingerprint() {
				return true
			}
		}
		return false
	})
}
