package proof

import (
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// MaxMoves is the most slots that a proof of changes may list.
const MaxMoves = 1 << 16

// A Move says by how much a slot's value changed. By is never zero.
type Move struct {
	Slot uint32
	By   scheme.Scalar
}

// Changes shows which of a shard's slots differ between two roots.
type Changes struct {
	Older, Newer []byte // the shard's proofs, from AppendShard
	Moves        []Move // in ascending order of slot
}

// Append appends the encoding of p to dst.
func (p *Changes) Append(dst []byte) []byte { return codec.Append(dst, codec.Func(p.walk)) }

// ParseChanges parses the output of [Changes.Append].
func ParseChanges(data []byte, shape scheme.Shape) (*Changes, error) {
	p := new(Changes)
	err := decode(data, func(c *codec.C) {
		p.walk(c)
		for i, m := range p.Moves {
			if uint64(m.Slot) >= uint64(shape.Slots()) || i > 0 && m.Slot <= p.Moves[i-1].Slot {
				c.Fail("slots are out of order or out of range")
			}
		}
	})
	return p, err
}

func (p *Changes) walk(c *codec.C) {
	c.Version(formatChanges)
	c.Bytes(&p.Older)
	c.Bytes(&p.Newer)
	codec.Each(c, &p.Moves, func(c *codec.C, m *Move) {
		codec.Uint(c, &m.Slot)
		var by [fr.Bytes]byte
		if !c.Decoding() {
			by = m.By.Bytes()
		}
		c.Fixed(by[:])
		if c.Decoding() && (m.By.SetBytesCanonical(by[:]) != nil || m.By.IsZero() || len(p.Moves) > MaxMoves) {
			c.Fail("a move is zero or out of range, or there are too many")
		}
	})
}
