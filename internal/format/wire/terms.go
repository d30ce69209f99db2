package wire

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/format/codec"
)

func init() { register(8, &Terms{}) }

// Terms gives a member the opening terms that the sender has computed as the primary
// of some shards. Losing one only makes reads on that member dearer.
type Terms struct{ Shards []ShardTerms }

// Walk implements codec.Walker.
func (m *Terms) Walk(c *codec.C) { codec.List(c, &m.Shards) }

// ShardTerms are the terms of one shard.
type ShardTerms struct {
	Shard uint32
	Copy  TermsCopy
}

// A TermsCopy has the fields of a commitment.Copy.
type TermsCopy struct {
	Seq    uint64
	Span   uint32
	Base   bn254.G1Affine
	Places []uint32
	Points []bn254.G1Affine
	Report []bn254.G1Affine
}

// Walk implements codec.Walker.
func (t *ShardTerms) Walk(c *codec.C) {
	codec.Uint(c, &t.Shard)
	codec.Uint(c, &t.Copy.Seq)
	codec.Uint(c, &t.Copy.Span)
	c.Point(&t.Copy.Base)
	codec.Each(c, &t.Copy.Places, codec.Uint[uint32])
	codec.Each(c, &t.Copy.Points, (*codec.C).RawPoint)
	codec.Each(c, &t.Copy.Report, (*codec.C).Point)
}
