package httpwire

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// DemandLife is how long a Demand counts, unless its reader sends another.
const DemandLife = 1250 * time.Millisecond

// A Demand tells a member how many reads of a shard one reader's callers begin. A reader whose
// reads wait holds most of them back, so no node could count them.
type Demand struct {
	Shard          uint32
	Reader         uint32 // chosen at random
	ReadsPerSecond uint32
}

// Walk implements codec.Walker.
func (d *Demand) Walk(c *codec.C) {
	c.Version(Version)
	for _, v := range []*uint32{&d.Shard, &d.Reader, &d.ReadsPerSecond} {
		codec.Uint(c, v)
	}
}
