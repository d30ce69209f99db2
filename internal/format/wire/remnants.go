package wire

import "github.com/shardroot/shardroot/internal/format/codec"

// This file holds how archives share the records of an epoch that none of them has whole.

func init() { register(215, &RemnantsRequest{}, &Remnants{}) }

// A RemnantKind names one of the things that an archive stores anew in each epoch that changes it.
type RemnantKind uint8

// The kinds of remnant.
const (
	LayoutRemnant RemnantKind = iota // the shards' ranges
	TopsRemnant                      // their top openings
	StepRemnant                      // a shard's commitment, and the edits of its page list
	RowRemnant                       // a key's value or deletion
)

// A RemnantsRequest asks an archive for the newest records of a kind that it still has as of an epoch.
type RemnantsRequest struct {
	Epoch uint64
	Kind  RemnantKind
	// Keys are those of the rows, or the numbers of the steps' shards in four bytes. The other kinds have the empty key.
	Keys KeyRange
	// Volume counts the archive's volumes that may have any, from 0.
	Volume uint32
}

// Walk implements codec.Walker.
func (r *RemnantsRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.Kind)
	r.Keys.Walk(c)
	codec.Uint(c, &r.Volume)
}

// A Remnant is a record as a volume stored it in an epoch. A later one may have been lost.
type Remnant struct {
	Epoch uint64
	Written
}

// Walk implements codec.Walker.
func (r *Remnant) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	r.Written.Walk(c)
}

// Remnants answers a RemnantsRequest, in key order.
type Remnants struct {
	List    []Remnant
	Next    []byte // unless empty, the key from which to ask again
	Volumes uint32
}

// Walk implements codec.Walker.
func (r *Remnants) Walk(c *codec.C) {
	codec.List(c, &r.List)
	c.Bytes(&r.Next)
	codec.Uint(c, &r.Volumes)
}
