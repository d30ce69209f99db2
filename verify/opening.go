package verify

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

func newPairing(vk *scheme.VerifyingKey) *curve.Pairing {
	_, _, _, one := bn254.Generators()
	return curve.NewPairing(append([]scheme.G2{vk.B, one}, vk.A[1:]...), curve.FewChecks)
}

// A sum is a linear combination in which equal points have one term. It names
// each by its place among the equation's points.
type sum map[int]scheme.Scalar

func (s sum) add(point int, k *scheme.Scalar) {
	old := s[point]
	s[point] = *old.Add(&old, k)
}

// An equation is a weighted sum of opening equations, each written as
//
//	e(L*(opened - Root) - sum p_i*A_i, [b]_2) * e(B, [1]_2) * prod e(A_i, [a_i]_2) = 1
//
// where opened is the terms that the opening shows.
type equation struct {
	l     scheme.Scalar
	sides []sum // the G1 side of each pairing, in that order
	// The points that proofs carry are decompressed together, at the end.
	encoded []proof.Point
	places  map[proof.Point]int
	bases   curve.Sum // the rest of the first side
}

func (v *Verifier) newEquation() *equation {
	e := &equation{places: map[proof.Point]int{}}
	e.l.SetInt64(v.key.params.L())
	for range 2 + v.key.params.Levels() {
		e.sides = append(e.sides, sum{})
	}
	return e
}

// setOpened makes what is opened the sum of values times the bases that fields map to.
func (e *equation) setOpened(fields [][2]fp.Element, values []scheme.Scalar) {
	e.bases = curve.Sum{Points: make([]scheme.Point, len(fields)), Scalars: make([]scheme.Scalar, len(fields))}
	curve.MapToG1(e.bases.Points, fields)
	for i := range values {
		e.bases.Scalars[i].Mul(&values[i], &e.l)
	}
}

// addOpening adds an opening at digits under root, times weight.
func (e *equation) addOpening(weight scheme.Scalar, root Root, digits []int, o proof.Opening) {
	var k scheme.Scalar
	e.sides[0].add(e.point(root), k.Neg(&weight).Mul(&k, &e.l))
	e.sides[1].add(e.point(o.B), &weight)
	for i, digit := range digits {
		a := e.point(o.A[i])
		e.sides[0].add(a, k.SetInt64(int64(-digit)).Mul(&k, &weight))
		e.sides[2+i].add(a, &weight)
	}
}

// point returns the place of b, which is one however often b occurs.
func (e *equation) point(b proof.Point) int {
	place, ok := e.places[b]
	if !ok {
		place, e.encoded = len(e.encoded), append(e.encoded, b)
		e.places[b] = place
	}
	return place
}

// holds is false too if a proof carries something that is no point (condition 6).
func (v *Verifier) holds(e *equation) bool {
	carried := make([]scheme.Point, len(e.encoded))
	if !curve.Decompress(carried, e.encoded) {
		return false
	}
	sums := make([]curve.Sum, len(e.sides))
	sums[0] = e.bases
	for i, side := range e.sides {
		for place, k := range side {
			sums[i].Points, sums[i].Scalars = append(sums[i].Points, carried[place]), append(sums[i].Scalars, k)
		}
	}
	points := make([]scheme.Point, len(sums))
	curve.Sums(points, sums)
	return v.pairing.IsOne(points)
}

// checkRuns returns nil only if root holds each run's page in its slot, and each
// run's deed. The weights are drawn here, after the proofs are fixed (condition 5).
func (v *Verifier) checkRuns(root Root, runs []proof.Run) error {
	params := v.key.params
	e := v.newEquation()
	var (
		fields [][2]fp.Element // of the bases of what is opened
		values []scheme.Scalar // and its weighted values
		deedAt int             // the place in those of the last deed
		weight scheme.Scalar
		deed   scheme.Scalar
	)
	weight.SetOne() // One opening of a batch needs no random weight.
	for i := range runs {
		r := &runs[i]
		if i > 0 {
			weight = randomWeight()
		}
		e.addOpening(weight, root, params.Digits(r.Shard, r.Slot), r.Opening)
		// Neighbours in one shard share a term for their deed.
		if i == 0 || !sameDeed(r, &runs[i-1]) {
			deed, deedAt = params.Deed(r.DeedLo, r.DeedHi), len(values)
			fields, values = append(fields, params.DeedField(r.Shard)), append(values, scheme.Scalar{})
		}
		values[deedAt].Add(&values[deedAt], new(scheme.Scalar).Mul(&deed, &weight))
		digest := r.Digest(params)
		fields, values = append(fields, params.SlotField(r.Shard, r.Slot)), append(values, *digest.Mul(&digest, &weight))
	}
	e.setOpened(fields, values)
	if !v.holds(e) {
		return invalid("the proof does not match root %v", root)
	}
	return nil
}

func sameDeed(a, b *proof.Run) bool {
	return a.Shard == b.Shard && bytes.Equal(a.DeedLo, b.DeedLo) && bytes.Equal(a.DeedHi, b.DeedHi)
}

// randomWeight returns one of 2^128 scalars, all of which split into halves of 64 bits.
func randomWeight() scheme.Scalar {
	var b [16]byte
	rand.Read(b[:])
	var x, y scheme.Scalar
	return scheme.FromHalves(x.SetUint64(binary.BigEndian.Uint64(b[:8])), y.SetUint64(binary.BigEndian.Uint64(b[8:])))
}
