package wire

import (
	"bytes"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds what merges, and the reuse of shard numbers, add to the messages (M1 to M6).

func init() { register(180, &Contents{}, &Reuses{}) }

// MaxMergeBytes bounds the keys and values of a shard that is absorbed.
const MaxMergeBytes = 4 << 20

// Merging is the part of a ShardState that is zero in a registry without merges.
type Merging struct {
	// Absorbs, unless nil, is the next shard, which the primary is to take over with a Merge.
	// A generation has at most one.
	Absorbs *Neighbour
	// AbsorbedEpoch, unless zero, is the first epoch whose root lacks the shard. It then owns no
	// key and takes no batch, and its holders keep it for the epochs before (M5).
	AbsorbedEpoch uint64
	// FirstSeq is above every cut that an earlier shard had under this number, and no cut of
	// this one is below it. SplitFirstSeq is the same for SplitTo (M6).
	FirstSeq, SplitFirstSeq uint64
}

// Absorbed reports whether the shard has left the root.
func (m *Merging) Absorbed() bool { return m.AbsorbedEpoch != 0 }

// WalkMerging walks m.
func (m *Merging) WalkMerging(c *codec.C) {
	codec.Optional(c, &m.Absorbs)
	codec.Uint(c, &m.AbsorbedEpoch)
	codec.Uint(c, &m.FirstSeq)
	codec.Uint(c, &m.SplitFirstSeq)
}

// A Neighbour is a shard as it was when its merge was reserved. Any later cut calls that off.
type Neighbour struct {
	Shard   uint32
	Hi      []byte
	Seq     uint64
	Data    bn254.G1Affine
	Members []Peer
}

// Walk implements codec.Walker.
func (n *Neighbour) Walk(c *codec.C) {
	codec.Uint(c, &n.Shard)
	c.Bytes(&n.Hi)
	codec.Uint(c, &n.Seq)
	c.Point(&n.Data)
	codec.Each(c, &n.Members, codec.Uint[Peer])
}

// A Merge takes over the keys and records of the shard From, which ends at Hi. Its batch is the last of its generation.
type Merge struct {
	From uint32
	Hi   []byte
	Contents
	// Repacks has all the shard's pages cut anew (M7). It is set from format 5 on, and is part of the batch's kind.
	Repacks bool
}

func (*Merge) isAction() {}

// Merge returns the batch's action if that is a merge, and otherwise nil.
func (b *Batch) Merge() *Merge {
	merge, _ := b.Action.(*Merge)
	return merge
}

// Walk implements codec.Walker.
func (m *Merge) Walk(c *codec.C) {
	codec.Uint(c, &m.From)
	c.Bytes(&m.Hi)
	if m.Contents.Walk(c); c.Decoding() && !m.WellFormed() {
		c.Fail("the pages of a merge are malformed")
	}
}

// End returns where page i ends.
func (m *Merge) End(i int) []byte {
	if i+1 < len(m.Pages) {
		return m.Pages[i+1].Lo
	}
	return m.Hi
}

// WellFormed reports whether the pages could be a shard's. Only then does their commitment bind them:
// two false digests in one slot could add up to the true one.
func (m *Merge) WellFormed() bool {
	used := make(map[uint32]bool, len(m.Pages))
	for i, p := range m.Pages {
		if used[p.Slot] || len(p.Lo) == 0 || len(p.Lo) > MaxKeyBytes || !page.Below(p.Lo, m.End(i)) {
			return false
		}
		used[p.Slot] = true
		for k, r := range p.Records {
			if len(r.Key) > MaxKeyBytes || len(r.Value) > MaxValueBytes || !page.Within(r.Key, p.Lo, m.End(i)) ||
				k > 0 && bytes.Compare(p.Records[k-1].Key, r.Key) >= 0 {
				return false
			}
		}
	}
	return len(m.Pages) > 0 && len(m.Hi) <= MaxKeyBytes
}

// Contents are all the pages of a small shard, in key order. They answer a RepairRequest for ContentsPart.
type Contents struct{ Pages []WholePage }

// Walk implements codec.Walker.
func (m *Contents) Walk(c *codec.C) { codec.List(c, &m.Pages) }

// A WholePage is a page with its values. It ends where the next one starts.
type WholePage struct {
	Slot    uint32
	Lo      []byte
	Records []WholeRecord
}

// A WholeRecord is a key and its value.
type WholeRecord struct{ Key, Value []byte }

// Walk implements codec.Walker.
func (p *WholePage) Walk(c *codec.C) {
	codec.Uint(c, &p.Slot)
	c.Bytes(&p.Lo)
	codec.Each(c, &p.Records, func(c *codec.C, r *WholeRecord) {
		c.Bytes(&r.Key)
		c.Bytes(&r.Value)
	})
}

// A Reuse says that a shard number has been spare again. No provable epoch has a cut under it
// that is below FirstSeq, and none ever will, so the word never grows old (M6).
type Reuse struct {
	Shard                     uint32
	FirstSeq, FirstGeneration uint64
}

// Walk implements codec.Walker.
func (r *Reuse) Walk(c *codec.C) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.FirstSeq)
	codec.Uint(c, &r.FirstGeneration)
}

// Reuses is a sealer's answer to a Report that has Found such numbers.
type Reuses struct{ List []Reuse }

// Walk implements codec.Walker.
func (r *Reuses) Walk(c *codec.C) { codec.List(c, &r.List) }
