package verify

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/curve"
	"github.com/shardroot/shardroot/internal/proof"
	"github.com/shardroot/shardroot/internal/scheme"
)

func newPairing(vk *scheme.VerifyingKey) *curve.Pairing {
	_, _, _, one := bn254.Generators()
	return curve.NewPairing(append([]scheme.G2{vk.B, one}, vk.A[1:]...))
}

// An equation is a weighted sum of opening equations, each of the form
//
//	e(L*rest + sum p_i*A_i, [b]_2) = e(B, [1]_2) * prod e(A_i, [a_i]_2)
//
// where rest is a root less the terms that the opening shows.
type equation struct {
	rest    sum
	shifted sum // of p_i*A_i
	b       sum
	a       [scheme.MaxLevels]sum

	points map[proof.Point]scheme.Point
	broken bool
}

func newEquation() *equation { return &equation{points: map[proof.Point]scheme.Point{}} }

// addOpening adds an opening at digits under root, times weight. The caller
// subtracts what it opens from e.rest.
func (e *equation) addOpening(weight scheme.Scalar, root Root, digits []int, o proof.Opening) {
	e.rest.add(e.point(root), weight)
	e.b.add(e.point(o.B), weight)
	for i, digit := range digits {
		var w scheme.Scalar
		a := e.point(o.A[i])
		e.shifted.add(a, *w.SetInt64(int64(digit)).Mul(&w, &weight))
		e.a[i].add(a, weight)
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
	var l scheme.Scalar
	e.shifted.add(e.rest.total(), *l.SetInt64(v.key.params.L()))
	left := e.shifted.total()
	points := []scheme.Point{*left.Neg(&left), e.b.total()}
	for i := range v.key.params.Levels() {
		points = append(points, e.a[i].total())
	}
	return v.pairing.IsOne(points)
}

// checkRuns returns nil only if root holds each run's page in its slot, and each
// run's deed. The weights are drawn here, after the proofs are fixed (condition 5).
func (v *Verifier) checkRuns(root Root, runs []proof.Run) error {
	params := v.key.params
	deedBases := map[uint32]scheme.Point{}
	e := newEquation()
	var weight scheme.Scalar
	weight.SetOne() // One opening of a batch needs no random weight.
	for i := range runs {
		r := &runs[i]
		if i > 0 {
			weight = randomWeight()
		}
		g, ok := deedBases[r.Shard]
		if !ok {
			g = params.DeedBase(r.Shard)
			deedBases[r.Shard] = g
		}
		value, deed := r.Digest(params), params.Deed(r.DeedLo, r.DeedHi)
		e.addOpening(weight, root, params.Digits(r.Shard, r.Slot), r.Opening)
		e.rest.add(params.SlotBase(r.Shard, r.Slot), *value.Mul(&value, &weight).Neg(&value))
		e.rest.add(g, *deed.Mul(&deed, &weight).Neg(&deed))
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

// CheckUnchanged returns nil only if the two shard proofs show that a shard has
// the same range and the same records under both roots. It says nothing of what
// they are, nor of the epochs between. Learn the shard's number and range from
// an [Answer] or [Range] under either root.
//
// The top levels alone do not bind a commitment that someone supplies
// (condition 9), so none is supplied: the difference of the proofs must open the
// difference of the roots to nothing.
func (v *Verifier) CheckUnchanged(shard uint32, older, newer Root, olderProof, newerProof []byte) error {
	shape := v.key.params.Shape
	if uint64(shard) >= uint64(shape.Shards()) {
		return invalid("the registry has no shard %d", shard)
	}
	e := newEquation()
	var weight scheme.Scalar
	weight.SetOne()
	for i, root := range []Root{older, newer} {
		top, err := proof.ParseShard([][]byte{olderProof, newerProof}[i], shape)
		if err != nil {
			return invalid("%w", err)
		}
		e.addOpening(weight, root, shape.TopDigits(shard), top)
		weight.Neg(&weight)
	}
	if !v.holds(e) {
		return invalid("shard %d is not shown to be unchanged", shard)
	}
	return nil
}
