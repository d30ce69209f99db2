package signing

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"

	"github.com/shardroot/shardroot/internal/crypto/edlanes"
)

// This file verifies Ed25519 signatures in batches, at a fraction of the cost.
//
// A batch can test only the equation of RFC 8032 that is multiplied by the cofactor,
// 8sB = 8R + 8kA. Package crypto/ed25519 tests the stricter one without it. A publisher
// could make a signature that passes one and fails the other, and so set an honest
// primary against its backups. Single signatures therefore use the cofactor too.

// maxBatch is where a larger batch gains little. One that fails is tried again in parts of
// partBatch, and only those that fail too are taken one by one.
const maxBatch, partBatch = 4096, 64

// An equation is one signature, ready to be tested.
type equation struct {
	key  *edwards25519.Point
	r    [32]byte
	s, k edwards25519.Scalar
	// holds is the verdict of solve.
	holds bool
}

// set reports whether the signature's scalar is well formed.
func (e *equation) set(p *Publisher, message []byte, signature *[64]byte) bool {
	if _, err := e.s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	e.key, e.r = p.key, [32]byte(signature[:])
	var room [256]byte
	challenge := sha512.Sum512(append(append(append(room[:0], e.r[:]...), p.signer.Key[:]...), message...))
	_, _ = e.k.SetUniformBytes(challenge[:]) // It takes any 64 bytes.
	return true
}

// solve gives each equation its verdict. That does not depend on the others, except
// with a chance of one in 2^128.
func solve(equations []*equation) {
	for batch := range slices.Chunk(equations, maxBatch) {
		whole := len(batch) > partBatch && holdTogether(batch)
		for part := range slices.Chunk(batch, partBatch) {
			all := whole || len(part) > 1 && holdTogether(part)
			for _, e := range part {
				e.holds = all || e.holdsAlone()
			}
		}
	}
}

func (e *equation) holdsAlone() bool {
	var r, sum edwards25519.Point
	if _, err := r.SetBytes(e.r[:]); err != nil {
		return false
	}
	sum.VarTimeDoubleScalarBaseMult(&e.k, sum.Negate(e.key), &e.s)
	return vanishes(sum.Subtract(&sum, &r))
}

// holdTogether tests a sum of the equations, each with a random 128-bit weight. The sum's
// terms are the R's, whose scalars are those short weights, then B, and then each key once.
func holdTogether(batch []*equation) bool {
	const weightBytes = 16
	n := len(batch)
	rs, encodings := make([]edwards25519.Point, n), make([]*[32]byte, n)
	for i, e := range batch {
		encodings[i] = &e.r
	}
	if !edlanes.Decode(rs, encodings) {
		return false
	}
	random, places := make([]byte, n*weightBytes), map[*edwards25519.Point]int{}
	_, _ = rand.Read(random) // It never fails.
	points := append(make([]*edwards25519.Point, n, 2*n+1), edwards25519.NewGeneratorPoint())
	factors := make([]edwards25519.Scalar, 2*n+1)
	for i, e := range batch {
		var bytes [32]byte
		copy(bytes[:weightBytes], random[i*weightBytes:])
		weight, _ := factors[i].SetCanonicalBytes(bytes[:]) // It is far below the order.
		points[i] = &rs[i]
		factors[n].MultiplyAdd(weight, &e.s, &factors[n])
		at, met := places[e.key]
		if !met {
			at, places[e.key], points = len(points), len(points), append(points, e.key)
		}
		factors[at].MultiplyAdd(weight, &e.k, &factors[at])
	}
	factors[n].Negate(&factors[n])
	scalars := make([]*edwards25519.Scalar, len(points))
	for i := range scalars {
		scalars[i] = &factors[i]
	}
	return vanishes(edlanes.Sum(scalars, points))
}

func vanishes(p *edwards25519.Point) bool {
	return p.MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
}
