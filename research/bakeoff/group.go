package main

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

var _, _, g1, g2 = bn254.Generators()

func scale(p scheme.Point, k scheme.Scalar) scheme.Point {
	return *p.ScalarMultiplication(&p, k.BigInt(new(big.Int)))
}

func inG2(k scheme.Scalar) (q scheme.G2) {
	return *q.ScalarMultiplicationBase(k.BigInt(new(big.Int)))
}

func negated(k scheme.Scalar) scheme.Scalar { return *k.Neg(&k) }

func secret() (k scheme.Scalar) { return *k.MustSetRandom() }

func sum(s curve.Sum) scheme.Point {
	var out [1]scheme.Point
	curve.Sums(out[:], []curve.Sum{s})
	return out[0]
}

func compress(p scheme.Point) []byte {
	b := p.Bytes()
	return b[:]
}
