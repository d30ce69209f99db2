package wire

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds what sealers ask each other before a machine is given up.

func init() {
	register(100, &ReadinessRequest{}, &Readiness{}, &ExpendableRequest{}, &Expendable{}, &CannotCall{})
}

// A Lack is what keeps a sealer from being ready. It is zero if nothing does.
type Lack struct {
	What string
	// Source, unless zero, is the only sealer that may have all that is lacking. The
	// others have said that they do not, and it has not answered.
	Source Peer
}

// And returns the Lack of a sealer that has both.
func (l Lack) And(other Lack) Lack {
	if l.What == "" || l.Source != 0 && other.What != "" && other.Source == 0 {
		return other
	}
	if other.What != "" && other.Source != l.Source {
		l.Source = 0
	}
	return l
}

// Lacking returns the Lack of something that only the given sealers may have.
// If there are none it is lost, and nothing is gained by waiting for it.
func Lacking(what string, sources []Peer) Lack {
	switch len(slices.Compact(slices.Clone(sources))) {
	case 0:
		return Lack{}
	case 1:
		return Lack{what, sources[0]}
	}
	return Lack{What: what}
}

// A ReadinessRequest asks a sealer whether another could be done without.
type ReadinessRequest struct{}

// Walk implements codec.Walker.
func (*ReadinessRequest) Walk(*codec.C) {}

// Readiness answers a ReadinessRequest.
type Readiness struct {
	Applied uint64 // the last entry of the sealers' log that it has stored and applied
	Lack
}

// Walk implements codec.Walker.
func (r *Readiness) Walk(c *codec.C) {
	codec.Uint(c, &r.Applied)
	c.String(&r.What)
	codec.Uint(c, &r.Source)
}

// An ExpendableRequest asks the leader whether each of a node's shards has two
// other members that have said that they hold the newest epoch's cut.
type ExpendableRequest struct{ Node Peer }

// Walk implements codec.Walker.
func (r *ExpendableRequest) Walk(c *codec.C) { codec.Uint(c, &r.Node) }

// Expendable answers an ExpendableRequest.
type Expendable struct {
	Epoch uint64
	Short []uint32 // the shards that have not
	// Keeps, unless nil, is an epoch that would have too few copies without the node.
	Keeps *ScarceEpoch
}

// Walk implements codec.Walker.
func (e *Expendable) Walk(c *codec.C) {
	codec.Uint(c, &e.Epoch)
	codec.Each(c, &e.Short, codec.Uint[uint32])
	codec.Optional(c, &e.Keeps)
}

// CannotCall tells a leader that the sender hears it, but cannot reach it at its recorded address.
type CannotCall struct{}

// Walk implements codec.Walker.
func (*CannotCall) Walk(*codec.C) {}
