package foreign

import (
	"errors"

	"github.com/shardroot/shardroot/verify"
)

func (r *Registry) check(q *request) (*reply, error) {
	if q.Epoch != nil || q.MinEpoch != nil {
		return nil, badInput(errors.New("a check takes no epoch; compare the one in its reply"))
	}
	if q.Kind == "signed_root" {
		signed, err := r.checkSigned(q.Data)
		if err != nil {
			return nil, err
		}
		return replyOf(nil, &verify.Claim{Root: signed.Root, Signed: signed}), nil
	}
	receipt, err := q.filledReceipt()
	if err != nil {
		return nil, err
	}
	var signed *verify.SignedRoot
	root := (*verify.Root)(q.Root)
	if root == nil {
		if len(receipt.SignedRoot) == 0 {
			return nil, badInput(errors.New("these proofs come with no signed root, so their root must be given"))
		} else if signed, err = r.checkSigned(receipt.SignedRoot); err != nil {
			return nil, err
		}
		root = &signed.Root
	}
	claim, err := r.verifier.CheckReceiptAt(*root, receipt)
	if err != nil {
		return nil, err
	}
	claim.Signed = signed
	return replyOf(receipt, claim), nil
}

func (r *Registry) checkSigned(data []byte) (*verify.SignedRoot, error) {
	signed, err := r.verifier.Key().CheckSignedRoot(data)
	if err != nil {
		return nil, err
	}
	return signed, r.witnesses.Check(r.verifier.Key(), signed)
}

// filledReceipt returns the request's question with its proofs.
func (q *request) filledReceipt() (*verify.Receipt, error) {
	if q.Kind == "receipt" {
		return verify.ParseReceipt(q.Data)
	}
	receipt, err := q.blankReceipt()
	switch {
	case err != nil:
		return nil, err
	case q.Kind != "keys":
		receipt.Proofs = plain(q.Proofs)
	case len(q.Indexes) != len(q.Proofs):
		return nil, badInput(errors.New("each proof needs one list of indexes"))
	default:
		for i, p := range q.Proofs {
			receipt.Parts = append(receipt.Parts, verify.Part{Indexes: q.Indexes[i], Proof: p})
		}
	}
	return receipt, nil
}
