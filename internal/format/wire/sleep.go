package wire

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file has the messages by which the sealers watch a primary in place of its backups. See docs/failover.md.

func init() { register(240, &Alive{}, &Doubt{}) }

const (
	// AliveInterval is the time between two Alives.
	AliveInterval = 500 * time.Millisecond
	// AliveSlack is how late one may be before its sender is doubted.
	AliveSlack = 100 * time.Millisecond
)

// Alive goes to a node's home in place of the pulses that its backups would get.
type Alive struct {
	Last bool // they get those again
}

// IsHeartbeat implements Heartbeat.
func (*Alive) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (a *Alive) Walk(c *codec.C) { c.Bool(&a.Last) }

// A Doubt has the other members of some nodes' shards ask those nodes for a pulse. It goes from their home to the other
// sealers, and from each sealer to its own nodes. A node may send one about itself. One about a sealer is passed on
// like a SealerDown, and has that sealer's nodes ask all their peers. It is only a hint.
type Doubt struct{ Nodes []Peer }

// IsHeartbeat implements Heartbeat.
func (*Doubt) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (d *Doubt) Walk(c *codec.C) { codec.Each(c, &d.Nodes, codec.Uint[Peer]) }

// OwnHome returns the place among so many sealers, in the order of their names, of the home that spreads the nodes evenly.
func OwnHome(node Peer, sealers int) int { return node.Number() % sealers }
