package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(248, &WindowRequest{}, &Window{}) }

// A WindowRequest is the visit of a sealer that has too little room to take the log, and so cannot see the window move.
type WindowRequest struct{}

// Walk implements codec.Walker.
func (*WindowRequest) Walk(*codec.C) {}

// A Window says which epochs were provable in some committed state. Those before First that are not among the Pins never will be again.
type Window struct {
	First uint64
	Pins  []uint64
}

// Walk implements codec.Walker.
func (w *Window) Walk(c *codec.C) {
	codec.Uint(c, &w.First)
	codec.Each(c, &w.Pins, codec.Uint[uint64])
}
