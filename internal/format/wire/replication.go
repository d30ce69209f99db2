package wire

import (
	"time"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/codec"
)

func init() { register(1, &Replicate{}, &WantIDs{}, &IDs{}) }

// A Resend asks a primary for its batches after Seq.
type Resend struct {
	Shard uint32
	Seq   uint64
}

// Walk implements codec.Walker.
func (r *Resend) Walk(c *codec.C) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Seq)
}

// A Refund tells a primary that a backup has computed a batch, and has room for more.
type Refund struct {
	Shard uint32
	Seq   uint64
}

// Walk implements codec.Walker.
func (r *Refund) Walk(c *codec.C) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Seq)
}

// A Pulse tells the nodes that share a shard with its sender how it is doing.
type Pulse struct {
	Boot        Boot
	Count       uint64        // rises within a boot, so that a late pulse is ignored
	Epoch       uint64        // the newest it knows to be sealed
	Next        time.Duration // when the next pulse is due
	BusyPercent uint8         // as in Pace
	SlowDisk    bool          // something has lately waited for it beyond SlowLogWait
	Stuck       bool          // its disk is full or does not finish fsyncs
	Lack        Reason        // DiskFull or MemoryFull, if it is short of room
	Deaf        bool          // it hears no healthy pulse from the receiver
	Unready     []uint32      // the shared shards that it is recovering or repairing, ascending
	Unchecked   []uint32      // those that are on their way from its store to their first proof, ready or not
	Silent      []Peer        // the peers that it takes for dead, and had not known to be late
	// SplitRoom has the room that it sets aside for the upper half of each shared shard that is to split.
	SplitRoom []ShardBytes
	// Holds, which goes only to a node that lacks room, has the sizes of the shared shards whose sealed cuts it has.
	Holds []ShardBytes
	// Weights, which goes only to a node that lacks memory, has the memory that those shards need.
	Weights []ShardBytes
	// MaxShardBytes is the memory that all its shards may take, or zero if there is no limit.
	MaxShardBytes int64
	// These list, ascending, the shards that the receiver leads and for which the sender asks for aids (R19, R20).
	WantsMultiproofs, WantsStateDiffs []uint32
	// Stutters says that it runs too seldom to lead.
	Stutters bool
	// Behind says that its delay has lately been well over Settings.MostDelay, so that it leaves the attesting to others.
	Behind bool
	// Wakes says that it needs the receiver's pulses, which must therefore not sleep.
	Wakes bool
	// Asks says that it needs one at once.
	Asks bool
}

// ShardBytes is an amount of disk for one shard.
type ShardBytes struct {
	Shard uint32
	Bytes int64
}

// Walk implements codec.Walker.
func (s *ShardBytes) Walk(c *codec.C) {
	codec.Uint(c, &s.Shard)
	codec.Int(c, &s.Bytes)
}

// Walk implements codec.Walker.
func (p *Pulse) Walk(c *codec.C) {
	codec.Uint(c, &p.Boot)
	codec.Uint(c, &p.Count)
	codec.Uint(c, &p.Epoch)
	codec.Int(c, &p.Next)
	codec.Uint(c, &p.BusyPercent)
	c.Bool(&p.SlowDisk)
	c.Bool(&p.Stuck)
	codec.Uint(c, &p.Lack)
	c.Bool(&p.Deaf)
	codec.Each(c, &p.Unchecked, codec.Uint[uint32])
	codec.Each(c, &p.Unready, codec.Uint[uint32])
	codec.Each(c, &p.Silent, codec.Uint[Peer])
	codec.List(c, &p.SplitRoom)
	codec.List(c, &p.Holds)
	codec.List(c, &p.Weights)
	codec.Int(c, &p.MaxShardBytes)
	codec.Each(c, &p.WantsMultiproofs, codec.Uint[uint32])
	codec.Each(c, &p.WantsStateDiffs, codec.Uint[uint32])
	c.Bool(&p.Stutters)
	c.Bool(&p.Behind)
	c.Bool(&p.Wakes)
	c.Bool(&p.Asks)
}

// A ProvenBatch is an encoded Batch with a proof for each of its writes. It has
// none if its sender read it from a WAL.
type ProvenBatch struct {
	Raw     []byte
	Proofs  PackedProofs
	Promise Promise
}

// Replicate is the main stream message between nodes. It carries what the
// sender has for the receiver, over all the shards they share.
type Replicate struct {
	Epoch   uint64 // the newest that the sender knew to be sealed
	Pulse   *Pulse
	Batches []ProvenBatch
	Resends []Resend
	Refunds []Refund
	// Patient says that its batches are few and early, so that a backup may keep them for a moment, to do them with others.
	Patient bool
}

// Walk implements codec.Walker.
func (r *Replicate) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	codec.Optional(c, &r.Pulse)
	var proofs ProofCodec
	codec.Each(c, &r.Batches, func(c *codec.C, b *ProvenBatch) {
		c.Bytes(&b.Raw)
		codec.Uint(c, &b.Promise)
		proofs.WalkPacked(c, &b.Proofs)
	})
	codec.List(c, &r.Resends)
	codec.List(c, &r.Refunds)
	c.Bool(&r.Patient)
}

// IsHeartbeat implements Heartbeat. Batches stay in order.
func (r *Replicate) IsHeartbeat() bool { return len(r.Batches) == 0 }

// WantIDs asks a node for the request ids that lead to a link of a shard's chain, back
// to the epoch After (R7).
type WantIDs struct {
	Lo      []byte // the shard's first key, which the shards that it was split from held too
	After   uint64
	Through IDChain
}

// Walk implements codec.Walker.
func (w *WantIDs) Walk(c *codec.C) {
	c.Bytes(&w.Lo)
	codec.Uint(c, &w.After)
	w.Through.Walk(c)
}

// An IDChain binds the request ids and outcomes of all a shard's cuts, up to the one
// that was sealed in Epoch. The sealers keep its end, and a replica checks by it the
// ids that it gets from a peer.
type IDChain struct {
	Hash  Hash
	Epoch uint64
}

// Next returns the chain after a cut with the given Attestation.IDs is sealed in epoch.
func (l IDChain) Next(epoch uint64, ids Hash) IDChain {
	return ChainAt(l.Link().Next(epoch, ids))
}

// Link returns l as proofs have it.
func (l IDChain) Link() idtable.Link { return idtable.Link{Hash: l.Hash, Epoch: l.Epoch} }

// ChainAt reverses IDChain.Link.
func ChainAt(l idtable.Link) IDChain { return IDChain{l.Hash, l.Epoch} }

// Walk implements codec.Walker.
func (l *IDChain) Walk(c *codec.C) {
	l.Hash.Walk(c)
	codec.Uint(c, &l.Epoch)
}

// IDs answers a WantIDs. It may have only the newest of the cuts that were asked for.
type IDs struct {
	Cuts [][]byte // as the store keeps them, newest first
}

// Walk implements codec.Walker.
func (m *IDs) Walk(c *codec.C) { codec.Each(c, &m.Cuts, (*codec.C).Bytes) }
