package foreign

import (
	"errors"

	"github.com/shardroot/shardroot/verify"
)

func (r *Registry) check(q *request) (*reply, error) {
	if err := q.checkFields(false); err != nil {
		return nil, err
	}
	if q.MinEpoch != nil || q.Epoch != nil && (q.Kind != "receipt" || q.Root == nil) {
		return nil, badInput(errors.New("a check takes no epoch but that of a receipt's given root; compare the one in its reply"))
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
	claim, err := r.claimOf(q, receipt)
	if err != nil {
		return nil, err
	}
	return replyOf(receipt, claim), nil
}

func (r *Registry) claimOf(q *request, receipt *verify.Receipt) (*verify.Claim, error) {
	switch root := (*verify.Root)(q.Root); {
	case root == nil && len(receipt.SignedRoot) == 0:
		return nil, badInput(errors.New("these proofs come with no signed root, so their root must be given"))
	case root == nil:
		claim, err := r.following().CheckReceipt(receipt)
		if err != nil {
			return nil, err
		}
		return claim, r.witnesses.Check(r.following().Key(), claim.Signed)
	case q.Kind == "range":
		// The caller has put the question itself, and gets every record that the proofs show.
		records, err := r.following().CheckRange(*root, receipt.Question, receipt.Proofs)
		return &verify.Claim{Root: *root, Range: records}, err
	case q.Epoch != nil:
		return r.following().CheckReceiptAtEpoch(*q.Epoch, *root, receipt)
	default:
		return r.following().CheckReceiptAt(*root, receipt)
	}
}

func (r *Registry) checkSigned(data []byte) (*verify.SignedRoot, error) {
	signed, err := r.following().Key().CheckSignedRoot(data)
	if err != nil {
		return nil, err
	}
	return signed, r.witnesses.Check(r.following().Key(), signed)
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
