package wire

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/verify"
)

// A Peer names a node, a sealer or an archive. Zero is nobody.
type Peer uint32

const sealerBit, archiveBit Peer = 1 << 31, 1 << 30

// NewArchive stands for an archive that has been invited, and has no number yet.
const NewArchive = archiveBit

// Archive returns the name of archive n, counted from 1.
func Archive(n int) Peer { return Peer(n) | archiveBit }

// IsArchive reports whether p is an archive.
func (p Peer) IsArchive() bool { return p&(sealerBit|archiveBit) == archiveBit }

// NewSealer stands in an invitation for a seat that has yet to be made.
const NewSealer = sealerBit

// MaxSealers is the most that a registry has.
const MaxSealers = 7

// Node returns the name of node n, counted from 1.
func Node(n int) Peer { return Peer(n) }

// Sealer returns the name of sealer n, counted from 1.
func Sealer(n int) Peer { return Peer(n) | sealerBit }

// IsSealer reports whether p is a sealer.
func (p Peer) IsSealer() bool { return p&sealerBit != 0 }

// Number returns p's number among its kind.
func (p Peer) Number() int { return int(p &^ (sealerBit | archiveBit)) }

func (p Peer) String() string {
	if p.IsSealer() {
		return fmt.Sprintf("sealer-%d", p.Number())
	} else if p.IsArchive() {
		return fmt.Sprintf("archive-%d", p.Number())
	}
	return fmt.Sprintf("node-%d", p.Number())
}

// ParsePeer reads what String wrote.
func ParsePeer(name string) (Peer, error) {
	_, digits, _ := strings.Cut(name, "-")
	if n, err := strconv.ParseUint(digits, 10, 31); err == nil && n > 0 {
		for _, p := range []Peer{Node(int(n)), Sealer(int(n)), Archive(int(n))} {
			if p.String() == name {
				return p, nil
			}
		}
	}
	return 0, fmt.Errorf("%q is not a name such as node-7 or sealer-2", name)
}

// Names returns the peers' names with commas between, as a flag takes them.
func Names(peers []Peer) string {
	names := make([]string, len(peers))
	for i, p := range peers {
		names[i] = p.String()
	}
	return strings.Join(names, ",")
}

// A Boot is the random, nonzero name of one run of one process.
type Boot uint64

// A Hash is a SHA-256 digest.
type Hash [32]byte

// Walk implements codec.Walker.
func (h *Hash) Walk(c *codec.C) { c.Fixed(h[:]) }

// MarshalText writes h in hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return errors.New("a hash is 64 hex digits")
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// PeerInfo says where a process is, and how it is known.
type PeerInfo struct {
	ID       Peer
	Addr     string // host:port for nodes and sealers
	URL      string // public reads, plain HTTP
	WriteURL string // publishers, HTTPS; nodes only
	Domain   string // failure domain (R12)
	Site     string // optional group of domains
	Key      Hash   // the fingerprint of its certificate's key; no other key speaks for it
	// Tenure is, for a sealer, how often its seat has changed machine or address; an added one starts at 1.
	// For a node it is 1 if that is a volunteer.
	Tenure uint32
}

// IsVolunteer reports whether p is a node that an invitation for many machines has admitted.
func (p *PeerInfo) IsVolunteer() bool { return !p.ID.IsSealer() && p.Tenure > 0 }

// AsVolunteer returns the node p as a volunteer.
func (p PeerInfo) AsVolunteer() PeerInfo {
	p.Tenure = 1
	return p
}

// Removed reports whether p stands for a node that is gone for good.
func (p *PeerInfo) Removed() bool { return p.Addr == "" && p.URL == "" && p.Key != Hash{} }

// Addresses returns each host:port on which the process listens.
func (p *PeerInfo) Addresses() []string {
	all := []string{p.Addr, strings.TrimPrefix(p.URL, "http://"), strings.TrimPrefix(p.WriteURL, "https://")}
	return slices.DeleteFunc(all, func(addr string) bool { return addr == "" })
}

// Tenures returns the Tenure of each seat, or nil if none has changed.
func Tenures(seats []PeerInfo) (tenures []uint32) {
	if slices.ContainsFunc(seats, func(p PeerInfo) bool { return p.Tenure > 0 }) {
		for _, p := range seats {
			tenures = append(tenures, p.Tenure)
		}
	}
	return tenures
}

