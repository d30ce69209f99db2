package wire

import (
	"cmp"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds the messages among sealers.

func init() {
	register(80, &Consensus{}, &Relay{}, &RootSignature{}, &RootsRequest{}, &RootsReply{}, &TableRequest{}, &TableReply{},
		&CheckInRequest{}, &CheckIn{}, &UnawareRequest{}, &Unaware{}, &Openings{})
}

// A LogPosition names an entry of the log of a release without keepers.
type LogPosition struct{ Term, Index uint64 }

// Compare orders the ends of two logs as raft's elections do.
func (p LogPosition) Compare(q LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Before reports whether a log that ends at p falls short of q.
func (p LogPosition) Before(q LogPosition) bool { return p.Compare(q) < 0 }

// Walk implements codec.Walker.
func (p *LogPosition) Walk(c *codec.C) {
	codec.Uint(c, &p.Term)
	codec.Uint(c, &p.Index)
}

// A ConsensusKind says what a Consensus message is for.
type ConsensusKind uint8

// The kinds of Consensus message.
const (
	Survey     ConsensusKind = iota // Stance is set; a sealer that is not troubled answers one that is
	Resigned                        // the sender has stopped leading
	RaftLog                         // Raft holds entries or a snapshot
	RaftSignal                      // Raft holds any other raft message
)

// Consensus is the stream message that keeps the sealers' log.
type Consensus struct {
	Kind ConsensusKind
	// Ballot names the sender's group, if it has one, and Kept is the last entry of its log that it knows to be kept.
	Ballot Ballot
	Kept   LogMark
	Raft   []byte
	Stance *Stance
	// Tenures are those of the seats as the sender knows them, or none while all are zero.
	Tenures []uint32
}

// IsHeartbeat reports whether m may overtake the bulk that waits before it.
func (m *Consensus) IsHeartbeat() bool { return m.Kind != RaftLog }

// Walk implements codec.Walker.
func (m *Consensus) Walk(c *codec.C) {
	codec.Uint(c, &m.Kind)
	m.Ballot.Walk(c)
	m.Kept.Walk(c)
	c.Bytes(&m.Raft)
	codec.Optional(c, &m.Stance)
	codec.Each(c, &m.Tenures, codec.Uint[uint32])
}

// A Stance is what one boot of a sealer says of itself in a survey (R14).
type Stance struct {
	Boot Boot
	// Floor is the ballot below which it enters no group, and Promise the highest that it knows to be prepared.
	Floor, Promise Ballot
	Kept           LogMark // the last entry in its log that it knows to be kept
	// Troubled says that it has no group that works. Busy says that it is founding one, or that its own can still elect a leader.
	Troubled, Busy bool
	// Earlier is where its log ends, if a release without keepers wrote that. Partial says that entries may be missing.
	Earlier LogPosition
	Partial bool
	Lost    []Peer // those that its operator has called gone for good
	Holder  Boot   // from a leader, the boot that has the receiver's seat
	// FirstStart is what its folder says of starting the registry's log from the beginning.
	FirstStart FirstStart
}

// Walk implements codec.Walker.
func (s *Stance) Walk(c *codec.C) {
	codec.Uint(c, &s.Boot)
	s.Floor.Walk(c)
	s.Promise.Walk(c)
	s.Kept.Walk(c)
	c.Bool(&s.Troubled)
	c.Bool(&s.Busy)
	s.Earlier.Walk(c)
	c.Bool(&s.Partial)
	codec.Each(c, &s.Lost, codec.Uint[Peer])
	codec.Uint(c, &s.Holder)
	codec.Uint(c, &s.FirstStart)
}

// A FirstStart says whether a sealer may help to seal a registry's first epoch. First disks beside
// empty keepers look the same at a first start and after the loss of every disk, so only this tells them apart.
type FirstStart uint8

// The states of a first start.
const (
	// FirstStartUnallowed means that the sealer has no right to one, or that its right has expired.
	FirstStartUnallowed FirstStart = iota
	// FirstStartAllowed means that it has the right, and knows of no root.
	FirstStartAllowed
	// FirstStartOver means that the registry is known to have had a root.
	FirstStartOver
)

// Relayed is one message that a node sent to its home sealer.
type Relayed struct {
	Node   Peer
	Hello  *Hello
	Report *Report
}

// Walk implements codec.Walker.
func (r *Relayed) Walk(c *codec.C) {
	codec.Uint(c, &r.Node)
	codec.Optional(c, &r.Hello)
	codec.Optional(c, &r.Report)
}

// A Relay carries nodes' messages from their home to the leading sealer.
type Relay struct {
	Messages []Relayed
	// ShownRoot is a signed root that a node showed and that the sender lacks. A
	// Relay with one goes to every sealer.
	ShownRoot []byte
	Amendment *Amendment
	// Seats are the sealers as the sender knows them, for one that is behind.
	Seats *Introduction
}

// Walk implements codec.Walker.
func (r *Relay) Walk(c *codec.C) {
	c.Relayed = true
	codec.List(c, &r.Messages)
	c.Bytes(&r.ShownRoot)
	codec.Optional(c, &r.Amendment)
	codec.Optional(c, &r.Seats)
}

// A Signature is one sealer's Ed25519 signature of an epoch's checkpoint.
type Signature struct {
	Sealer uint8 // its index in the registry key
	Bytes  [64]byte
}

// Walk implements codec.Walker.
func (s *Signature) Walk(c *codec.C) {
	codec.Uint(c, &s.Sealer)
	c.Fixed(s.Bytes[:])
}

// A RootSignature passes on a sealer's signature of a committed epoch. Only in an answer can that be another's than the sender's.
type RootSignature struct {
	Epoch     uint64
	Signature Signature
	// OfStatement is the signature of the epoch's statement. Either may be zero.
	OfStatement Signature
	Ask         bool // the sender has too few
}

// IsHeartbeat lets a signature overtake the bulk that waits before it.
func (*RootSignature) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (r *RootSignature) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	r.Signature.Walk(c)
	r.OfStatement.Walk(c)
	c.Bool(&r.Ask)
}

// Openings are the top openings of a stretch of shard numbers under a root, which need not be committed yet.
type Openings struct {
	Root    Hash
	Stretch uint32
	Points  []bn254.G1Affine // as commitment.Top.Flatten gives them
}

// Walk implements codec.Walker.
func (o *Openings) Walk(c *codec.C) {
	o.Root.Walk(c)
	codec.Uint(c, &o.Stretch)
	codec.Each(c, &o.Points, (*codec.C).Point)
}

// A RootsRequest asks for a run of the root log.
type RootsRequest struct{ From, Count uint64 }

// Walk implements codec.Walker.
func (r *RootsRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.From)
	codec.Uint(c, &r.Count)
}

