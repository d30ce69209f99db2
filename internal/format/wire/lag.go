package wire

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// A Lag says for how long a node has lacked the sealed cut of a shard that it follows. The
// node keeps that time, so that no change of leader restarts a wait. It stands still while the sealers do.
type Lag struct {
	Shard uint32
	For   time.Duration
	// Stalled is the part of that in which it found no source, or had just failed to copy the shard.
	Stalled time.Duration
	// Unchecked says that it has yet to check its pages after a start, and Attests that this is all that it lacks.
	Unchecked, Attests bool
}

// Walk implements codec.Walker.
func (l *Lag) Walk(c *codec.C) {
	codec.Uint(c, &l.Shard)
	codec.Int(c, &l.For)
	codec.Int(c, &l.Stalled)
	c.Bool(&l.Unchecked)
	c.Bool(&l.Attests)
}
