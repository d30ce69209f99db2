package wire

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
)

func init() { register(112, &Vouching{}) }

// A Vouching asks sealers to sign that they know no more successions than the asker does. With a
// signature it is an answer. A sealer passes on both for an asker that may reach no other.
type Vouching struct {
	Asker       Peer
	Boot        Boot          // the asker's, so that no answer to an earlier one counts
	Asked       time.Duration // by the clock of that boot
	Successions int
	By          Signature
}

// IsHeartbeat implements Heartbeat.
func (*Vouching) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *Vouching) Walk(c *codec.C) {
	codec.Uint(c, &m.Asker)
	codec.Uint(c, &m.Boot)
	codec.Int(c, &m.Asked)
	codec.Int(c, &m.Successions)
	m.By.Walk(c)
}
