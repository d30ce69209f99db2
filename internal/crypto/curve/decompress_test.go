package curve

import (
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
)

func FuzzDecompress(f *testing.F) {
	var p Point
	for n := range int64(40) {
		b := p.ScalarMultiplicationBase(big.NewInt(n)).Bytes()
		for flags := range byte(4) {
			b[0] = b[0]&^flagBits | flags<<6
			f.Add(append([]byte(nil), b[:]...))
			// Small numbers, of which half are no x, and the same beyond the modulus.
			for _, x := range []*big.Int{big.NewInt(n), new(big.Int).Add(fp.Modulus(), big.NewInt(n))} {
				raw := x.FillBytes(make([]byte, len(b)))
				raw[0] |= flags << 6
				f.Add(raw)
			}
		}
	}
	good := p.Bytes()
	f.Fuzz(func(t *testing.T, data []byte) {
		var b Compressed
		var want Point
		copy(b[:], data)
		_, err := want.SetBytes(b[:])
		valid := err == nil && want.Bytes() == b
		got := make([]Point, 3)
		if ok := Decompress(got, []Compressed{good, b, good}); ok != valid || ok && (got[1] != want || got[0] != p || got[2] != p) {
			t.Errorf("%x: got %v, %v; want %v, %v", b, got[1], ok, want, valid)
		}
	})
}
