package wire

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds what sealers ask each other before a machine is given up.

func init() {
	register(100, &ReadinessRequest{}, &Readiness{}, &ExpendableRequest{}, &Expendable{}, &CannotCall{}, &UncopiedRequest{}, &Uncopied{},
		&VouchRequest{}, &ScarceRequest{}, &Scarce{})
}

// A Lack is what keeps a sealer from being ready. It is zero if nothing does.
type Lack struct {
	What string
	// Sources, unless empty, are the only sealers that may have what is lacking, in order.
	// The others have said that they do not, and these have not answered.
	Sources []Peer
}

// And returns the Lack of a sealer that has both.
func (l Lack) And(other Lack) Lack {
	switch {
	case l.What == "":
		return other
	case other.What == "" || len(l.Sources) == 0:
		return l
	case len(other.Sources) == 0:
		return other
	}
	return Lacking(l.What, slices.Concat(l.Sources, other.Sources))
}

// Lacking returns the Lack of something that only the given sealers may have.
// If there are none it is lost, and nothing is gained by waiting for it.
func Lacking(what string, sources []Peer) Lack {
	if len(sources) == 0 {
		return Lack{}
	}
	return Lack{what, slices.Compact(slices.Sorted(slices.Values(sources)))}
}

// A ReadinessRequest asks a sealer whether another could be done without. From a process that visits, it asks whether
// any other failure domain can be stopped. The answer is then Done, with the epoch of the oldest report that says so.
// An archive that is asked names as Sources the others from which it may still copy something.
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
	codec.Each(c, &r.Sources, codec.Uint[Peer])
}

// An ExpendableRequest asks the leader whether each of a node's shards has two
// other members that have said that they hold the newest epoch's cut.
// From an operator, it asks whether the node has no duty left, and is answered with Done.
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

// An UncopiedRequest asks the leader for the shards that are not known to have two copies at an epoch.
type UncopiedRequest struct {
	Epoch    uint64
	PinnedBy uint64 // an epoch from which on the notices list it as pinned, or zero
}

// Walk implements codec.Walker.
func (r *UncopiedRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.PinnedBy)
}

// Uncopied answers an UncopiedRequest with the shards that have no known copy, and those that have one.
// It may name shards that were made after that epoch.
type Uncopied struct{ None, One []uint32 }

// Walk implements codec.Walker.
func (u *Uncopied) Walk(c *codec.C) {
	codec.Each(c, &u.None, codec.Uint[uint32])
	codec.Each(c, &u.One, codec.Uint[uint32])
}

// A VouchRequest asks an archive for an ArchiveReport that follows a reading of all its volumes, begun when the epoch
// Since or a later one was asked for. Until then it fails with the code Waiting.
type VouchRequest struct{ Since uint64 }

// Walk implements codec.Walker.
func (r *VouchRequest) Walk(c *codec.C) { codec.Uint(c, &r.Since) }

// CannotCall tells a leader that the sender hears it, but cannot reach it at its recorded address.
type CannotCall struct{}

// Walk implements codec.Walker.
func (*CannotCall) Walk(*codec.C) {}
