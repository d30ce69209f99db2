package main

import (
	"crypto/sha256"

	"github.com/ethereum/go-verkle"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// verkleTree is go-verkle as it comes. As in Ethereum, keys are hashed, which
// keeps the tree shallow and gives up their order. A leaf holds the value's hash.
type verkleTree struct{ tree verkle.VerkleNode }

func newVerkle(records []Record) (Scheme, error) {
	v := verkleTree{verkle.New()}
	return v, v.Update(records)
}

func digest(data []byte) []byte {
	h := sha256.Sum256(data)
	return h[:]
}

func (v verkleTree) Update(batch []Record) error {
	for _, r := range batch {
		if err := v.tree.Insert(digest(r.Key), digest(r.Value), nil); err != nil {
			return err
		}
	}
	v.tree.Commit()
	return nil
}

func (v verkleTree) Root() []byte {
	b := v.tree.Commitment().Bytes()
	return b[:]
}

// verkleProof gives the library's proof, which has only JSON, a binary form.
type verkleProof struct{ *verkle.VerkleProof }

func (p verkleProof) Walk(c *codec.C) {
	codec.Each(c, &p.OtherStems, func(c *codec.C, stem *[verkle.StemSize]byte) { c.Fixed(stem[:]) })
	c.Bytes(&p.DepthExtensionPresent)
	codec.Each(c, &p.CommitmentsByPath, func(c *codec.C, point *[32]byte) { c.Fixed(point[:]) })
	c.Fixed(p.D[:])
	for i := range p.IPAProof.CL {
		c.Fixed(p.IPAProof.CL[i][:])
		c.Fixed(p.IPAProof.CR[i][:])
	}
	c.Fixed(p.IPAProof.FinalEvaluation[:])
}

func (v verkleTree) Prove(claim Record) ([]byte, error) {
	p, _, _, _, err := verkle.MakeVerkleMultiProof(v.tree, nil, [][]byte{digest(claim.Key)}, nil)
	if err != nil {
		return nil, err
	}
	serialized, _, err := verkle.SerializeProof(p)
	if err != nil {
		return nil, err
	}
	return codec.Append(nil, verkleProof{serialized}), nil
}

func (verkleTree) Check(root []byte, claim Record, data []byte) error {
	p := verkleProof{&verkle.VerkleProof{IPAProof: new(verkle.IPAProof)}}
	if err := codec.Decode(data, p); err != nil {
		return err
	}
	key := digest(claim.Key)
	leaf := verkle.SuffixStateDiff{Suffix: key[verkle.StemSize]}
	if claim.Value != nil {
		leaf.CurrentValue = (*[32]byte)(digest(claim.Value))
	}
	state := verkle.StateDiff{{Stem: [verkle.StemSize]byte(key), SuffixDiffs: verkle.SuffixStateDiffs{leaf}}}
	return verkle.Verify(p.VerkleProof, root, root, state)
}
