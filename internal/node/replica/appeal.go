package replica

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file tells a backup what has become of an appeal (R21). That is a hashed part, or a write as one.

// Outcome returns how t ended, if the replica knows it to be in a sealed cut.
func (r *Replica) Outcome(t *wire.Txn) (wire.Result, bool) {
	result, found := r.ids.find(t.Fingerprint(), t.ID.Epoch)
	return result, found && r.Holds() // Only the newest cut is compared with what was attested.
}

// Orderable reports whether an honest primary would put t in a batch now, unless it is in one already.
func (r *Replica) Orderable(t *wire.Txn) bool {
	return r.host.OldestID(r.epoch) <= t.ID.Epoch && t.ID.Epoch <= r.epoch && t.Serves(r.state.Lo, r.state.Hi) && t.Proof.Group.Allows(r.host.BeatOf(r.epoch)) &&
		r.host.Standing(t.Proof.Group.Signer, r.epoch) == InForce && r.host.Histories().ObjectionTo(t, r.epoch) == wire.NoReason
}

// Recalls reports whether the table of ids goes back to id. It has the table kept so, or else extended.
func (r *Replica) Recalls(id wire.RequestID) bool {
	r.wantIDs(id.Epoch)
	return id.Epoch >= r.ids.from
}

// Ordered reports whether t is a plain write of one of the batches after the base. It looks at them all.
// A dated batch does not count, since its primary could let it miss.
func (r *Replica) Ordered(t *wire.Txn) bool {
	return slices.ContainsFunc(r.chain, func(b *Batch) bool {
		writes := b.Body.Writes()
		for i := 0; i < len(writes) && b.Body.Date() == 0; i++ {
			if writes[i].ID == t.ID && writes[i].Fingerprint() == t.Fingerprint() {
				return true
			}
		}
		return false
	})
}

// GoesFirst reports whether the parts that a member has passed on come right after the favoured ones, in a batch
// that is judged by an epoch. Backups take turns at that, since neither knows what the other has passed (R22).
func (r *Replica) GoesFirst(member wire.Peer, judged uint64) bool {
	backups := slices.DeleteFunc(slices.Sorted(slices.Values(r.state.Members)), func(p wire.Peer) bool { return p == r.state.Primary })
	return member == r.state.Primary || len(backups) > 0 && member == backups[judged%uint64(len(backups))]
}
