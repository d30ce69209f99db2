package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(155, &StepsBackRequest{}, &StepsBack{}) }

// A StepsBackRequest asks a sealer for StepsBack, which only clients of release 3a833e14 need.
type StepsBackRequest struct {
	// Through, unless zero, asks for the list up to that epoch, with only the sealer's own signature.
	Through uint64
}

// Walk implements codec.Walker.
func (m *StepsBackRequest) Walk(c *codec.C) { codec.Uint(c, &m.Through) }

// StepsBack is a rootlog.StepsBack with its signatures.
type StepsBack struct {
	Through    uint64
	Epochs     []uint64
	Signatures []Signature
}

// Walk implements codec.Walker.
func (m *StepsBack) Walk(c *codec.C) {
	codec.Uint(c, &m.Through)
	codec.Each(c, &m.Epochs, codec.Uint[uint64])
	codec.List(c, &m.Signatures)
}
