package offers

import (
	"encoding/binary"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// BenchmarkChoice is what the leader's loop does just before a seal, with 40,000 two-shard transactions, and as many dropped offers as it has time for.
func BenchmarkChoice(b *testing.B) {
	const shards, each, levels = 8192, 10, 3
	_, _, g, _ := bn254.Generators()
	point := g
	next := func(n int) (points []curve.Point) {
		for range n {
			point = curve.Add(&point, &g)
			points = append(points, point)
		}
		return points
	}
	offerings := make([]offering, shards)
	for i := range offerings {
		offerings[i].cut = &ledger.Cut{Shard: uint32(i), Sums: ledger.Sums{Data: next(1)[0], Top: next(levels)}}
		offerings[i].all = &wire.Commitment{Data: next(1)[0], Terms: next(1 + levels)}
		for part := range each {
			o := wire.Offer{Part: uint16(part), Here: 1, Total: 2}
			if part == 0 {
				o.Total++
			}
			o.Moves = []wire.Move{{Unit: uint32(part)}}
			o.Moves[0].By.SetBytes(next(1)[0].Marshal())
			offerings[i].units = append(offerings[i].units, wire.Commitment{Data: next(1)[0], Terms: next(1 + levels)})
			binary.BigEndian.PutUint32(o.Fingerprint[:], uint32(i%(shards/2)*each+part))
			offerings[i].offers = append(offerings[i].offers, o)
		}
	}
	for b.Loop() {
		new(hints).hint(new(ledger.Seal), offerings, choose(offerings), nil)
		take(offerings)
	}
}
