package wire

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds the requests that a sealer answers, and their replies.

func init() {
	register(30, &Failure{}, &EpochRequest{}, &EpochReply{}, &RootRequest{}, &RootReply{},
		&MapRequest{}, &Map{}, &StatusRequest{}, &Status{}, &SliceRequest{}, &SliceReply{}, &ManifestRequest{})
}

// A FailureCode says why a request was not answered.
type FailureCode uint8

// The failure codes.
const (
	Unavailable FailureCode = iota // ask another peer, or again later
	TooNew                         // the epoch is not sealed, as far as this peer knows
	TooOld                         // the epoch has left the window
	NotHeld                        // this peer does not have it
	Denied                         // the sender may not ask this
	Invalid                        // the request makes no sense
	Busy                           // too many are asking; wait, and ask no other sealer meanwhile
	Waiting                        // the detail says for what; it starts with SealingWaits if sealing has stopped
)

// SealingWaits starts the line that says why sealing has stopped.
const SealingWaits = "sealing waits for "

// A Failure is the reply to a request that was not answered. The caller gets
// it as an error.
type Failure struct {
	Code   FailureCode
	Detail string
}

// Failf returns a *Failure with a formatted detail.
func Failf(code FailureCode, format string, args ...any) error {
	return &Failure{Code: code, Detail: fmt.Sprintf(format, args...)}
}

func (f *Failure) Error() string { return f.Detail }

// Walk implements codec.Walker.
func (f *Failure) Walk(c *codec.C) {
	codec.Uint(c, &f.Code)
	c.String(&f.Detail)
}

// An EpochRequest asks for shards as they were at an epoch that is in the
// window or pinned: those in Shards, and the one that held Key if it is set.
// With All it asks for every shard instead, in key order and without openings.
type EpochRequest struct {
	Epoch  uint64
	Shards []uint32
	Key    []byte
	All    bool
}

// Walk implements codec.Walker.
func (r *EpochRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	codec.Each(c, &r.Shards, codec.Uint[uint32])
	c.Bytes(&r.Key)
	c.Bool(&r.All)
}

// An EpochReply leaves out shard numbers that were unused at the epoch.
type EpochReply struct {
	SignedRoot []byte
	Shards     []SealedShard
}

// Walk implements codec.Walker.
func (r *EpochReply) Walk(c *codec.C) {
	c.Bytes(&r.SignedRoot)
	codec.List(c, &r.Shards)
}

// A RootRequest asks for the signed root of any epoch ever sealed (NoEpoch for
// the newest), and for a consistency proof between two sizes of the root log
// unless OldSize is zero.
type RootRequest struct{ Epoch, OldSize, NewSize uint64 }

// Walk implements codec.Walker.
func (r *RootRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	codec.Uint(c, &r.OldSize)
	codec.Uint(c, &r.NewSize)
}

// A RootReply answers a RootRequest.
type RootReply struct {
	SignedRoot  []byte
	Consistency []tlog.Hash
}

// Walk implements codec.Walker.
func (r *RootReply) Walk(c *codec.C) {
	c.Bytes(&r.SignedRoot)
	codec.Hashes(c, &r.Consistency)
}

// A MapRequest asks for what changed in the shard map after version Since; 0 asks for all of it.
// With Keys or Peers it asks instead for the routes of those keys, and the addresses of their holders and of those peers.
type MapRequest struct {
	Since uint64
	Keys  [][]byte
	Peers []Peer
}

// IsPartial reports whether r names keys or peers.
func (r *MapRequest) IsPartial() bool { return len(r.Keys)+len(r.Peers) > 0 }

// Walk implements codec.Walker.
func (r *MapRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Since)
	codec.Each(c, &r.Keys, (*codec.C).Bytes)
	codec.Each(c, &r.Peers, codec.Uint[Peer])
}

// A Route says who holds a shard.
type Route struct {
	Shard   uint32
	Lo, Hi  []byte
	Primary Peer
	Members []Peer
	Caches  []Peer
}

// Walk implements codec.Walker.
func (r *Route) Walk(c *codec.C) {
	codec.Uint(c, &r.Shard)
	c.Bytes(&r.Lo)
	c.Bytes(&r.Hi)
	codec.Uint(c, &r.Primary)
	codec.Each(c, &r.Members, codec.Uint[Peer])
	codec.Each(c, &r.Caches, codec.Uint[Peer])
}

// A Map holds the routes and peers that changed after the version asked for.
type Map struct {
	Version uint64
	Routes  []Route
	Peers   []PeerInfo // nodes, removed ones too, and sealers
}

// Entries returns the number of m's routes and peers.
func (m *Map) Entries() int { return len(m.Routes) + len(m.Peers) }

// Walk implements codec.Walker.
func (m *Map) Walk(c *codec.C) {
	codec.Uint(c, &m.Version)
	codec.List(c, &m.Routes)
	codec.List(c, &m.Peers)
}

// A StatusRequest asks for the cluster's health, which the leading sealer
// knows from the nodes' reports. Any sealer answers it.
type StatusRequest struct {
	// Sample asks only for the sealers that are down, and for one shard that has a quorum if any
	// does. That does not grow with the registry, so every machine's probe may ask for it.
	Sample bool
}

// Walk implements codec.Walker.
func (r *StatusRequest) Walk(c *codec.C) { c.Bool(&r.Sample) }

// ShardStatus is one shard's health and last known load, summed over its holders.
type ShardStatus struct {
	Load
	Healthy   uint8  // members that are up and hold the sealed cut
	Led       bool   // its primary is one of them
	Unhealthy []Peer // the other members
	CopiesPin bool   // a member has yet to copy a pinned epoch from another holder
	Copies    uint8  // as Healthy, with the learners
	Repair    Repair // if a member is not healthy
	// PinCopiesLacking is how many of two known copies its scarcest pin lacks.
	PinCopiesLacking uint8
}

