package proof

import (
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// A Point is a compressed point as a proof carries it. It may be no point at all.
type Point = [scheme.PointBytes]byte

// An Opening is a compressed scheme.Opening.
type Opening struct {
	A []Point
	B Point
}

// Compress returns o as a proof carries it.
func Compress(o scheme.Opening) Opening {
	compressed := Opening{A: make([]Point, len(o.A)), B: o.B.Bytes()}
	for i := range o.A {
		compressed.A[i] = o.A[i].Bytes()
	}
	return compressed
}

// walk walks an opening of the given number of levels, but for its first A's,
// which are those in known.
func (o *Opening) walk(c *codec.C, levels int, known []Point) {
	if c.Decoding() {
		o.A = make([]Point, levels)
		copy(o.A, known)
	}
	for i := len(known); i < len(o.A); i++ {
		c.Fixed(o.A[i][:])
	}
	c.Fixed(o.B[:])
}
