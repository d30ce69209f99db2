package verify

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/curve"
	"github.com/shardroot/shardroot/internal/proof"
	"github.com/shardroot/shardroot/internal/scheme"
)

func newPairing(vk *scheme.VerifyingKey) *curve.Pairing {
	_, _, _, one := bn254.Generators()
	return curve.NewPairing(append([]scheme.G2{vk.B, one}, vk.A[1:]...))
}

// A sum is a linear combination in which equal points have one term.
type sum map[scheme.Point]scheme.Scalar

func (s sum) add(p scheme.Point, k *scheme.Scalar) {
	old := s[p]
	s[p] = *old.Add(&old, k)
}

// An equation is a weighted sum of opening equations, each written as
//
//	e(L*(opened - Root) - sum p_i*A_i, [b]_2) * e(B, [1]_2) * prod e(A_i, [a_i]_2) = 1
//
// where opened is the terms that the opening shows.
type equation struct {
	l      scheme.Scalar
	sides  []sum // the G1 side of each pairing, in that order
	points map[proof.Point]scheme.Point
	broken bool
}

func (v *Verifier) newEquation() *equation {
	e := &equation{points: map[proof.Point]scheme.Point{}}
	e.l.SetInt64(v.key.params.L())
	for range 2 + v.key.params.Levels() {
		e.sides = append(e.sides, sum{})
	}
	return e
}

// addOpened adds weight*value*base to what is opened.
func (e *equation) addOpened(weight, value scheme.Scalar, base scheme.Point) {
	e.sides[0].add(base, value.Mul(&value, &weight).Mul(&value, &e.l))
}

// addOpening adds an opening at digits under root, times weight.
func (e *equation) addOpening(weight scheme.Scalar, root Root, digits []int, o proof.Opening) {
	var k scheme.Scalar
	e.addOpened(weight, *k.SetInt64(-1), e.point(root))
	e.sides[1].add(e.point(o.B), &weight)
	for i, digit := range digits {
		a := e.point(o.A[i])
		e.sides[0].add(a, k.SetInt64(int64(-digit)).Mul(&k, &weight))
		e.sides[2+i].add(a, &weight)
	}
}

// point decompresses b, once however often it occurs. If b is no point, the
// equation no longer holds.
func (e *equation) point(b proof.Point) scheme.Point {
	p, ok := e.points[b]
	if !ok {
		var err error
		p, err = scheme.Decompress(b)
		e.points[b], e.broken = p, e.broken || err != nil
	}
	return p
}

func (v *Verifier) holds(e *equation) bool {
	if e.broken {
		return false
	}
	sums := make([]curve.Sum, len(e.sides))
	for i, side := range e.sides {
		for p, k := range side {
			sums[i].Points, sums[i].Scalars = append(sums[i].Points, p), append(sums[i].Scalars, k)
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
	var fields [][2]fp.Element
	for i := range runs {
		fields = append(fields, params.SlotField(runs[i].Shard, runs[i].Slot), params.DeedField(runs[i].Shard))
	}
	bases := make([]scheme.Point, len(fields))
	curve.MapToG1(bases, fields)

	e := v.newEquation()
	var weight scheme.Scalar
	weight.SetOne() // One opening of a batch needs no random weight.
	for i := range runs {
		r := &runs[i]
		if i > 0 {
			weight = randomWeight()
		}
		e.addOpening(weight, root, params.Digits(r.Shard, r.Slot), r.Opening)
		e.addOpened(weight, r.Digest(params), bases[2*i])
		e.addOpened(weight, params.Deed(r.DeedLo, r.DeedHi), bases[2*i+1])
	}
	if !v.holds(e) {
		return invalid("the proof does not match root %v", root)
	}
	return nil
}

// randomWeight returns one of 2^128 scalars, all of which split into halves of 64 bits.
func randomWeight() scheme.Scalar {
	var b [16]byte
	rand.Read(b[:])
	var x, y scheme.Scalar
	return scheme.FromHalves(x.SetUint64(binary.BigEndian.Uint64(b[:8])), y.SetUint64(binary.BigEndian.Uint64(b[8:])))
}
