package foreign

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

func (r *Registry) fetch(ctx context.Context, q *request) (*reply, error) {
	when, err := q.when()
	if err := cmp.Or(err, q.checkFields(true)); err != nil {
		return nil, err
	}
	if q.Kind == "signed_root" {
		signed, err := r.client.Root(ctx, when...)
		if err != nil {
			return nil, err
		}
		out := replyOf(nil, &verify.Claim{Root: signed.Root, Signed: signed})
		out.Data = signed.Bytes()
		return out, nil
	}
	receipt, err := q.blankReceipt()
	if err != nil {
		return nil, err
	}
	if q.MaxBytes > 0 && (q.Kind != "range" || q.Receipt) {
		return nil, badInput(errors.New("max_bytes is for a range, and a receipt cannot stop short of its limit"))
	}
	var claim verify.Claim
	at, err := r.prove(ctx, receipt, &claim, cmp.Or(q.MaxBytes, math.MaxUint64), when)
	if err != nil {
		return nil, err
	}
	claim.Root, claim.Signed = at.Root, at.Signed
	out := replyOf(receipt, &claim)
	if q.Receipt {
		out.Data = receipt.Bytes()
	}
	return out, nil
}

func (q *request) when() ([]client.ReadOption, error) {
	switch {
	case q.Epoch != nil && q.MinEpoch != nil:
		return nil, badInput(errors.New("give epoch or min_epoch, but not both"))
	case *cmp.Or(q.Epoch, q.MinEpoch, new(uint64)) > httpwire.MaxEpoch:
		return nil, badInput(errors.New("no registry reaches that epoch"))
	case q.Root != nil && q.Epoch == nil:
		return nil, badInput(errors.New("a root needs its epoch"))
	case q.Root != nil:
		return []client.ReadOption{client.AtRoot(*q.Epoch, verify.Root(*q.Root))}, nil
	case q.Epoch != nil:
		return []client.ReadOption{client.AtEpoch(*q.Epoch)}, nil
	case q.MinEpoch != nil:
		return []client.ReadOption{client.MinEpoch(*q.MinEpoch)}, nil
	}
	return nil, nil
}

// prove fills in the proofs of a blank receipt, and what they show.
func (r *Registry) prove(ctx context.Context, receipt *verify.Receipt, claim *verify.Claim, roomBytes uint64, when []client.ReadOption) (at client.Basis, err error) {
	switch {
	case len(receipt.Key) > 0:
		a, err := r.client.Get(ctx, receipt.Key, when...)
		if err != nil {
			return at, err
		}
		*receipt, claim.Answer = *a.Receipt(), &a.Answer
		return a.Basis, nil
	case len(receipt.Keys) > 0:
		m, err := r.client.GetMany(ctx, receipt.Keys, when...)
		if err != nil {
			return at, err
		}
		*receipt, claim.Answers = *m.Receipt(), m.Answers
		return m.Basis, nil
	}
	claim.Range = new(verify.Range)
	for s, err := range r.client.Range(ctx, receipt.Question, when...) {
		if err != nil {
			return at, err
		}
		s.AddTo(receipt)
		at, *claim.Range = s.Basis, verify.Range{Records: append(claim.Range.Records, s.Records...), Complete: s.Complete, Next: s.Next}
		if roomBytes -= min(roomBytes, uint64(len(s.Proof))); roomBytes == 0 {
			break
		}
	}
	return at, nil
}
