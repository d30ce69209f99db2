package wire

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"
	"math/rand/v2"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds the stream messages by which caches get proven pages. A cache trusts none of them.

func init() { register(230, &WantPages{}, &SuppliedPages{}, &Upcoming{}) }

// MaxPageWants bounds WantPages.Wants.
const MaxPageWants = 512

// SparesMembers reports whether a shard has so many caches that readers leave its members to its writes, and to supplying those.
func SparesMembers(caches, members int) bool { return caches >= max(1, 2*members) }

// HomeRank orders a shard's caches. Among neighbours, the one that ranks lowest fetches their pages from the members.
func HomeRank(shard uint32, cache Peer) uint64 {
	return rand.NewPCG(uint64(cache), uint64(shard)).Uint64()
}

// A StateName names one state of a shard. Its Data decides the pages, and the rest says where to find them.
type StateName struct {
	Shard uint32
	Seq   uint64
	Epoch uint64 // one whose cut it is, or NoEpoch if it is not known to be sealed
	Data  bn254.G1Affine
}

// Walk implements codec.Walker.
func (n *StateName) Walk(c *codec.C) {
	codec.Uint(c, &n.Shard)
	codec.Uint(c, &n.Seq)
	codec.Uint(c, &n.Epoch)
	c.Point(&n.Data)
}

// Upcoming tells a cache of a state that the primary has computed, and that will probably be the next cut.
type Upcoming struct{ State StateName }

// Walk implements codec.Walker.
func (u *Upcoming) Walk(c *codec.C) { u.State.Walk(c) }

// A WantKind says what a PageWant asks for.
type WantKind uint8

// The kinds of PageWant.
const (
	WantsPages  WantKind = iota // those that overlap Keys
	WantsValue                  // of the record at Keys.Lo, which its page came without
	WantsStrips                 // keys that cut the shard that holds Keys.Lo into even strips
)

// MaxStrips is in how many a shard is cut at most.
const MaxStrips = 256

// A PageWant is one question of a cache.
type PageWant struct {
	Kind  WantKind
	State StateName
	Keys  KeyRange
	// Base, unless nil, is a state of which the asker has the records in Held.
	Base *StateName
	Held KeyRange
}

// Walk implements codec.Walker.
func (w *PageWant) Walk(c *codec.C) {
	if codec.Uint(c, &w.Kind); w.Kind > WantsStrips {
		c.Fail("a cache wants something unknown")
	}
	w.State.Walk(c)
	w.Keys.Walk(c)
	codec.Optional(c, &w.Base)
	w.Held.Walk(c)
}

// WantPages asks a member or another cache. One without Wants only asks for a sign of life.
type WantPages struct {
	ID    uint64
	Wants []PageWant
}

// Walk implements codec.Walker.
func (m *WantPages) Walk(c *codec.C) {
	codec.Uint(c, &m.ID)
	if codec.List(c, &m.Wants); len(m.Wants) > MaxPageWants {
		c.Fail("a cache wants too much at once")
	}
}

// A ProvenPage is a page with the lower levels of its slot's opening.
type ProvenPage struct {
	Slot uint32
	Keys KeyRange
	// Records are in the form that node/cache keeps, in key order.
	Records []byte
	A       []bn254.G1Affine
	B       bn254.G1Affine
}

// Walk implements codec.Walker.
func (p *ProvenPage) Walk(c *codec.C) {
	codec.Uint(c, &p.Slot)
	p.Keys.Walk(c)
	c.Bytes(&p.Records)
	codec.Each(c, &p.A, (*codec.C).Point)
	c.Point(&p.B)
}

// A Supply answers a PageWant, wholly or from its start on.
type Supply struct {
	// Refused says that asking the sender again is of no use. Otherwise what is missing may come soon.
	Refused bool
	// Coming says that the sender, or the member that it has asked, is at work, and has only not got to this yet.
	Coming bool
	// Based says that, within the want's Held, the Pages have only the records that differ from its Base.
	Based  bool
	Pages  []ProvenPage
	Value  []byte
	Fences [][]byte // at which the strips start, the first included
	// Sought comes with Fences. It has the stretches that readers have been asking the members for all over.
	Sought []KeyRange
}

// Walk implements codec.Walker.
func (s *Supply) Walk(c *codec.C) {
	c.Bool(&s.Refused)
	c.Bool(&s.Coming)
	c.Bool(&s.Based)
	codec.List(c, &s.Pages)
	c.Bytes(&s.Value)
	codec.Each(c, &s.Fences, (*codec.C).Bytes)
	if codec.List(c, &s.Sought); len(s.Sought) > MaxStrips {
		c.Fail("more stretches are sought than a shard has strips")
	}
}

// SuppliedPages answers the WantPages with the same ID, with one Supply for each want.
type SuppliedPages struct {
	ID       uint64
	Supplies []Supply
}

// Walk implements codec.Walker.
func (m *SuppliedPages) Walk(c *codec.C) {
	codec.Uint(c, &m.ID)
	codec.List(c, &m.Supplies)
}
