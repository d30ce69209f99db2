package signing

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
)

// This file verifies Ed25519 signatures in batches, at about a third of the cost.
//
// A batch can test only the equation of RFC 8032 that is multiplied by the cofactor,
// 8sB = 8R + 8kA. Package crypto/ed25519 tests the stricter one without it. A publisher
// could make a signature that passes one and fails the other, and so set an honest
// primary against its backups. Single signatures therefore use the cofactor too.

// maxBatch is where a larger batch gains nothing, and its tables leave the cache.
const maxBatch = 64

// An equation is one signature, ready to be tested.
type equation struct {
	key  *edwards25519.Point
	r    edwards25519.Point
	s, k edwards25519.Scalar
	// holds is the verdict of solve.
	holds bool
}

// set reports whether the signature is well formed.
func (e *equation) set(p *Publisher, message []byte, signature *[64]byte) bool {
	if _, err := e.r.SetBytes(signature[:32]); err != nil {
		return false
	}
	if _, err := e.s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	var room [256]byte
	challenge := sha512.Sum512(append(append(append(room[:0], signature[:32]...), p.signer.Key[:]...), message...))
	_, _ = e.k.SetUniformBytes(challenge[:]) // It takes any 64 bytes.
	e.key = p.key
	return true
}

// solve gives each equation its verdict. That does not depend on the others, except
// with a chance of one in 2^128.
func solve(equations []*equation) {
	for batch := range slices.Chunk(equations, maxBatch) {
		all := len(batch) > 1 && holdTogether(batch)
		for _, e := range batch {
			e.holds = all || e.holdsAlone()
		}
	}
}

func (e *equation) holdsAlone() bool {
	var sum edwards25519.Point
	sum.VarTimeDoubleScalarBaseMult(&e.k, sum.Negate(e.key), &e.s)
	return vanishes(sum.Subtract(&sum, &e.r))
}

// holdTogether tests a sum of the equations, each with a random 128-bit weight.
// Those with one key share a term.
func holdTogether(batch []*equation) bool {
	const weightBytes = 16
	var random [maxBatch * weightBytes]byte
	_, _ = rand.Read(random[:len(batch)*weightBytes]) // It never fails.
	base := edwards25519.NewScalar()
	points := append(make([]*edwards25519.Point, 0, 1+2*len(batch)), edwards25519.NewGeneratorPoint())
	scalars := append(make([]*edwards25519.Scalar, 0, cap(points)), base)
	for i, e := range batch {
		var bytes [32]byte
		copy(bytes[:weightBytes], random[i*weightBytes:])
		weight, _ := edwards25519.NewScalar().SetCanonicalBytes(bytes[:]) // It is far below the order.
		base.MultiplyAdd(weight, &e.s, base)
		points, scalars = append(points, &e.r), append(scalars, weight)
		at := slices.Index(points, e.key)
		if at < 0 {
			at, points, scalars = len(points), append(points, e.key), append(scalars, edwards25519.NewScalar())
		}
		scalars[at].MultiplyAdd(weight, &e.k, scalars[at])
	}
	base.Negate(base)
	return vanishes(new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points))
}

func vanishes(p *edwards25519.Point) bool {
	return p.MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
}
