package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds what a backup requires of a batch before it attests it (R17).
// A cut needs a backup's word, so a dishonest primary gets nothing else sealed.
//
// An honest primary tests the same things, by the same epoch, before it closes a
// batch. So a batch that fails here shows a faulty primary, and never a faulty
// publisher. A backup that cannot tell yet says nothing, and looks again later.

// A Standing says whether a credential is in force.
type Standing uint8

// The standings. Only Barred depends on nothing but the judged epoch. Expiry goes by
// each node's newest root, so backups allow for some minutes and blame nobody for it.
const (
	InForce  Standing = iota
	Expiring          // a primary refuses its writes, and a backup still accepts them
	Expired
	Barred  // it is revoked, or has not signed and must
	Undated // the node has checked no root since its start, and so does not know the time
)

var (
	errBarred     = errors.New("a write is revoked, or lacks the signature that it needs")
	errOutOfRange = errors.New("it has a key outside the shard's range")
	errEarlyID    = errors.New("a request id is newer than the batch")
	errExpiredID  = errors.New("a write has expired")
	errLate       = errors.New("a write is past the deadline of its signature")
	errFlatIDs    = errors.New("it is of an earlier format, in which no outcome can be proven")
	errReplay     = errors.New("it repeats a write")
)

// An accusation says that the primary of a generation sent a bad batch at seq.
type accusation struct {
	generation, seq uint64
	why             error
}

// Accuse notes that from sent a bad batch, if from is the primary. A seq of zero
// stands for the next batch.
func (r *Replica) Accuse(from wire.Peer, seq uint64, why error) {
	if r.known && from == r.state.Primary && r.Accusation() == nil {
		r.accusation = accusation{r.state.Generation, max(seq, r.state.Cut.Seq+1), why}
		r.host.Accused(r)
	}
}

// Accusation returns what was wrong with a batch of the current primary, or nil. It
// lapses if the shard is sealed past that batch. The other backup then got a good
// one, and the fault may have been in this node's own memory.
func (r *Replica) Accusation() error {
	if a := &r.accusation; a.generation == r.state.Generation && a.seq > r.state.Cut.Seq && a.why != nil {
		return fmt.Errorf("batch %d: %w", a.seq, a.why)
	}
	return nil
}

// fits reports whether a batch of the current generation can be applied to this
// shard at all. One that cannot is kept away from the store.
func (r *Replica) fits(b *Batch) bool {
	split := b.Body.Split()
	if b.least != nil && (!r.state.Covers(b.least) || !r.state.Covers(b.greatest)) ||
		split != nil && string(split.At) == string(r.state.Lo) ||
		slices.ContainsFunc(b.Body.Parts(), func(part wire.Txn) bool { return !part.Serves(r.state.Lo, r.state.Hi) }) ||
		r.losesVersion(b) {
		r.Accuse(b.from, b.Seq, errOutOfRange)
		return false
	}
	if b.Body.Rollback() != nil && !r.mayRollBack(b) {
		r.Accuse(b.from, b.Seq, errFalseRollback)
		return false
	}
	// The primary may have heard of the reservation first.
	if merge := b.Body.Merge(); merge != nil {
		return r.reserved(merge)
	}
	return split == nil || split.To == r.state.SplitTo && split.FirstSeq == r.state.SplitFirstSeq
}

// vet reports whether a computed batch may be attested, given the draft that ends
// with it. The replica must hold the sealed cut, so that its table has the newest
// ids. A batch's ancestors never change, so it needs to pass only once.
func (r *Replica) vet(b *Batch, d *draft) bool {
	if b.vetted {
		return true
	}
	known, err := r.judge(b, d)
	if err != nil {
		r.Accuse(b.from, b.Seq, err)
	}
	b.vetted = known && err == nil
	return b.vetted
}

// judge returns what is wrong with a batch, and whether the replica can tell.
func (r *Replica) judge(b *Batch, d *draft) (known bool, _ error) {
	body := &b.Body
	switch {
	case b.Evidence.Fault != nil:
		return true, b.Evidence.Fault
	case !b.Evidence.Checked || body.Judged > r.epoch:
		return false, nil
	case b.Evidence.Deadline != 0 && b.Evidence.Deadline < r.host.BeatOf(body.Judged):
		return true, errLate
	case d.flat:
		return true, errFlatIDs
	case d.repeated:
		return true, errReplay
	case d.keptTwice:
		return true, errKeptTwice
	case r.forges(b):
		return true, errFalseMerge
	}
	known, err := r.judgeHistory(b)
	if err != nil {
		return true, err
	}
	for _, signer := range b.Evidence.Signers {
		switch r.host.Standing(signer, body.Judged) {
		case Barred:
			return true, errBarred
		case Expired, Undated:
			known = false
		}
	}
	oldest, writes, parts := r.host.OldestID(body.Judged), body.Writes(), body.Parts()
	for i := range b.Requests() {
		var id wire.Fingerprint
		var idEpoch uint64
		if j := i - len(writes); j < 0 {
			id, idEpoch = writes[i].Fingerprint(), writes[i].ID.Epoch
		} else if id, idEpoch = parts[j].Fingerprint(), parts[j].ID.Epoch; b.Met[j] && d.entries.Find(id) != nil {
			return true, errReplay // It has failed its condition earlier in this cut.
		}
		switch _, sealed := r.ids.find(id, idEpoch); {
		case idEpoch > body.Judged:
			// It could be sealed no later than its id's epoch, where no lookup would find it.
			return true, errEarlyID
		case idEpoch < oldest:
			return true, errExpiredID
		case sealed:
			return true, errReplay
		case idEpoch < r.ids.from:
			// If the store lacks those ids, the primary has them, or it would not have taken the write.
			r.wantIDs(idEpoch)
			known = false
		}
	}
	return known, nil
}

// Stale reports whether an unsealed batch was judged more than lag epochs ago. The
// sealers will not take it, so only a new generation lets the shard go on.
func (r *Replica) Stale(lag uint64) bool {
	return r.linked && slices.ContainsFunc(r.After(r.state.Cut.Seq), func(b *Batch) bool {
		return b.Body.Judged < r.epoch-min(r.epoch, lag) && !r.rolledBack(b)
	})
}
