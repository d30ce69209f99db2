package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(155, &StepsBackRequest{}, &StepsBack{}) }

// A StepsBackRequest asks a sealer for StepsBack. It is of format 5.
type StepsBackRequest struct{}

// Walk implements codec.Walker.
func (*StepsBackRequest) Walk(*codec.C) {}

// StepsBack lists the epochs that are dated before the one before them, ascending.
type StepsBack struct{ Epochs []uint64 }

// Walk implements codec.Walker.
func (m *StepsBack) Walk(c *codec.C) { codec.Each(c, &m.Epochs, codec.Uint[uint64]) }
