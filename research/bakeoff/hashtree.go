package main

import (
	"bytes"
	"crypto/sha256"
	"math/bits"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

const stepBytes = 1 + sha256.Size // a bit's number, and the hash of the side not taken

// hashTree is a binary SHA-256 Patricia tree over 32-byte keys. A search for any
// key ends at one leaf, so a path to another key's leaf shows absence.
type hashTree struct{ top *hashNode }

// A hashNode is a leaf with a key, or branches on one bit of the key.
type hashNode struct {
	hash            [sha256.Size]byte
	leaf            *page.Record
	child           [2]*hashNode
	bit             uint8
	childrenChanged bool
}

func newHashTree(records []Record) (Scheme, error) {
	t := &hashTree{newLeaf(records[0])}
	return t, t.Update(records[1:])
}

func newLeaf(r Record) *hashNode {
	leaf := hashed(r)
	return &hashNode{leaf: &leaf, hash: leafHash(leaf)}
}

// The lengths of their inputs tell leaves and branches apart.
func leafHash(r page.Record) [sha256.Size]byte {
	var in [entryBytes]byte
	copy(in[:], r.Key)
	copy(in[keyBytes:], r.ValueHash[:])
	return sha256.Sum256(in[:])
}

func branchHash(bit uint8, sides [2][sha256.Size]byte) [sha256.Size]byte {
	in := [1 + 2*sha256.Size]byte{bit}
	copy(in[1:], sides[0][:])
	copy(in[1+sha256.Size:], sides[1][:])
	return sha256.Sum256(in[:])
}

func side(key []byte, bit uint8) byte { return key[bit/8] >> (7 - bit%8) & 1 }

func (t *hashTree) Update(batch []Record) error {
	for _, r := range batch {
		t.put(r)
	}
	t.top.rehash()
	return nil
}

func (t *hashTree) put(r Record) {
	nearest := t.top
	for nearest.leaf == nil {
		nearest = nearest.child[side(r.Key, nearest.bit)]
	}
	shared := page.Shared(r.Key, nearest.leaf.Key)
	differs := 8 * shared
	if shared < keyBytes {
		differs += bits.LeadingZeros8(r.Key[shared] ^ nearest.leaf.Key[shared])
	}
	at := &t.top
	for n := *at; n.leaf == nil && int(n.bit) < differs; n = *at {
		n.childrenChanged, at = true, &n.child[side(r.Key, n.bit)]
	}
	if shared == keyBytes {
		*at = newLeaf(r)
		return
	}
	branch := &hashNode{bit: uint8(differs), childrenChanged: true}
	s := side(r.Key, branch.bit)
	branch.child[s], branch.child[1-s], *at = newLeaf(r), *at, branch
}

func (n *hashNode) rehash() [sha256.Size]byte {
	if n.childrenChanged {
		n.hash, n.childrenChanged = branchHash(n.bit, [2][sha256.Size]byte{n.child[0].rehash(), n.child[1].rehash()}), false
	}
	return n.hash
}

func (t *hashTree) Root() []byte { return bytes.Clone(t.top.hash[:]) }

// Prove returns the steps from the top down, and then for an absence the leaf.
func (t *hashTree) Prove(claim Record) ([]byte, error) {
	out, n := make([]byte, 0, 1024), t.top
	for n.leaf == nil {
		s := side(claim.Key, n.bit)
		out, n = append(append(out, n.bit), n.child[1-s].hash[:]...), n.child[s]
	}
	if claim.Value == nil {
		out = append(append(out, n.leaf.Key...), n.leaf.ValueHash[:]...)
	}
	return out, nil
}

func (*hashTree) Check(root []byte, claim Record, steps []byte) error {
	leaf := hashed(claim)
	if claim.Value == nil {
		end := len(steps) - entryBytes
		if end < 0 || bytes.HasPrefix(steps[end:], claim.Key) {
			return errForged
		}
		steps, leaf = steps[:end], page.Record{Key: steps[end:][:keyBytes], ValueHash: [32]byte(steps[end+keyBytes:])}
	}
	if len(steps)%stepBytes != 0 {
		return errForged
	}
	h := leafHash(leaf)
	for i := len(steps) - stepBytes; i >= 0; i -= stepBytes {
		var sides [2][sha256.Size]byte
		s := side(claim.Key, steps[i])
		sides[s], sides[1-s] = h, [sha256.Size]byte(steps[i+1:])
		h = branchHash(steps[i], sides)
	}
	if !bytes.Equal(h[:], root) {
		return errForged
	}
	return nil
}
