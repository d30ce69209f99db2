package codec_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/format/codec"
)

func FuzzRawPoint(f *testing.F) {
	for _, offset := range []int64{-1, 0, 1} {
		edge := new(big.Int).Add(fp.Modulus(), big.NewInt(offset)).Bytes()
		slices.Reverse(edge)
		f.Add(slices.Concat(edge, make([]byte, fp.Bytes)))
		f.Add(slices.Concat(make([]byte, fp.Bytes), edge))
		f.Add(edge)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		valid := len(data) == 2*fp.Bytes
		for half := range slices.Chunk(slices.Clone(data), fp.Bytes) {
			slices.Reverse(half)
			valid = valid && new(big.Int).SetBytes(half).Cmp(fp.Modulus()) < 0
		}
		var p bn254.G1Affine
		raw := codec.Func(func(c *codec.C) { c.RawPoint(&p) })
		if err := codec.Decode(data, raw); (err == nil) != valid || valid && !bytes.Equal(codec.Append(nil, raw), data) {
			t.Errorf("%x decodes with %v to %v", data, err, p)
		}
	})
}
