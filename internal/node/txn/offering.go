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

	parts       []wire.Txn // the Effects of the batch before them
	provisional bool       // as in its Requests
	// wanted says that the last batch is to get offers. earlier then has the plain writes
	// that come after its CutSeq, and before the run.
	wanted  bool
	earlier []offers.Plain
	made    *offers.List
}

func isProvisional(b *replica.Batch) bool {
	requests, ok := b.Body.Action.(*wire.Requests)
	return ok && requests.Provisional
}

// Plan runs on the loop, for the batches of s that follow from. Only a member needs offers, and only while
// they may be taken. Nothing else depends on them, so a replay does without.
func Plan(store *store.Store, s *shards.Shard, from *replica.Batch, batches []*replica.Batch) Offering {
	o := Offering{store: store, slice: s.Slice(), leads: s.Leads(), batches: batches, parts: from.Effects, provisional: isProvisional(from)}
	last := batches[len(batches)-1]
	if len(last.Body.Parts()) == 0 || !s.Member() || last.Body.Judged < s.Epoch() {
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
func (o *Offering) TryParts(results []replica.Computed, i int) error {
	r, batch := &results[i], o.batches[i]
	requests := batch.Body.Action.(*wire.Requests)
	trial, err := o.store.Try(r.Version, widest(&batch.Body))
	if err != nil {
		return err
	}
	r.Met, r.Effects = trial.Met, withVersions(&batch.Body, trial.Changes)
	if !o.wanted || i < len(o.batches)-1 {
		return nil
	}
	cut := slices.Clip(o.earlier)
	for _, b := range replica.InEffect(o.batches) {
		if b.Seq > requests.CutSeq {
			cut = append(cut, offers.Plain{Writes: b.Body.Writes(), Applied: results[b.Seq-o.batches[0].Seq].Applied})
		}
	}
	if !requests.Provisional {
		o.made = offers.Make(trial, r.Effects, cut)
	} else if o.made, err = offers.MakeArranged(trial, r.Effects, cut); err != nil {
		return err
	}
	if r.Offers, err = o.made.Attest(o.slice, batch.Body.Judged+1, o.leads); err != nil {
		return err
	}
	r.Offers.Work = uint32(batch.Work() - len(requests.Writes))
	return nil
}

// ApplyCommit returns the version after the i'th batch, which is a commit batch.
func (o *Offering) ApplyCommit(results []replica.Computed, i int, v *store.Version, commit *wire.Commit) (*store.Version, error) {
	parts, provisional := o.parts, o.provisional
	if i > 0 {
		parts, provisional = results[i-1].Effects, isProvisional(o.batches[i-1])
	}
	if len(parts) == 0 {
		return nil, errNoParts
	}
	if provisional {
		return o.store.TakeArranged(v, o.batches[i].Seq, parts, commit.Taken)
	}
	return o.store.Take(v, o.batches[i].Seq, parts, commit.Taken)
}

// withVersions returns a batch's parts as they are applied, given which operations change their keys.
func withVersions(body *wire.Batch, changes func(*wire.Op) bool) []wire.Txn {
	requests := body.Action.(*wire.Requests)
	if len(requests.Kept) == 0 {
		return requests.Parts
	}
	parts := make([]wire.Txn, len(requests.Parts))
	for i := range parts {
		parts[i] = requests.Parts[i].WithVersions(requests.Kept, body.Judged+1, changes)
	}
	return parts
}

// Offered follows the job on the loop, before its batches are attested.
func (f *Flow) Offered(s *shards.Shard, o *Offering) {
	if o.leads && o.made != nil {
		last := o.batches[len(o.batches)-1]
		last.Offers.Contested = partsOf(s).contested.Mark(o.made, last.Body.Parts(), f.session.Epoch())
	}
}