// Walk implements codec.Walker.
func (s *ShardStatus) Walk(c *codec.C) {
	s.Load.Walk(c)
	codec.Uint(c, &s.Healthy)
	c.Bool(&s.Led)
	codec.Each(c, &s.Unhealthy, codec.Uint[Peer])
	c.Bool(&s.CopiesPin)
	codec.Uint(c, &s.Copies)
	codec.Uint(c, &s.Repair)
	codec.Uint(c, &s.PinCopiesLacking)
}

// A Fault says that both backups of Shard accused its primary, Node, of a bad batch,
// and that it lost the shard for that after Epoch.
type Fault struct {
	Node     Peer
	Shard    uint32
	Epoch    uint64
	Accusers [2]Peer
}

// Walk implements codec.Walker.
func (f *Fault) Walk(c *codec.C) {
	codec.Uint(c, &f.Node)
	codec.Uint(c, &f.Shard)
	codec.Uint(c, &f.Epoch)
	codec.Uint(c, &f.Accusers[0])
	codec.Uint(c, &f.Accusers[1])
}

// NodeStatus is one node's usual Pace over the last three epochs, beside the others'.
type NodeStatus struct {
	Node Peer
	Pace
	// CostPercent is its busy time for the shards that it holds and leads, when the median
	// node's is 100. A machine of half the speed has 200 or more. It is 0 in an idle registry.
	CostPercent uint32
	// A node that is slow in either way is losing its primaries, and then its replicas.
	SlowProcessor, SlowDisk bool
	// Closed has the ports that do not answer at its recorded address. Unreachable says that this
	// is held against it: it gets no shard, and is losing its primaries.
	Closed      Ports
	Unreachable bool
	// Obstacle is RepairNoNode or RepairNoRoom if the node is to give up a replica that no other can take.
	Obstacle Repair
}

// maxStalledPercent is also the threshold of the alert in deploy/alerts.yml.
const maxStalledPercent = 25

// ObstacleName names the Obstacle, or is empty.
func (n *NodeStatus) ObstacleName() string {
	if n.Obstacle != RepairNoNode && n.Obstacle != RepairNoRoom {
		return ""
	}
	return n.Obstacle.String()
}

// Trouble names the worst that is wrong with the node, or is empty.
func (n *NodeStatus) Trouble() string {
	switch {
	case n.Unreachable:
		return "unreachable"
	case n.StalledPercent > maxStalledPercent:
		return "stalled"
	case n.SlowDisk:
		return "slow_disk"
	case n.SlowProcessor:
		return "slow_processor"
	case n.Lagging:
		return "lagging"
	}
	return ""
}

// Walk implements codec.Walker.
func (n *NodeStatus) Walk(c *codec.C) {
	codec.Uint(c, &n.Node)
	n.Pace.Walk(c)
	codec.Uint(c, &n.CostPercent)
	c.Bool(&n.SlowProcessor)
	c.Bool(&n.SlowDisk)
	c.Bool(&n.Unreachable)
	codec.Uint(c, &n.Closed)
	codec.Uint(c, &n.Obstacle)
}

// Status answers a StatusRequest.
type Status struct {
	Epoch       uint64
	Leader      Peer
	Down        []Peer // nodes and sealers that are silent, and sealers that lag
	Shards      []ShardStatus
	Nodes       []NodeStatus // those that are up and hold shards
	SpareShards uint32
	Faulty      []Fault
	Unsigned    [][]byte // as in Amendment, without those that are revoked
	Pins        []PinStatus
	Histories   Histories
	// Awaited has an entry for each holder that may lack an epoch which another may have, if that has under two
	// known copies, or is a pin that the holder is to copy.
	Awaited []ScarceEpoch
	// Merges says that shards may merge. Absorbed are those that have, and whose numbers
	// wait for the window or a pin. They are not among Shards.
	Merges   bool
	Absorbed []ShardStatus
}

// Walk implements codec.Walker.
func (s *Status) Walk(c *codec.C) {
	codec.Uint(c, &s.Epoch)
	codec.Uint(c, &s.Leader)
	codec.Each(c, &s.Down, codec.Uint[Peer])
	codec.List(c, &s.Shards)
	codec.List(c, &s.Nodes)
	codec.Uint(c, &s.SpareShards)
	codec.List(c, &s.Faulty)
	codec.Each(c, &s.Unsigned, (*codec.C).Bytes)
	codec.List(c, &s.Pins)
	s.Histories.Walk(c)
	codec.List(c, &s.Awaited)
	c.Bool(&s.Merges)
	codec.List(c, &s.Absorbed)
}

// A SliceRequest asks any peer for a piece of a shard's slice of the opening key.
type SliceRequest struct {
	Shard  uint32
	Offset uint64
}

// Walk implements codec.Walker.
func (r *SliceRequest) Walk(c *codec.C) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Offset)
}

// A SliceReply holds the bytes from the offset asked for.
type SliceReply struct{ Data []byte }

// Walk implements codec.Walker.
func (r *SliceReply) Walk(c *codec.C) { c.Bytes(&r.Data) }

// A ManifestRequest asks any peer for the opening key's manifest, which comes
// in one SliceReply. Abridged asks for it without the deed keys.
type ManifestRequest struct{ Abridged bool }

// Walk implements codec.Walker.
func (r *ManifestRequest) Walk(c *codec.C) { c.Bool(&r.Abridged) }
