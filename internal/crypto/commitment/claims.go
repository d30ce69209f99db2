package commitment

import (
	"fmt"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// A Claim is what somebody says of one shard's deed and data, with no opening.
type Claim struct {
	Shard  uint32
	Lo, Hi []byte
	Data   Point
}

// CheckTiling returns nil only if the shards, in key order, are different ones
// and own every key once.
func CheckTiling(params scheme.Params, shards []Claim) error {
	seen := map[uint32]bool{}
	for _, s := range shards {
		if uint64(s.Shard) >= uint64(params.Shards()) || seen[s.Shard] {
			return fmt.Errorf("shard number %d is repeated or out of range", s.Shard)
		}
		seen[s.Shard] = true
	}
	return page.CheckTiling(shards, func(s Claim) (uint32, []byte, []byte) { return s.Shard, s.Lo, s.Hi })
}

// CheckSum returns nil only if the shards' ranges tile the key space, and their
// deeds and data add up to root.
func CheckSum(params scheme.Params, root [scheme.PointBytes]byte, shards []Claim) error {
	if err := CheckTiling(params, shards); err != nil {
		return err
	}
	var data bn254.G1Jac
	fields := make([][2]fp.Element, len(shards))
	deeds := curve.Sum{Points: make([]Point, len(shards)), Scalars: make([]Scalar, len(shards))}
	for i := range shards {
		s := &shards[i]
		data.AddMixed(&s.Data)
		fields[i], deeds.Scalars[i] = params.DeedField(s.Shard), params.Deed(s.Lo, s.Hi)
	}
	curve.MapToG1(deeds.Points, fields)
	var total [1]Point
	curve.Sums(total[:], []curve.Sum{deeds})
	if got := total[0].FromJacobian(data.AddMixed(&total[0])).Bytes(); got != root {
		return fmt.Errorf("the commitments add up to %x, and the root is %x", got, root)
	}
	return nil
}