// Walk implements codec.Walker.
func (p *PeerInfo) Walk(c *codec.C) {
	codec.Uint(c, &p.ID)
	for _, s := range []*string{&p.Addr, &p.URL, &p.WriteURL, &p.Domain, &p.Site} {
		c.String(s)
	}
	p.Key.Walk(c)
	codec.Uint(c, &p.Tenure)
}

// A Position names a shard's state by the last batch applied to it. The zero
// Position is a founding shard before its first batch.
type Position struct {
	Seq  uint64
	Hash Hash // the batch's chain hash
}

// Walk implements codec.Walker.
func (p *Position) Walk(c *codec.C) {
	codec.Uint(c, &p.Seq)
	c.Fixed(p.Hash[:])
}

// A Mark says that the cut at Seq was sealed in Epoch.
type Mark struct{ Seq, Epoch uint64 }

// Walk implements codec.Walker.
func (m *Mark) Walk(c *codec.C) {
	codec.Uint(c, &m.Seq)
	codec.Uint(c, &m.Epoch)
}

// MaxEarlier is how many cuts before the newest a ShardState lists.
const MaxEarlier = 4

// ShardState is the sealers' committed record of one shard.
type ShardState struct {
	Shard  uint32
	Lo, Hi []byte // the deed; an empty Hi has no bound

	// Generation rises with every grant and every change of primary, member or range.
	// A generation starts from the cut sealed when it was made (R8).
	Generation  uint64
	Primary     Peer // zero until the first grant
	PrimaryBoot Boot

	Members  []Peer // they attest; Members[0] is the preferred primary
	Learners []Peer // they follow, and may replace a member once they hold the cut
	// Caches serve reads from pages that they fetch, and hold nothing. Before format 6 they were mirrors, which followed.
	Caches []Peer
	// Leaving are former holders. They keep their data and serve the epochs
	// they have, until R12 is met and those epochs have left the window.
	Leaving []Peer

	// SplitTo, unless zero, is a spare shard number reserved for this shard's
	// upper half. The primary then closes a batch with a Split. When that is
	// sealed, both halves get the parent's holders, the same primary and a new
	// generation, and the child's cut is ChildPosition of the parent's.
	SplitTo uint32

	// Cut is the newest sealed state. A founding shard starts at the zero
	// Position with the commitment of one empty page in slot 0, or after a hand-over at RestoredPosition.
	Cut      Position
	Data     bn254.G1Affine // D_s at Cut
	CutEpoch uint64         // the epoch that sealed Cut
	Earlier  []Mark         // the cuts just before it, oldest first
	// IDs is the IDChain.Hash of the cuts so far. Both halves of a split inherit it.
	IDs Hash

	// Commit is the encoding of the batch at Cut, if that is a commit batch (T7).
	Commit []byte
	// Favoured and Doomed are hints about the parts of the cut's last batch of requests, for a primary
	// that hears of CutEpoch. It offers the highest ranks first, and gives up the doomed (T5).
	Favoured Ranks
	Doomed   Bitmap

	Merging
}

// Walk implements codec.Walker.
func (s *ShardState) Walk(c *codec.C) {
	s.walkNoticed(c)
	s.WalkMerging(c)
}

// walkNoticed walks what every stored notice has.
func (s *ShardState) walkNoticed(c *codec.C) {
	s.WalkStored(c)
	s.IDs.Walk(c)
	c.Bytes(&s.Commit)
	s.Favoured.Walk(c)
	s.Doomed.Walk(c)
}

// WalkStored walks what every version of the sealers' files has, which is all up to Earlier.
func (s *ShardState) WalkStored(c *codec.C) {
	codec.Uint(c, &s.Shard)
	c.Bytes(&s.Lo)
	c.Bytes(&s.Hi)
	codec.Uint(c, &s.Generation)
	codec.Uint(c, &s.Primary)
	codec.Uint(c, &s.PrimaryBoot)
	for _, peers := range []*[]Peer{&s.Members, &s.Learners, &s.Caches, &s.Leaving} {
		codec.Each(c, peers, codec.Uint[Peer])
	}
	codec.Uint(c, &s.SplitTo)
	s.Cut.Walk(c)
	c.Point(&s.Data)
	codec.Uint(c, &s.CutEpoch)
	codec.List(c, &s.Earlier)
}

// IDChain returns the chain of request ids up to the sealed cut.
func (s *ShardState) IDChain() IDChain { return IDChain{s.IDs, s.CutEpoch} }

