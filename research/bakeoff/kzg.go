package main

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr/fft"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// kzg is one KZG polynomial for the shard, in Lagrange form over the roots of
// unity, on the product's curve kernel. It opens a slot on demand. All shards
// share the bases, so a sum of their commitments would bind none of them.
type kzg struct {
	*paged
	pairing *curve.Pairing
	bases   []scheme.Point
	powers  []scheme.Scalar // w^j
	gaps    []scheme.Scalar // 1 / (w^j - 1), and 0 for j = 0
	values  []scheme.Scalar
	sum     scheme.Point
}

func newKZG(slots int, records []Record) *kzg {
	s, domain, one := secret(), fft.NewDomain(uint64(slots)), fr.One()
	k := &kzg{pairing: curve.NewPairing([]scheme.G2{g2, inG2(negated(s))}, 0), values: make([]scheme.Scalar, slots)}
	// L_j(s) = (s^n - 1) / n * w^j / (s - w^j)
	var common scheme.Scalar
	common.Exp(s, big.NewInt(int64(slots))).Sub(&common, &one).Mul(&common, &domain.CardinalityInv)
	exponents, gaps := make([]scheme.Scalar, slots), make([]scheme.Scalar, slots)
	for j, w := 0, one; j < slots; j++ {
		e := &exponents[j]
		e.Sub(&s, &w).Inverse(e).Mul(e, &w).Mul(e, &common)
		gaps[j].Sub(&w, &one)
		k.powers = append(k.powers, w)
		w.Mul(&w, &domain.Generator)
	}
	k.bases, k.gaps = bn254.BatchScalarMultiplicationG1(&g1, exponents), fr.BatchInvert(gaps)
	k.paged = newPaged(k, slots, records)
	return k
}

func (k *kzg) set(changes []commitment.Change) {
	s := curve.Sum{Start: k.sum, Scalars: make([]scheme.Scalar, len(changes))}
	for j, c := range changes {
		s.Points = append(s.Points, k.bases[c.Slot])
		s.Scalars[j].Sub(&c.Value, &k.values[c.Slot])
		k.values[c.Slot] = c.Value
	}
	k.sum = sum(s)
}

func (k *kzg) root() scheme.Point { return k.sum }

// open commits to q = (f - f_i) / (x - w^i), whose value at w^i is -sum of q_j * w^(j-i).
func (k *kzg) open(slot uint32) []scheme.Point {
	n, i := len(k.values), int(slot)
	q := make([]scheme.Scalar, n)
	for d := 1; d < n; d++ {
		j := (i + d) % n
		q[j].Sub(&k.values[j], &k.values[i]).Mul(&q[j], &k.gaps[d]).Mul(&q[j], &k.powers[(n-i)%n])
		var term scheme.Scalar
		q[i].Sub(&q[i], term.Mul(&q[j], &k.powers[d]))
	}
	return []scheme.Point{sum(curve.Sum{Points: k.bases, Scalars: q})}
}

func (k *kzg) check(root scheme.Point, slot uint32, value scheme.Scalar, opening []scheme.Point) bool {
	if len(opening) != 1 {
		return false
	}
	left := sum(curve.Sum{Start: root, Points: []scheme.Point{g1, opening[0]}, Scalars: []scheme.Scalar{negated(value), k.powers[slot]}})
	return k.pairing.IsOne([]scheme.Point{left, opening[0]})
}

func (k *kzg) SetupPoints() (shard, registry int) { return len(k.bases), len(k.bases) }