// A LoggedRoot is one epoch of the root log, with the signatures known for it.
type LoggedRoot struct {
	Root       Hash
	UnixMilli  int64
	Signatures []Signature
}

// Walk implements codec.Walker.
func (r *LoggedRoot) Walk(c *codec.C) {
	c.Fixed(r.Root[:])
	codec.Int(c, &r.UnixMilli)
	codec.List(c, &r.Signatures)
}

// A RootsReply holds the epochs asked for, up to the newest that its sender has archived.
type RootsReply struct{ Roots []StoredRoot }

// Walk implements codec.Walker.
func (r *RootsReply) Walk(c *codec.C) { codec.List(c, &r.Roots) }

// A TableRequest asks for the stored shard table of a past epoch.
type TableRequest struct{ Epoch uint64 }

// Walk implements codec.Walker.
func (r *TableRequest) Walk(c *codec.C) { codec.Uint(c, &r.Epoch) }

// A TableReply holds a shard table's file, with its checksum.
type TableReply struct{ File []byte }

// Walk implements codec.Walker.
func (r *TableReply) Walk(c *codec.C) { c.Bytes(&r.File) }

// A CheckInRequest asks another sealer, or a node, for a CheckIn, at Asked on the sender's own timer.
type CheckInRequest struct{ Asked time.Duration }

// IsHeartbeat lets the request overtake the bulk that waits before it.
func (*CheckInRequest) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (r *CheckInRequest) Walk(c *codec.C) { codec.Int(c, &r.Asked) }

// A CheckIn gives its sender's clock.
type CheckIn struct {
	Asked     time.Duration // as in the request
	UnixMilli int64
	// TimerMilli is the time on which the sealers last agreed plus what the sender has counted since, or zero.
	TimerMilli int64
	Epoch      uint64 // the newest that a sealer has applied, or zero until it is current
	// The root of DatedEpoch, unless that is zero, has the date DatedMilli, which was DatedAgo by the sender's timer.
	DatedEpoch uint64
	DatedMilli int64
	DatedAgo   time.Duration
}

// IsHeartbeat lets the answer overtake the bulk that waits before it.
func (*CheckIn) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *CheckIn) Walk(c *codec.C) {
	codec.Int(c, &m.Asked)
	codec.Int(c, &m.UnixMilli)
	codec.Int(c, &m.TimerMilli)
	codec.Uint(c, &m.DatedEpoch)
	codec.Int(c, &m.DatedMilli)
	codec.Int(c, &m.DatedAgo)
	codec.Uint(c, &m.Epoch)
}

// An UnawareRequest asks the leader which nodes may still take writes without
// having heard of Epoch.
type UnawareRequest struct{ Epoch uint64 }

// Walk implements codec.Walker.
func (r *UnawareRequest) Walk(c *codec.C) { codec.Uint(c, &r.Epoch) }

// Unaware answers an UnawareRequest with the number of such nodes.
type Unaware struct{ Nodes uint32 }

// Walk implements codec.Walker.
func (u *Unaware) Walk(c *codec.C) { codec.Uint(c, &u.Nodes) }
