// Package ledger is the state that the sealers replicate: the nodes and their
// boots, each shard's range, holders, generation and sealed cut, and the newest
// root. It is a pure function of the log's entries.
//
// Every rule that safety rests on is tested here, when an entry is applied. A
// proposer may have been out of date, and cannot do harm by it (R2).
package ledger

import (
	"crypto/ed25519"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// A Shard is one shard's record. It is never changed once a State holds it, so
// two States differ in a shard only if they hold different pointers.
type Shard struct {
	wire.ShardState
	Top  []bn254.G1Affine // the P's at Cut
	Left []wire.Mark      // for each of Leaving, the cut and epoch when it left
	// ChangedEpoch is the first epoch sealed with the record as it is.
	ChangedEpoch uint64
	MapVersion   uint64 // when its route last changed
	Dates
}

// Walk implements codec.Walker. It leaves out what wire.ShardState.WalkStored does.
func (s *Shard) Walk(c *codec.C) {
	s.WalkStored(c)
	codec.Each(c, &s.Top, (*codec.C).Point)
	codec.List(c, &s.Left)
	codec.Uint(c, &s.ChangedEpoch)
	codec.Uint(c, &s.MapVersion)
	if len(s.Left) != len(s.Leaving) || len(s.Members) == 0 {
		c.Fail("inconsistent holders")
	}
}

// Holders returns every node that keeps something of the shard. A cache does not.
func (s *Shard) Holders() []wire.Peer { return s.AppendHolders(nil) }

// AppendHolders appends the Holders to dst.
func (s *Shard) AppendHolders(dst []wire.Peer) []wire.Peer {
	for _, peers := range [...][]wire.Peer{s.Members, s.Learners, s.Leaving} {
		dst = append(dst, peers...)
	}
	return dst
}

// A Standing is what the operators have decided about a node.
type Standing uint8

// The standings. Only an Active node is given shards.
const (
	Active Standing = iota
	// Draining nodes work as usual while their shards are moved away.
	Draining
	// Gone nodes are refused everywhere, and never return under their number.
	Gone
)

// A Node is one node's record. Like a Shard, it is replaced and never changed.
type Node struct {
	wire.PeerInfo
	Standing   Standing
	Boot       wire.Boot
	BootCount  uint64
	BootEpoch  uint64   // the newest epoch when Boot was registered
	MapVersion uint64   // when its address last changed
	Left       string   // the host from which an operator has moved it, unless it has since moved by itself
	Holds      []uint32 // the shards that list it among their Holders, ascending
	Cached     []uint32 // and those that list it as a cache
}

// Walk implements codec.Walker. Holds and Cached follow from the shards, and are left out.
func (n *Node) Walk(c *codec.C) {
	n.PeerInfo.Walk(c)
	codec.Uint(c, &n.Standing)
	codec.Uint(c, &n.Boot)
	codec.Uint(c, &n.BootCount)
	codec.Uint(c, &n.BootEpoch)
	if codec.Uint(c, &n.MapVersion); release.Six.In(c) {
		c.String(&n.Left)
	}
}

// CurrentBoot names the node's current boot.
func (n *Node) CurrentBoot() NodeBoot { return NodeBoot{n.ID, n.BootCount} }

// A State is the ledger at one position of the log. One that Freeze returned
// never changes, and may be read from any goroutine.
type State struct {
	Head
	Sum          bn254.G1Affine // the point that Root encodes
	WindowEpochs uint64         // in regular seals
	Interims     wire.Interims  // those in the window, and at least in the last MinInterimSpan regular seals
	MapVersion   uint64
	Shards       []*Shard // by number, the absorbed ones too; nil if unused
	Nodes        []*Node  // by number; nil if unused
	Lapses       []Lapse  // by ascending node
	Spare        []uint32 // the shard numbers that are neither used nor reserved
	Pinned       []wire.Pin
	Pins         []uint64 // the epochs in Pinned, ascending

	staged []*StagedCut // by shard number, unless nil; it is replaced and never changed

	Archiving
	Stating
	Histories wire.Histories
	Format    release.Format // whose rules the ledger follows, as format.go explains; zero stands for 4
	// IDSeals is zero unless shards may merge. No request id is good for so many regular seals.
	IDSeals uint64
	Reuses  []wire.Reuse // by ascending number

	RegistryKey    []byte // with every succession
	Sealers        []wire.PeerInfo
	SealersVersion uint64      // the MapVersion when Sealers last changed
	Retirement     *Retirement // it ends as a Reseating
	Reseating      *Reseating
	RecoveryKeys   []ed25519.PublicKey
	Committee      keeper.Committee
	Invitations    []Invitation
	Revoked        []wire.Revocation // it only grows, so a node's knowledge of it is a length
	Unsigned       []Unsigned
	Faults         []wire.Fault // at most one for each node
	Bans           Bans
	Revokers       []Revoker
	Recent         []uint64 // the IDs of the last amendments, oldest first
}

// Shard returns a shard's record, or nil.
func (s *State) Shard(number uint32) *Shard {
	if uint64(number) >= uint64(len(s.Shards)) {
		return nil
	}
	return s.Shards[number]
}

// Node returns a node's record, or nil.
func (s *State) Node(p wire.Peer) *Node {
	if p.IsSealer() || p.IsArchive() || p.Number() >= len(s.Nodes) {
		return nil
	}
	return s.Nodes[p.Number()]
}

// Provable reports whether a sealed epoch is in the window or pinned (R16).
func (s *State) Provable(epoch uint64) bool {
	_, pinned := slices.BinarySearch(s.Pins, epoch)
	return epoch <= s.Epoch && (pinned || epoch >= s.WindowStart())
}

// WindowStart returns the oldest epoch of the window.
func (s *State) WindowStart() uint64 { return s.Interims.Back(s.Epoch, s.WindowEpochs) - s.HeldEpochs }

// IsCurrent reports whether v is the current boot of its node.
func (s *State) IsCurrent(v NodeBoot) bool {
	n := s.Node(v.Node)
	return n != nil && n.Boot != 0 && n.BootCount == v.BootCount
}

// speaks reports whether v is the current boot of one of peers.
func (s *State) speaks(v NodeBoot, peers []wire.Peer) bool {
	return s.IsCurrent(v) && slices.Contains(peers, v.Node)
}

func (s *State) twoMembers(shard *Shard, a, b NodeBoot) bool {
	return a.Node != b.Node && s.speaks(a, shard.Members) && s.speaks(b, shard.Members)
}

const signedSnapshotVersion, interimSnapshotVersion, keptSnapshotVersion, snapshotVersion = 2, 3, 4, 5

// Walk implements codec.Walker; the encoding is the log's snapshot. Version 1 ends
// with the revocations, and lacks their epochs. Version 2 ends with the shards' IDs,
// version 3 with the absences, and version 4 before the archives.
func (s *State) Walk(c *codec.C) {
	version := s.Format.WalkVersion(c, snapshotVersion)
	s.Head.Walk(c)
	c.Point(&s.Sum)
	codec.Uint(c, &s.WindowEpochs)
	codec.Uint(c, &s.MapVersion)
	codec.Each(c, &s.Shards, codec.Optional[Shard])
	codec.Each(c, &s.Nodes, codec.Optional[Node])
	codec.Each(c, &s.Spare, codec.Uint[uint32])
	codec.List(c, &s.Pinned)
	c.Bytes(&s.RegistryKey)
	codec.List(c, &s.Sealers)
	codec.Uint(c, &s.SealersVersion)
	codec.Optional(c, &s.Reseating)
	if release.Six.In(c) {
		codec.Optional(c, &s.Retirement)
		wire.WalkKeys(c, &s.RecoveryKeys)
	}
	codec.List(c, &s.Invitations)
	if version < signedSnapshotVersion {
		codec.Each(c, &s.Revoked, func(c *codec.C, r *wire.Revocation) { r.Fingerprint.Walk(c) })
		return
	}
	codec.List(c, &s.Revoked)
	codec.List(c, &s.Unsigned)
	codec.List(c, &s.Faults)
	if release.Five.In(c) {
		codec.List(c, (*[]Ban)(&s.Bans))
	}
	for _, shard := range s.Shards {
		if shard != nil {
			shard.IDs.Walk(c)
		}
	}
	if version < interimSnapshotVersion {
		for i := range s.Unsigned {
			s.Unsigned[i].Until = wire.NoEpoch
		}
		return
	}
	for i := range s.Invitations {
		s.Invitations[i].By.Walk(c)
	}
	for i := range s.Unsigned {
		codec.Uint(c, &s.Unsigned[i].Until)
		s.Unsigned[i].By.Walk(c)
	}
	codec.List(c, &s.Revokers)
	codec.Each(c, &s.Recent, codec.Uint[uint64])
	s.Interims.Walk(c)
	if version < keptSnapshotVersion {
		skipAbsences(c)
		return
	}
	s.Committee.Walk(c)
	codec.List(c, &s.Lapses)
	s.walkOffers(c)
	if version >= snapshotVersion {
		s.walkArchiving(c)
		s.Histories.Walk(c)
		codec.Uint(c, &s.Format)
		s.walkMerges(c)
	}
	if release.Six.In(c) {
		s.Stating.Walk(c)
		s.walkStaged(c)
	}
}

// EpochsIn returns how many epochs the last so many regular seals span, with the interim seals among them.
func (s *State) EpochsIn(seals uint64) uint64 {
	return max(seals, s.Epoch-s.Interims.Back(s.Epoch, seals))
}

// BeatsAgo returns the earliest epoch since which no more than so many regular seals have come.
func (s *State) BeatsAgo(beats uint64) uint64 { return s.Interims.Back(s.Epoch, beats) }

// BeatsSince returns how many regular seals have come after an epoch. It is too high for one before all that Interims covers.
func (s *State) BeatsSince(epoch uint64) uint64 {
	return s.Epoch - min(s.Epoch, epoch) - uint64(len(s.Interims.From(epoch+1)))
}
