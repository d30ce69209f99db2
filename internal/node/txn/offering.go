package txn

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/offers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file computes the batches that have parts, and their commit batches (T3, T7).

var errNoParts = errors.New("a commit batch follows a state without parts")

// An Offering is the share of transactions in one job's run of a shard's batches. The job
// computes the batches in order, and has the result of each in a list of the same length.
type Offering struct {
	store   *store.Store
	slice   *commitment.Slice
	leads   bool
	batches []*replica.Batch // the job reads only their bodies

	// wanted says that the last batch is to get offers. earlier then has the plain writes
	// that come after its CutSeq, and before the run.
	wanted  bool
	earlier []offers.Plain
	made    *offers.List
	held    *store.Held // for the last batch, if it is to get offers
}

func isProvisional(b *replica.Batch) bool {
	requests, ok := b.Body.Action.(*wire.Requests)
	return ok && requests.Provisional
}

// Plan runs on the loop, for the batches of s that follow from. Only a member needs offers, and only while
// they may be taken. Nothing else depends on them, so a replay does without.
func Plan(store *store.Store, s *shards.Shard, from *replica.Batch, batches []*replica.Batch) Offering {
	o := Offering{store: store, slice: s.Slice(), leads: s.Leads(), batches: batches}
	last := batches[len(batches)-1]
	if !isProvisional(last) || !s.Member() || last.Body.OfferEpoch() <= s.Epoch() {
		return o
	}
	cutSeq := last.Body.Action.(*wire.Requests).CutSeq
	o.wanted = cutSeq >= s.Base().Seq
	for _, b := range replica.InEffect(s.After(cutSeq)) {
		if b.Seq <= from.Seq {
			o.earlier = append(o.earlier, offers.Plain{Writes: b.Body.Writes(), Applied: b.Applied})
		}
	}
	return o
}

// Hold returns the pages that the offers will need, for the job to read with those of its other shards, or nil.
// The run starts from v.
func (o *Offering) Hold(v *store.Version) *store.Held {
	if o.wanted {
		o.held = &store.Held{Of: v, Parts: o.batches[len(o.batches)-1].Body.Parts()}
	}
	return o.held
}

// Visits returns the parts of a batch whose pages are split or merged with its plain writes, as they were until format 5.
func Visits(body *wire.Batch) []wire.Txn {
	if requests := body.Action.(*wire.Requests); requests.Provisional || len(requests.Parts) == 0 {
		return nil
	}
	return widest(body)
}

// widest gives every write of the parts a version, since that may fall on another page than its key.
func widest(body *wire.Batch) []wire.Txn {
	return withVersions(body, func(*wire.Op) bool { return true })
}

// TryParts completes the result of the i'th batch, which has parts, and whose plain writes have been applied.
func (o *Offering) TryParts(results []replica.Computed, i int) (err error) {
	r, batch := &results[i], o.batches[i]
	requests := batch.Body.Action.(*wire.Requests)
	var held *store.Held
	if i == len(o.batches)-1 {
		held = o.held
	}
	if r.Trial, err = o.store.TryHeld(r.Version, widest(&batch.Body), held); err != nil {
		return err
	}
	r.Met, r.Effects = r.Trial.Met, withVersions(&batch.Body, r.Trial.Changes)
	if !requests.Provisional {
		return r.Trial.Arrange(nil, 0)
	}
	if r.Favoured = int(requests.Favoured); !o.wanted || i < len(o.batches)-1 {
		return nil
	}
	cut := slices.Clip(o.earlier)
	for _, b := range replica.InEffect(o.batches) {
		if b.Seq > requests.CutSeq {
			cut = append(cut, offers.Plain{Writes: b.Body.Writes(), Applied: results[b.Seq-o.batches[0].Seq].Applied})
		}
	}
	if err := r.Trial.Arrange(r.Effects, r.Favoured); err != nil {
		return err
	}
	if o.made, err = offers.Make(r.Trial, r.Effects, cut); err == nil {
		r.Guess = &replica.Computed{Version: o.made.All}
	}
	return err
}

// Attest completes the last result, once its Guess has a commitment.
func (o *Offering) Attest(r *replica.Computed) (err error) {
	batch := o.batches[len(o.batches)-1]
	if r.Offers, err = o.made.Attest(r.Guess.Commitment, o.slice, batch.Body.OfferEpoch(), o.leads); err == nil {
		r.Offers.Work = uint32(batch.Work() - len(batch.Body.Writes()))
	}
	return err
}

// Take returns the version after a commit batch, given the result of the batch before it.
func Take(before *replica.Computed, commit *wire.Commit) (*store.Version, error) {
	if before.Trial == nil {
		return nil, errNoParts
	}
	if err := before.Trial.Arrange(before.Effects, before.Favoured); err != nil {
		return nil, err
	}
	return before.Trial.Take(before.Effects, commit.Taken)
}

// withVersions returns a batch's parts as they are applied, given which operations change their keys.
func withVersions(body *wire.Batch, changes func(*wire.Op) bool) []wire.Txn {
	requests := body.Action.(*wire.Requests)
	if len(requests.Kept) == 0 {
		return requests.Parts
	}
	parts := make([]wire.Txn, len(requests.Parts))
	for i := range parts {
		parts[i] = requests.Parts[i].WithVersions(requests.Kept, body.OfferEpoch(), changes)
	}
	return parts
}
