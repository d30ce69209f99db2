package main

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// The PST tree has 8,192 shards, and ours is one of them.
const (
	pstShardBits = 13
	pstShard     = 5000
)

// pst is a multilinear Papamanthou-Shi-Tamassia commitment with a tree of all
// its proofs, as in Hyperproofs, on the product's curve kernel.
//
// A position is its shard's bits and then its slot's. The node at depth i above a
// position commits to f(right half) - f(left half), as a polynomial in the bits
// after i. The nodes w_i on the path of a position p that holds v satisfy
//
//	C - v*G = sum of (s_i - p_i) * w_i
type pst struct {
	*paged
	slots, levels int
	pairing       *curve.Pairing
	// keys[i] holds the Lagrange bases over the bits from i on, by slot modulo its length.
	keys     [][]scheme.Point
	nodes    [][]scheme.Point // by depth, and by the part of a slot's number above that depth
	values   []scheme.Scalar
	sum      scheme.Point
	siblings []scheme.Point // the other shards' commitments
}

func newPST(slots int, records []Record) *pst {
	t := &pst{slots: slots, levels: pstShardBits + bits.TrailingZeros(uint(slots)), values: make([]scheme.Scalar, slots)}
	secrets, fixed := make([]scheme.Scalar, t.levels), []scheme.G2{g2}
	for i := range secrets {
		secrets[i] = secret()
		fixed = append(fixed, inG2(negated(secrets[i])))
	}
	t.pairing = curve.NewPairing(fixed, 0)
	basis := func(position, from int) scheme.Scalar {
		product := fr.One()
		for i := from; i < t.levels; i++ {
			factor := secrets[i]
			if !t.bit(position, i) {
				factor.Sub(new(scheme.Scalar).SetOne(), &factor)
			}
			product.Mul(&product, &factor)
		}
		return product
	}
	for i := range t.levels + 1 {
		exponents := make([]scheme.Scalar, min(slots, 1<<(t.levels-i)))
		for slot := range exponents {
			exponents[slot] = basis(t.position(uint32(slot)), i)
		}
		t.keys = append(t.keys, bn254.BatchScalarMultiplicationG1(&g1, exponents))
		t.nodes = append(t.nodes, make([]scheme.Point, slots/len(exponents)))
	}
	// One slot is in use under each sibling of the shard's path.
	for depth := range pstShardBits {
		position, value := t.position(0)^1<<(t.levels-1-depth), secret()
		c := scale(scale(g1, basis(position, 0)), value)
		t.siblings = append(t.siblings, c)
		t.sum.Add(&t.sum, &c)
		for i := range depth + 1 {
			term := scale(scale(g1, basis(position, i+1)), t.signed(value, position, i))
			t.nodes[i][0].Add(&t.nodes[i][0], &term)
		}
	}
	t.paged = newPaged(t, slots, records)
	return t
}

func (t *pst) position(slot uint32) int { return pstShard*t.slots + int(slot) }

func (t *pst) bit(position, depth int) bool { return position>>(t.levels-1-depth)&1 == 1 }

func (t *pst) signed(v scheme.Scalar, position, depth int) scheme.Scalar {
	if t.bit(position, depth) {
		return v
	}
	return negated(v)
}

func (t *pst) node(slot uint32, depth int) *scheme.Point {
	return &t.nodes[depth][slot>>(t.levels-depth)]
}

// set moves every node above the changes, which ascend, in one batch of sums.
func (t *pst) set(changes []commitment.Change) {
	deltas := make([]scheme.Scalar, len(changes))
	for j, c := range changes {
		deltas[j].Sub(&c.Value, &t.values[c.Slot])
		t.values[c.Slot] = c.Value
	}
	var targets []*scheme.Point
	var sums []curve.Sum
	add := func(target *scheme.Point, keys []scheme.Point, slot uint32, k scheme.Scalar) {
		if len(targets) == 0 || targets[len(targets)-1] != target {
			targets, sums = append(targets, target), append(sums, curve.Sum{Start: *target})
		}
		s := &sums[len(sums)-1]
		s.Points, s.Scalars = append(s.Points, keys[int(slot)%len(keys)]), append(s.Scalars, k)
	}
	for j, c := range changes {
		add(&t.sum, t.keys[0], c.Slot, deltas[j])
	}
	for i := range t.levels {
		for j, c := range changes {
			add(t.node(c.Slot, i), t.keys[i+1], c.Slot, t.signed(deltas[j], t.position(c.Slot), i))
		}
	}
	out := make([]scheme.Point, len(sums))
	curve.Sums(out, sums)
	for i, target := range targets {
		*target = out[i]
	}
}

func (t *pst) root() scheme.Point { return t.sum }

func (t *pst) open(slot uint32) []scheme.Point {
	path := make([]scheme.Point, t.levels)
	for i := range path {
		path[i] = *t.node(slot, i)
	}
	return path
}

func (t *pst) check(root scheme.Point, slot uint32, value scheme.Scalar, path []scheme.Point) bool {
	if len(path) != t.levels {
		return false
	}
	var left bn254.G1Jac
	left.FromAffine(new(scheme.Point).Sub(&root, new(scale(g1, value))))
	for i := range path {
		if t.bit(t.position(slot), i) {
			left.AddMixed(&path[i])
		}
	}
	return t.pairing.IsOne(append([]scheme.Point{*new(scheme.Point).FromJacobian(&left)}, path...))
}

func (t *pst) Combine() ([]byte, error) {
	root := sum(curve.Sum{Points: t.keys[0], Scalars: t.values})
	for _, c := range t.siblings {
		root.Add(&root, &c)
	}
	return compress(root), nil
}

func (t *pst) SetupPoints() (shard, registry int) {
	for _, keys := range t.keys {
		shard += len(keys)
	}
	return shard, 2<<t.levels - 1
}
