package ledger

import (
	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// The second version of an entry added Reliefs, the third stood for Seal.StepsBack, and
// the later ones have the rest at their end. The rules of Apply are part of the format: a log
// that is replayed under others gives other roots.
const reliefVersion, stepBackVersion, signedVersion, rollVersion, keptVersion, entryVersion = 2, 3, 4, 5, 6, 7

// An Entry is one step of the sealers' log. Its parts apply in the order of its
// fields, and each part that does not fit the state at that moment is skipped.
type Entry struct {
	wire.Amendment
	Registrations []Registration
	Grants        []Grant
	Bans          []Ban
	Seal          *Seal
	Reliefs       []FirstCaches
	Committee     *keeper.Committee // as in Committee.After
	// Staged are cuts that the next seal may name. An entry with any does nothing else.
	Staged []StagedCut

	format  release.Format // in which it was read
	earlier bool           // it was read in a version before the fifth, and keeps the rules of that
}

// Walk implements codec.Walker.
func (e *Entry) Walk(c *codec.C) {
	version := release.InUse().WalkVersion(c, entryVersion)
	if c.Decoding() {
		e.format, e.earlier = release.Format(c.Format), version < rollVersion
	}
	if version >= keptVersion {
		codec.Optional(c, &e.Committee)
	}
	e.WalkFirst(c)
	codec.List(c, &e.Registrations)
	codec.List(c, &e.Grants)
	if release.Five.In(c) {
		codec.List(c, &e.Bans)
	}
	codec.Optional(c, &e.Seal)
	if version >= reliefVersion {
		codec.List(c, &e.Reliefs)
	}
	if version == stepBackVersion && e.Seal != nil {
		e.Seal.StepsBack = true
	}
	if version < signedVersion {
		return
	}
	codec.Each(c, &e.Unsigned, (*codec.C).Bytes)
	for i := range e.Grants {
		c.Bool(&e.Grants[i].Accused)
	}
	if e.Seal != nil {
		c.Bool(&e.Seal.StepsBack)
		for i := range e.Seal.Cuts {
			e.Seal.Cuts[i].IDs.Walk(c)
		}
	}
	if version >= rollVersion {
		e.WalkLast(c)
		if e.Seal != nil {
			c.Bool(&e.Seal.Interim)
			if version == rollVersion {
				skipRollChange(c)
			}
		}
	}
	if version >= keptVersion && e.Seal != nil {
		e.Seal.walkOffers(c)
	}
	if version >= entryVersion {
		codec.Optional(c, &e.Archive)
		codec.Optional(c, &e.History)
		codec.Uint(c, &e.Format)
		e.WalkMerges(c)
		for i := 0; e.Seal != nil && i < len(e.Seal.Cuts); i++ {
			c.Bool(&e.Seal.Cuts[i].Merges)
		}
	}
	if release.Six.In(c) {
		if codec.List(c, &e.Staged); len(e.Staged) > 0 && (e.Seal != nil || e.Committee != nil) {
			c.Fail("staged cuts come with a seal or a committee")
		}
	}
	if release.Six.In(c) && e.Seal != nil {
		e.Seal.Staged.Walk(c)
		e.Seal.walkStating(c)
	}
}

// PeekCommittee returns the Committee of an encoded Entry. It costs nothing for the many that have none.
func PeekCommittee(data []byte) *keeper.Committee {
	var e Entry
	if len(data) < 2 || data[0] < keptVersion || data[1] == 0 || codec.Decode(data, &e) != nil {
		return nil
	}
	return e.Committee
}

// A FirstCaches gives a shard its first caches, without waiting for a seal.
type FirstCaches struct {
	Shard  uint32
	Caches []wire.Peer
}

// Walk implements codec.Walker.
func (r *FirstCaches) Walk(c *codec.C) {
	codec.Uint(c, &r.Shard)
	codec.Each(c, &r.Caches, codec.Uint[wire.Peer])
}

// A Registration is a node's wire.Hello. The log leaves out its ShownRoot.
type Registration struct {
	Node wire.Peer
	wire.Hello
}

// Walk implements codec.Walker.
func (r *Registration) Walk(c *codec.C) {
	codec.Uint(c, &r.Node)
	codec.Uint(c, &r.Boot)
	codec.Uint(c, &r.Replaces)
}

// A NodeBoot is one boot of a node, named by its Node.BootCount. What it said
// counts only while that boot is current.
type NodeBoot struct {
	Node      wire.Peer
	BootCount uint64
}

// Walk implements codec.Walker.
func (v *NodeBoot) Walk(c *codec.C) {
	codec.Uint(c, &v.Node)
	codec.Uint(c, &v.BootCount)
}

// A Grant ends a generation that two members complained of, and makes one of
// them primary (R8).
type Grant struct {
	Shard         uint32
	Generation    uint64
	To, Supporter NodeBoot
	Holds         wire.Position // the cut that To holds
	// Accused says that To and Supporter each got a bad batch from the primary.
	Accused bool
}

// Walk implements codec.Walker.
func (g *Grant) Walk(c *codec.C) {
	codec.Uint(c, &g.Shard)
	codec.Uint(c, &g.Generation)
	g.To.Walk(c)
	g.Supporter.Walk(c)
	g.Holds.Walk(c)
}

// A Seal makes the next epoch: first its cuts, then its changes.
type Seal struct {
	Epoch     uint64
	UnixMilli int64 // by the sealers' clocks together
	// StepsBack says that the last root was misdated, so that UnixMilli counts even if
	// it is earlier. Otherwise each root is dated after the last.
	StepsBack bool
	// Interim says that it comes between two regular seals, and so counts for no time.
	Interim bool
	Cuts    []Cut
	// Staged names the shards whose staged cuts count among Cuts.
	Staged  wire.Bitmap
	Changes []Change
	SealTerms
}

// Walk implements codec.Walker.
func (s *Seal) Walk(c *codec.C) {
	codec.Uint(c, &s.Epoch)
	codec.Int(c, &s.UnixMilli)
	codec.List(c, &s.Cuts)
	codec.List(c, &s.Changes)
}

// Sums are what the root and the top openings need of one shard.
type Sums struct {
	Data bn254.G1Affine
	Top  []bn254.G1Affine // one P for each top level
}

// Walk implements codec.Walker.
func (s *Sums) Walk(c *codec.C) {
	c.Point(&s.Data)
	codec.Each(c, &s.Top, (*codec.C).Point)
}

// A Cut is a state that the primary and a backup attested, and whose sums passed
// the proposer's check (R2). Sealed cuts form one chain, so BaseSeq names one.
type Cut struct {
	Shard           uint32
	Generation      uint64
	BaseSeq         uint64
	Head            wire.Position
	Primary, Backup NodeBoot
	Sums
	Split  *Split
	Merges bool      // as in wire.Attestation
	IDs    wire.Hash // as in wire.Attestation; zero in an entry from before they were attested
	Judged uint64    // as in wire.Attestation
	Date   uint64    // as in wire.Attestation

	// Second, unless nil, is sealed in its place if all such cuts of the Seal fit (T6).
	Second *Outcome
	// These are as in wire.ShardState.
	Favoured wire.Ranks
	Doomed   wire.Bitmap
}

// Walk implements codec.Walker.
func (t *Cut) Walk(c *codec.C) {
	codec.Uint(c, &t.Shard)
	codec.Uint(c, &t.Generation)
	codec.Uint(c, &t.BaseSeq)
	t.Head.Walk(c)
	t.Primary.Walk(c)
	t.Backup.Walk(c)
	t.Sums.Walk(c)
	codec.Optional(c, &t.Split)
}

// A Split is the upper half that a Cut gives away.
type Split struct {
	Child uint32
	At    []byte
	Sums
}

// Walk implements codec.Walker.
func (s *Split) Walk(c *codec.C) {
	codec.Uint(c, &s.Child)
	c.Bytes(&s.At)
	s.Sums.Walk(c)
}

// A ChangeKind says what a Change does.
type ChangeKind uint8

// The kinds of Change. CancelSplit, CancelMerge, Swap and HandBack start a new generation,
// which ends the batches that are not yet sealed. The others change nothing
// that a cut is tested against, and leave writes undisturbed.
const (
	// ReserveSplit sets SplitTo to a spare shard number; CancelSplit returns it.
	ReserveSplit ChangeKind = iota
	CancelSplit
	// AddLearner makes Node follow the shard, and AddCache makes it a cache.
	AddLearner
	AddCache
	// Dismiss ends Node's following. A learner goes to Leaving.
	Dismiss
	// Swap makes the learner Holders[0] a member in place of Node, which goes to
	// Leaving and must not be the primary. The learner holds the cut of the
	// previous epoch, or a later one.
	Swap
	// Prefer moves the member Node to the front of Members.
	Prefer
	// HandBack makes Holders[0], the preferred member, primary. It holds the cut
	// of this very epoch (R8).
	HandBack
	// Release removes Node from Leaving once its epochs need no proofs. Holders
	// are two members that hold a cut which was current after it left (R12).
	Release
	// Relist puts Node in Leaving, since it has found the shard on its disk. No epoch waits for it.
	Relist
	// NoteDown, NoteBack and ForgetLapse begin, halt and delete the Lapse of each of Holders. They name no shard.
	NoteDown
	NoteBack
	ForgetLapse
	// ReserveMerge sets Absorbs to the next shard; CancelMerge clears it.
	ReserveMerge
	CancelMerge
)

// A Change alters who holds a shard. Several may name one shard in one Seal. If that
// Seal splits the shard, Prefer and HandBack apply to both halves, and the others
// to the lower.
type Change struct {
	Kind  ChangeKind
	Shard uint32
	// Generation is the shard's before the Seal.
	Generation uint64
	Node       wire.Peer
	// Holders have said that they hold the sealed cut at HoldsSeq, or a later one.
	Holders  []NodeBoot
	HoldsSeq uint64
}

// Walk implements codec.Walker.
func (h *Change) Walk(c *codec.C) {
	codec.Uint(c, &h.Kind)
	codec.Uint(c, &h.Shard)
	codec.Uint(c, &h.Generation)
	codec.Uint(c, &h.Node)
	codec.List(c, &h.Holders)
	codec.Uint(c, &h.HoldsSeq)
}