// Covers reports whether key lies in the shard's range.
func (s *ShardState) Covers(key []byte) bool {
	return page.Within(key, s.Lo, s.Hi)
}

// Follows reports whether p must keep up with the shard's batches.
func (s *ShardState) Follows(p Peer) bool {
	return slices.Contains(s.Members, p) || slices.Contains(s.Learners, p)
}

// Followers returns every node that must keep up with the shard's batches.
func (s *ShardState) Followers() []Peer { return slices.Concat(s.Members, s.Learners) }

// Route returns what clients are told of the shard.
func (s *ShardState) Route() Route {
	return Route{Shard: s.Shard, Lo: s.Lo, Hi: s.Hi, Primary: s.Primary, Members: s.Members, Caches: s.Caches}
}

// Scaling says when shards split, move and get caches. A zero stands for the
// planner's default.
type Scaling struct {
	// MaxShards stops splits before the opening key runs out of shard numbers.
	MaxShards int `json:"max_shards,omitempty"`
	// SplitWrites is the writes a second at which a shard splits.
	SplitWrites int `json:"split_writes,omitempty"`
	// MirrorReads is the reads a second, for each core of a shard's holders, beyond
	// which it gets caches.
	MirrorReads int `json:"mirror_reads,omitempty"`
	// ReplaceAfter is how long a node is down before it is given up, and learners take its seats.
	ReplaceAfter time.Duration `json:"replace_after_ns,omitempty"`
}

// Spare returns how many more splits there can be, when unused of a key's
// shard numbers are neither in use nor reserved.
func (s *Scaling) Spare(numbers, unused int) int {
	if s.MaxShards == 0 {
		return unused
	}
	return max(0, min(unused, s.MaxShards-(numbers-unused)))
}

// Walk implements codec.Walker.
func (s *Scaling) Walk(c *codec.C) {
	for _, v := range []*int{&s.MaxShards, &s.SplitWrites, &s.MirrorReads} {
		codec.Int(c, v)
	}
	codec.Int(c, &s.ReplaceAfter)
}

// Settings are what every process has from its start. Only a change of sealer alters them.
type Settings struct {
	RegistryKey   []byte // a verify.RegistryKey
	PageRecords   int    // a page splits when it would hold more
	EpochInterval time.Duration
	WindowEpochs  uint64
	Scaling       Scaling
	Sealers       []PeerInfo // in the order of their keys in RegistryKey
	// IDLife is zero, except in a simulation that cannot wait two minutes for each merge.
	IDLife time.Duration `json:"-"`
}

// Walk implements codec.Walker.
func (s *Settings) Walk(c *codec.C) {
	c.Bytes(&s.RegistryKey)
	codec.Int(c, &s.PageRecords)
	codec.Int(c, &s.EpochInterval)
	codec.Uint(c, &s.WindowEpochs)
	s.Scaling.Walk(c)
	codec.List(c, &s.Sealers)
	codec.Int(c, &s.IDLife)
}

// JudgedLag returns by how many epochs a cut's Judged epoch may be older than the
// newest one when it is sealed: eight seconds' worth, and at least four. It bounds
// for how long a dishonest primary can ignore a revocation (R17).
func (s *Settings) JudgedLag() uint64 { return max(4, uint64(8*time.Second/s.EpochInterval)) }

// BatchLife is JudgedLag as a time.
func (s *Settings) BatchLife() time.Duration { return time.Duration(s.JudgedLag()) * s.EpochInterval }

// Genesis is a registry at epoch 0. Only the founding sealers need more of it
// than its Settings.
type Genesis struct {
	Settings
	Nodes  []PeerInfo
	Shards []ShardState // numbered from 0 in key order, with range, Members and Data
	// Terms has each shard's Commitment.Terms for that Data.
	Terms [][]bn254.G1Affine
	// Unsigned is as in Amendment.
	Unsigned [][]byte
	// Merges says that shards may merge from the start.
	Merges bool
	// Format is the registry's first. Zero means the newest.
	Format release.Format
	// Restored is nil unless the registry key ends with a hand-over. The shards then have the numbers and the data of its base.
	Restored *Restored
}

// Restored is what a new root log takes over from the earlier ones.
type Restored struct {
	Base *verify.SignedRoot // checked, and under the checkpoint that ends with it
	Charter
}
