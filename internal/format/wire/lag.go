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

// WholeNode stands in Lag.Shard for the node itself. For is then its delay: how long it usually takes over the work for one seal.
// Release 17d23150 sends no such Lag, and passes it on without looking at it.
const WholeNode = ^uint32(0)

// MostDelay returns the delay beyond which a node is behind. Writes have as long to be answered however often seals come.
func (s *Settings) MostDelay() time.Duration { return max(s.SealGap(), longestWholeBeat) }

// Walk implements codec.Walker.
func (l *Lag) Walk(c *codec.C) {
	codec.Uint(c, &l.Shard)
	codec.Int(c, &l.For)
	codec.Int(c, &l.Stalled)
	c.Bool(&l.Unchecked)
	c.Bool(&l.Attests)
}
