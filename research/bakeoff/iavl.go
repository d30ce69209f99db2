package main

import (
	"math/rand/v2"

	"github.com/cosmos/iavl"
	"github.com/cosmos/iavl/db"
	ics23 "github.com/cosmos/ics23/go"
)

// iavlTree is Cosmos's IAVL with ICS-23 proofs. A leaf holds the value's hash.
// No version is saved, because no other entrant pays for storage either.
type iavlTree struct{ tree *iavl.MutableTree }

func newIAVL(records []Record) (Scheme, error) {
	t := iavlTree{iavl.NewMutableTree(db.NewMemDB(), 0, true, iavl.NewNopLogger())}
	// Ascending inserts would give a tree better balanced than any in use.
	shuffled := make([]Record, 0, len(records))
	for _, i := range rand.Perm(len(records)) {
		shuffled = append(shuffled, records[i])
	}
	return t, t.Update(shuffled)
}

func (t iavlTree) Update(batch []Record) error {
	for _, r := range batch {
		if _, err := t.tree.Set(r.Key, digest(r.Value)); err != nil {
			return err
		}
	}
	t.tree.WorkingHash()
	return nil
}

func (t iavlTree) Root() []byte { return t.tree.WorkingHash() }

func (t iavlTree) Prove(claim Record) ([]byte, error) {
	prove := t.tree.GetMembershipProof
	if claim.Value == nil {
		prove = t.tree.GetNonMembershipProof
	}
	p, err := prove(claim.Key)
	if err != nil {
		return nil, err
	}
	// The question and the value are not counted in any entrant's proof.
	if claim.Value == nil {
		p.GetNonexist().Key = nil
	} else {
		p.GetExist().Key, p.GetExist().Value = nil, nil
	}
	return p.Marshal()
}

func (iavlTree) Check(root []byte, claim Record, data []byte) error {
	var p ics23.CommitmentProof
	if err := p.Unmarshal(data); err != nil {
		return err
	}
	if claim.Value == nil && ics23.VerifyNonMembership(ics23.IavlSpec, root, &p, claim.Key) {
		return nil
	}
	if exist := p.GetExist(); claim.Value != nil && exist != nil {
		exist.Key, exist.Value = claim.Key, digest(claim.Value)
		if ics23.VerifyMembership(ics23.IavlSpec, root, &p, exist.Key, exist.Value) {
			return nil
		}
	}
	return errForged
}
