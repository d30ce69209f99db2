package setup

import (
	"fmt"

	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// Secrets are b, then a_0 to a_k. Whoever learns them can forge any proof, so
// they are never written anywhere (condition 11). Only package curve's functions
// for secrets may compute with them.
type Secrets []commitment.Scalar

// NewSecrets draws independent, nonzero secrets from the operating system.
func NewSecrets(shape scheme.Shape) (Secrets, error) {
	s := make(Secrets, 2+shape.Levels())
	for i := range s {
		for s[i].IsZero() {
			if _, err := s[i].SetRandom(); err != nil {
				return nil, fmt.Errorf("draw a secret: %w", err)
			}
		}
	}
	return s, nil
}

// Erase overwrites the secrets. Copies made in computing with them last until
// the process ends.
func (s Secrets) Erase() { clear(s) }

// VerifyingKey returns the secrets' public half.
func (s Secrets) VerifyingKey() scheme.VerifyingKey {
	points := make([]scheme.G2, len(s))
	for i := range s {
		points[i] = curve.ScaleG2Generator(&s[i])
	}
	return scheme.VerifyingKey{B: points[0], A: points[1:]}
}

// factor returns a_i - digit*b. For i = 0 and digit 0 that makes a tag.
func (s Secrets) factor(i, digit int) *commitment.Scalar {
	return new(curve.MulAdd(new(commitment.Scalar).SetInt64(-int64(digit)), &s[0], &s[1+i]))
}

// Bases returns h for each of a shard's slots, and then its g_s.
func Bases(params scheme.Params, shard uint32) []Point {
	fields := make([][2]fp.Element, params.Slots(), params.Slots()+1)
	for slot := range fields {
		fields[slot] = params.SlotField(shard, uint32(slot))
	}
	fields = append(fields, params.DeedField(shard))
	bases := make([]Point, len(fields))
	curve.MapToG1(bases, fields)
	return bases
}

// ShardKeys computes one shard number's part of the opening key.
func (s Secrets) ShardKeys(params scheme.Params, shard uint32) *ShardKeys {
	slots, width := params.Slots(), 1+params.Levels()
	bases := Bases(params, shard)
	k := &ShardKeys{Deed: []Point{bases[slots]}, Bases: bases[:slots], Keys: make([]Point, slots*width)}

	// The tag and the top levels have one factor for the whole shard.
	factors := []*commitment.Scalar{s.factor(0, 0)}
	for i, digit := range params.TopDigits(shard) {
		factors = append(factors, s.factor(1+i, digit))
	}
	k.Deed = append(k.Deed, make([]Point, len(params.Top))...)
	curve.ScaleAll(k.Deed[1:], k.Deed[:1], factors[1:]...)

	// The slots of a family differ only in their last factor.
	radix := params.Lower[len(params.Lower)-1]
	out := make([]Point, max(radix*width, slots/radix))
	for first := 0; first < slots; first += radix {
		all, under := factors, slots
		for _, r := range params.Lower[:len(params.Lower)-1] {
			under /= r
			all = append(all, s.factor(len(all), first/under%r))
		}
		curve.ScaleAll(out, k.Bases[first:][:radix], all...)
		for n := range len(all) * radix {
			k.Keys[(first+n%radix)*width+n/radix] = out[n]
		}
	}
	column := out[:slots/radix]
	for digit := range radix {
		for family := range column {
			column[family] = k.Bases[family*radix+digit]
		}
		curve.ScaleAll(column, column, s.factor(width-1, digit))
		for family := range column {
			k.Keys[(family*radix+digit+1)*width-1] = column[family]
		}
	}
	return k
}
