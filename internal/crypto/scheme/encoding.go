package scheme

import (
	"errors"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/curve"
)

// PointBytes is the length of a compressed point.
const PointBytes = bn254.SizeOfG1AffineCompressed

// Decompress is the inverse of Point.Bytes. It accepts the identity, and one
// encoding of each point (condition 6).
func Decompress(b [PointBytes]byte) (Point, error) {
	var p [1]Point
	if !curve.Decompress(p[:], []curve.Compressed{b}) {
		return Point{}, errors.New("not a compressed point")
	}
	return p[0], nil
}
