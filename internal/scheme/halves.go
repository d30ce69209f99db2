package scheme

import (
	"crypto/sha256"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

// Multiplying a point's x coordinate by Beta multiplies the point by lambda, so
// the scalar x + lambda*y costs only as many doublings as its halves x and y have
// bits. No nonzero (x, y) below 2^126 has x + lambda*y = 0.
var (
	Beta   = *new(fp.Element).SetBigInt(decimal("2203960485148121921418603742825762020974279258880205651966"))
	lambda = *new(Scalar).SetBigInt(decimal("4407920970296243842393367215006156084916469457145843978461"))

	// (short, -long) and (long+short, short) generate the pairs that make zero.
	short = decimal("9931322734385697763")
	long  = decimal("147946756881789319000765030803803410728")
	both  = new(big.Int).Add(long, short)
	order = fr.Modulus()
)

func decimal(s string) *big.Int {
	n, _ := new(big.Int).SetString(s, 10)
	return n
}

// FromHalves returns x + lambda*y.
func FromHalves(x, y *Scalar) (k Scalar) { return *k.Mul(y, &lambda).Add(&k, x) }

// Halves returns signed x and y of at most 127 bits with k = x + lambda*y. If a
// pair below 2^125 exists, it returns that pair.
func Halves(k *Scalar) (x, y *big.Int) {
	x, y = k.BigInt(new(big.Int)), new(big.Int)
	nearest := func(factor *big.Int) *big.Int { // to x*factor/order
		n := new(big.Int).Mul(x, factor)
		n.Lsh(n, 1).Add(n, order).Quo(n, order)
		return n.Rsh(n, 1)
	}
	c, d := nearest(short), nearest(long)
	var t big.Int
	x.Sub(x, t.Mul(c, short)).Sub(x, t.Mul(d, both))
	y.Mul(c, long).Sub(y, t.Mul(d, short))
	return x, y
}

// HalfBits is the length of each half of a HashToScalar result.
const HalfBits = 104

// HashToScalar returns 1 + x + lambda*y, where x and y are the first two
// 104-bit numbers in the SHA-256 of data.
//
// The result is never zero, and two results are equal only if 208 bits of their
// hashes are. A result, and the difference of two, has halves of 104 bits where
// a random scalar's have 127. That shortens every multiplication on the write path.
func HashToScalar(data []byte) Scalar {
	const halfBytes = HalfBits / 8
	sum := sha256.Sum256(data)
	var x, y, one Scalar
	var wide [fr.Bytes]byte
	copy(wide[fr.Bytes-halfBytes:], sum[:halfBytes])
	x.SetBytes(wide[:])
	copy(wide[fr.Bytes-halfBytes:], sum[halfBytes:])
	y.SetBytes(wide[:])
	return FromHalves(x.Add(&x, one.SetOne()), &y)
}
