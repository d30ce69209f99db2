package scheme

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

// lambda is the cube root of unity by which G1's endomorphism multiplies, at the
// cost of one field multiplication. So the scalar x + lambda*y needs only as many
// doublings as its halves x and y have bits. No nonzero (x, y) below 2^126 has
// x + lambda*y = 0.
var lambda = func() (l Scalar) {
	n, _ := new(big.Int).SetString("4407920970296243842393367215006156084916469457145843978461", 10)
	return *l.SetBigInt(n)
}()

// FromHalves returns x + lambda*y.
func FromHalves(x, y *Scalar) (k Scalar) { return *k.Mul(y, &lambda).Add(&k, x) }

// FromWords is FromHalves for short halves.
func FromWords(x, y uint64) Scalar {
	k, high := Scalar{x}, Scalar{y}
	return *k.Mul(&k, &wordFactor).Add(&k, high.Mul(&high, &lambdaWordFactor))
}

// halfBytes is the length of each half of a HashToScalar result.
const halfBytes = 13

// HashToScalar returns 1 + x + lambda*y, where x and y are the first two
// 104-bit numbers in the SHA-256 of data.
//
// The result is never zero, and two results are equal only if 208 bits of their
// hashes are. A result, and the difference of two, has halves of 104 bits where
// a random scalar's have 127. That shortens every multiplication on the write path.
func HashToScalar(data []byte) Scalar {
	sum := sha256.Sum256(data)
	return ScalarOfHash((*[2 * halfBytes]byte)(sum[:]))
}

// ScalarOfHash is HashToScalar for a caller that has the start of the SHA-256.
func ScalarOfHash(sum *[2 * halfBytes]byte) Scalar {
	x, y := wordsOf(sum[:halfBytes]), wordsOf(sum[halfBytes:])
	x.Mul(&x, &wordFactor).Add(&x, y.Mul(&y, &lambdaWordFactor)).Add(&x, &one)
	return x
}

// wordsOf puts a half in a Scalar's words as it is. The library reads those as that number over 2^256.
func wordsOf(half []byte) Scalar {
	return Scalar{binary.BigEndian.Uint64(half[halfBytes-8:]), binary.BigEndian.Uint64(half) >> (8 * (16 - halfBytes))}
}

var (
	one              = fr.One()
	wordFactor       = *new(Scalar).SetBigInt(new(big.Int).Lsh(big.NewInt(1), 256))
	lambdaWordFactor = *new(Scalar).Mul(&lambda, &wordFactor)
)
