package wire

import "github.com/shardroot/shardroot/internal/format/codec"

// This file holds how primaries and the leading sealer agree on which transactions to offer next (T10).
// Only time depends on it.

func init() { register(190, &Turns{}) }

// MaxBacklog is how many parts a Backlog lists at most.
const MaxBacklog = 1 << 16

// A Backlog is the parts that a node has not answered as its round begins, whether or not it offers them.
type Backlog struct {
	Home Peer // the sealer that is to pass its Turns on
	// Room is how much work its next round may have, and LateRoom the same if this one is late.
	Room, LateRoom uint32
	// WasLate says that a recent round of the node was. Parts that were decided long ago can make this one seem so.
	WasLate bool
	// Stride, if it is over one, is the longest of its shards'. It then counts on the offbeats being sealed.
	Stride uint8
	Parts  []WaitingPart
}

// Walk implements codec.Walker.
func (b *Backlog) Walk(c *codec.C) {
	codec.Uint(c, &b.Home)
	codec.Uint(c, &b.Room)
	codec.Uint(c, &b.LateRoom)
	c.Bool(&b.WasLate)
	if codec.Uint(c, &b.Stride); b.Stride > MaxStride {
		c.Fail("a stride is too long")
	}
	if codec.List(c, &b.Parts); len(b.Parts) > MaxBacklog {
		c.Fail("a backlog has too many parts")
	}
}

// SitsOut reports whether some shard of the node makes no offers for an epoch.
func (b *Backlog) SitsOut(epoch uint64) bool { return b.Stride > 1 && epoch%uint64(b.Stride) != 0 }

// MostGrowth is how many times as much work a round may try as the last had time for.
const MostGrowth = 3

// LateRound reports whether more than an eighth of a round's work has missed its seal.
func LateRound(offered, timely int) bool { return (offered-timely)*8 > offered }

// A WaitingPart is one of those. It comes once, however often it was sent.
type WaitingPart struct {
	Fingerprint Fingerprint
	Shard       uint32
	Here, Total uint8 // as in an Offer
	IDEpoch     uint64
	// Sender stands for its publisher and its kind. Senders get equal shares.
	Sender uint64
	// Work is what it takes of the node's Room, and Places of the MaxParts of a batch.
	Work, Places uint16
	InRound      bool // this round is expected to have it
}

// Walk implements codec.Walker.
func (p *WaitingPart) Walk(c *codec.C) {
	c.Fixed(p.Fingerprint[:])
	codec.Uint(c, &p.Shard)
	codec.Uint(c, &p.Here)
	codec.Uint(c, &p.Total)
	codec.Uint(c, &p.IDEpoch)
	codec.Uint(c, &p.Sender)
	codec.Uint(c, &p.Work)
	codec.Uint(c, &p.Places)
	c.Bool(&p.InRound)
}

// Turns tell a node what to do with the transactions of its Backlog that the seal of Epoch has left.
// They hold until the next seal.
type Turns struct {
	Node  Peer
	Epoch uint64
	// Called are to be offered, and all their nodes have them in this order. Queued are whole too, but one of
	// their nodes or shards has no room. Incomplete have lacked a part at two seals in a row.
	Called, Queued, Incomplete []Fingerprint
	// Crowded says that the called ones fill so many nodes that most new parts would be offered in vain.
	Crowded bool
	// Unchecked has the node's shards whose offers the leader had no time for.
	Unchecked []uint32
	// TimeFor is how much work the node's round had time for, going by when its offers came.
	TimeFor uint32
	// Sheds are what the leader has no time for. They outlast the next seal.
	Sheds Sheds
	// Shed holds for all senders if there are no Sheds, and for a node that does not know of those.
	Shed Shed
}

// A ForNode goes from the leading sealer to one node, by way of that node's home.
type ForNode interface {
	Message
	Addressee() Peer
}

// Addressee implements ForNode.
func (t *Turns) Addressee() Peer { return t.Node }

// Walk implements codec.Walker.
func (t *Turns) Walk(c *codec.C) {
	codec.Uint(c, &t.Node)
	codec.Uint(c, &t.Epoch)
	walkFingerprints(c, &t.Called)
	walkFingerprints(c, &t.Queued)
	walkFingerprints(c, &t.Incomplete)
	c.Bool(&t.Crowded)
	walkShardsAndSheds(c, &t.Unchecked, &t.Sheds)
	codec.Uint(c, &t.TimeFor)
	codec.Uint(c, &t.Shed)
}

func walkFingerprints(c *codec.C, list *[]Fingerprint) {
	codec.Each(c, list, func(c *codec.C, f *Fingerprint) { c.Fixed(f[:]) })
}
