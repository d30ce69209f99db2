// Package nodetest is a node without its parts, in which one part can be tested alone. It has a real
// session, table of shards and set of peers, on a clock that only the test moves.
package nodetest

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

// The node under test, and its registry.
const (
	Self     wire.Peer = 1
	Boot     wire.Boot = 7
	Interval           = 2 * time.Second
)

// Params is the registry's shape.
var Params = scheme.Params{Shape: scheme.Shape{Top: []int{8}, Lower: []int{16, 16}}}

// A Node has what every part is built on.
type Node struct {
	*machinetest.Env
	FS       *vfs.MemFS
	Store    *store.Store
	Session  *session.Session
	Shards   *shards.Table
	Peers    *peers.Set
	Recovery *recovery.Manager

	// Writes, unless nil, is given what the replicas decide and give back.
	Writes interface {
		Decide(replica.Ticket, wire.Result)
		Readmit(replica.Ticket, *wire.Write)
		ReadmitPart(*replica.Part)
	}

	pulses uint64
}

// New returns a node that has no shards, and has had no notice.
func New(t testing.TB) *Node {
	n := &Node{Env: &machinetest.Env{Time: time.Minute, CoreCount: 1}, FS: vfs.NewMem()}
	var err error
	if n.Store, err = store.Open(n.FS, "pages", store.Options{Params: Params, PageRecords: 4}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Store.Close() })
	settings := wire.Settings{EpochInterval: Interval, WindowEpochs: 150, PageRecords: 4, Sealers: []wire.PeerInfo{{ID: wire.Sealer(1)}}}
	n.Session = session.New(n.Env, Self, Boot, settings, nil)
	n.Recovery = recovery.New(recovery.Config{
		Self: Self, Settings: settings, Env: n.Env, Host: recoveryHost{}, Index: n.Store, Counts: new(recovery.Counts),
		Builder: &recovery.Builder{Store: n.Store},
	})
	n.Shards = shards.NewTable(Self, func(number uint32) *recovery.Copy {
		return n.Recovery.Add(replica.New(replicaHost{n: n}, Self, Boot, number))
	}, n.Post, func() {})
	n.Peers = peers.NewSet(n.Env, n.Session, n.Shards)
	return n
}

// Notice returns one for the next epoch, which names no shard.
func (n *Node) Notice() *wire.Notice {
	return &wire.Notice{Boot: Boot, Epoch: n.Session.Epoch() + 1, Beat: n.Session.Epoch() + 1}
}

// Seal moves the session and the shards to the next epoch, which cuts nothing.
func (n *Node) Seal() {
	n.Session.Notice(wire.Sealer(1), n.Notice())
	for _, s := range n.Shards.All() {
		s.SetState(s.State(), n.Session.Epoch())
	}
}

// State returns the state of a new shard for all keys, whose members are the nodes 1 to 3.
func State(number uint32, primary wire.Peer) wire.ShardState {
	return wire.ShardState{Shard: number, Generation: 1, Primary: primary, PrimaryBoot: Boot, Members: []wire.Peer{1, 2, 3}}
}

// Serve adds an empty shard that serves. Its other holders have just said that they are well.
func (n *Node) Serve(state wire.ShardState) *shards.Shard {
	if !n.Session.Informed() {
		n.Seal()
	}
	s := n.Shards.Add(state.Shard)
	s.List()
	s.SetState(&state, n.Session.Epoch())
	base := &replica.Batch{Computed: replica.Computed{Version: n.Store.Empty(state.Shard, state.Lo, state.Hi)}}
	n.Recovery.Rebuilt(s.Copy, base, replica.NoIDs(0))
	n.Recovery.Advance(s.Copy)
	n.Shards.Reorder()
	n.Peers.Meet()
	for _, p := range n.Peers.All() {
		n.Pulse(p.ID, wire.Pulse{})
	}
	n.Peers.ReviewQuorum(s)
	return s
}

// Pulse has a peer send one that says this much, and that it knows the newest epoch.
func (n *Node) Pulse(from wire.Peer, pulse wire.Pulse) {
	n.pulses++
	pulse.Boot, pulse.Count, pulse.Epoch, pulse.Next = Boot, n.pulses, n.Session.Epoch(), peers.PulseInterval
	n.Peers.Hear(n.Peers.Get(from), &pulse)
}

// Write returns a put with an id of its own, for a replica that checks no signature.
func (n *Node) Write(key string) *wire.Write {
	w := &wire.Write{Key: []byte(key), Value: []byte("value"), Proof: wire.WriteProof{Group: &wire.Group{Signer: new(wire.Signer)}}}
	w.ID.Epoch = n.Session.Epoch()
	_, _ = n.Rand().Read(w.ID.Nonce[:])
	wire.HashWrites([]*wire.Write{w})
	return w
}

// Close has a shard that this node leads close a batch, which puts the given keys.
func (n *Node) Close(s *shards.Shard, keys ...string) *replica.Batch {
	for _, key := range keys {
		s.Admit(n.Write(key), replica.Ticket{})
	}
	return s.Close(0)
}

// A replicaHost takes every publisher's word. A call that no test expects finds the nil Host, and panics.
type replicaHost struct {
	replica.Host
	n *Node
}

func (h replicaHost) Now() time.Duration                           { return h.n.Time }
func (replicaHost) Log(*replica.Replica, *replica.Batch)           {}
func (replicaHost) WantsIDs(*replica.Replica)                      {}
func (replicaHost) Accused(*replica.Replica)                       {}
func (replicaHost) OldestID(uint64) uint64                         { return 0 }
func (replicaHost) Standing(*wire.Signer, uint64) replica.Standing { return replica.InForce }
func (h replicaHost) Histories() wire.Histories                    { return h.n.Session.Histories() }
func (h replicaHost) JudgedLag() uint64                            { return h.n.Session.JudgedLag() }
func (h replicaHost) Date([2]time.Duration) uint64                 { return h.n.Session.Epoch() + 1 }
func (h replicaHost) BeatOf(epoch uint64) uint64                   { return h.n.Session.BeatOf(epoch) }

func (h replicaHost) Decide(t replica.Ticket, result wire.Result) {
	if h.n.Writes != nil {
		h.n.Writes.Decide(t, result)
	}
}

func (h replicaHost) Readmit(t replica.Ticket, w *wire.Write) {
	if h.n.Writes != nil {
		h.n.Writes.Readmit(t, w)
	}
}

func (h replicaHost) ReadmitPart(p *replica.Part) {
	if h.n.Writes != nil {
		h.n.Writes.ReadmitPart(p)
	}
}

type recoveryHost struct{ recovery.Host }

func (recoveryHost) Based(*recovery.Copy, bool) {}
func (recoveryHost) Opened(*recovery.Copy)      {}
func (recoveryHost) Touch(*recovery.Copy)       {}
func (recoveryHost) Withdrawn(*recovery.Copy)   {}
