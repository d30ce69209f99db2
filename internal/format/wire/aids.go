package wire

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/format/codec"
)

func init() { register(6, &Aids{}) }

// A Promise goes with a batch from its primary, and tells a backup which aids will follow it (R19, R20).
type Promise uint8

// The parts of a Promise.
const (
	MultiproofFollows Promise = 1 << iota // from the primary
	StateDiffsFollow                      // from the primary and the other backup
	StateDiffIsOwed                       // by the receiver, to the other backup
)

// Has reports whether p includes any of the parts.
func (p Promise) Has(parts Promise) bool { return p&parts != 0 }

// Aids spare a backup the reading of its pages. Losing them costs it only time.
type Aids struct {
	// Pulses is the Count of the sender's last pulse. Later ones overtake this message if the link is full.
	Pulses uint64
	List   []Aid
}

// Walk implements codec.Walker.
func (m *Aids) Walk(c *codec.C) {
	codec.Uint(c, &m.Pulses)
	codec.List(c, &m.List)
}

// An Aid is the multiproof or the state diff of one batch, as package store makes them.
type Aid struct {
	Shard       uint32
	Batch       Position
	IsStateDiff bool
	Data        []byte // empty if the sender has made none after all
	// Result goes with a state diff. It is the Data of the shard's Commitment after the batch.
	Result bn254.G1Affine
}

// Walk implements codec.Walker.
func (a *Aid) Walk(c *codec.C) {
	codec.Uint(c, &a.Shard)
	a.Batch.Walk(c)
	c.Bool(&a.IsStateDiff)
	if c.SpareBytes(&a.Data); a.IsStateDiff {
		c.Point(&a.Result)
	}
}
