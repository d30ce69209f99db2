// Package readstest runs real read paths, stores and provers under a stand-in
// for replication and the sealers, for tests.
package readstest

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/sched"
	"github.com/shardroot/shardroot/verify"
)

// Options describe a Cluster. The zero value is four nodes, with three replicas
// of each of four shards that start at "", "g", "n" and "t". Shard s lives on
// the nodes from index s on, so the node at index 0 lacks shard 1.
type Options struct {
	Shape       scheme.Shape
	Starts      []string // of the shards' ranges
	Nodes       int
	PageRecords int
	Window      uint64
	LogEpochs   uint64
	MemoryBytes int64 // of each read path and of each store
	Gate        *sched.Gate
	// FirstRootTime is the RootTime of epoch 0.
	FirstRootTime time.Time
}

// A Cluster is a registry in one process. Its methods must not overlap, but
// reads may run beside them.
type Cluster struct {
	Nodes    []*Node
	Key      *verify.RegistryKey
	Verifier *verify.Verifier
	Settings wire.Settings
	// KeepsPages makes splits and merges those of format 4.
	KeepsPages bool
	// SealersDown makes every request to a sealer fail.
	SealersDown atomic.Bool
	// SealersBusy makes them refuse it as one too many.
	SealersBusy atomic.Bool
	// Archives, if set, is the sealers' list of them. Tamper must then say so in each Notice.
	Archives *wire.Archives
	// RootTime, if set, dates the roots in place of the machine's clock.
	RootTime time.Time
	// Steps, StepsFrom and Lessors go into each statement's annex.
	Steps     []verify.ClockStep
	StepsFrom uint64
	Lessors   []byte
	// Tamper, if set, changes each Notice on its way.
	Tamper func(*wire.Notice)
	// TamperReply, if set, returns what a node gets in place of a sealer's answer.
	TamperReply func(request, reply wire.Message) (wire.Message, error)

	tb                          testing.TB
	options                     Options
	setup                       *committest.Setup
	signer                      ed25519.PrivateKey
	elapsed, stepped, suspended atomic.Int64
	top                         *commitment.Top

	mu         sync.Mutex // for the rest, which requests to a sealer read
	shards     []wire.ShardState
	peers      []wire.PeerInfo
	mapVersion uint64
	pins       []uint64
	log        rootlogtest.Memory
	epochs     []sealedEpoch
}

// A Node is one node's read path, and what it stands on.
type Node struct {
	ID    wire.Peer
	Reads *reads.Service
	Store *store.Store
	// Statements outlasts a Restart.
	Statements statements.Holder
	// Disk has the read path's folder, PastDir.
	Disk vfs.FS
	// Heads holds the newest version of each shard.
	Heads map[uint32]*store.Version
	// Deaf makes the node miss notices.
	Deaf bool
	// Recovering withholds every prover (R10).
	Recovering atomic.Bool
	// Waits is how long each hedged read is taken to have waited for a core, in nanoseconds.
	Waits atomic.Int64
	// Damaged counts the reports of damage.
	FailedChecks atomic.Int64 // of epochs
	Damaged      atomic.Int64

	provers []atomic.Pointer[commitment.Prover]
}

// PastDir is the folder of each node's read path.
const PastDir = "past"

// New returns a Cluster that has sealed epoch 0.
func New(tb testing.TB, o Options) *Cluster {
	tb.Helper()
	if o.Shape.Top == nil {
		o.Shape = committest.Small()
	}
	if o.Starts == nil {
		o.Starts = []string{"", "g", "n", "t"}
	}
	o.Nodes, o.PageRecords = cmp.Or(o.Nodes, 4), cmp.Or(o.PageRecords, 8)
	o.Window, o.MemoryBytes = cmp.Or(o.Window, 150), cmp.Or(o.MemoryBytes, 16<<20)
	c := &Cluster{tb: tb, options: o, setup: committest.New(tb, o.Shape), mapVersion: 1}
	c.top, c.signer = c.setup.Top(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var err error
	c.Key, err = verify.NewRegistryKey(c.setup.Params, c.setup.VerifyingKey, []ed25519.PublicKey{c.signer.Public().(ed25519.PublicKey)})
	c.must(err)
	c.Verifier = verify.NewVerifier(c.Key)
	c.Settings = wire.Settings{RegistryKey: c.Key.Bytes(), PageRecords: o.PageRecords, EpochInterval: 2 * time.Second, WindowEpochs: o.Window}
	for i := range o.Nodes {
		n := &Node{ID: wire.Node(i + 1), Disk: vfs.NewMem(), Heads: map[uint32]*store.Version{}, provers: make([]atomic.Pointer[commitment.Prover], o.Shape.Shards())}
		n.Store, err = store.Open(vfs.NewMem(), "store", store.Options{Params: c.setup.Params, PageRecords: o.PageRecords, MemoryBytes: o.MemoryBytes})
		c.must(err)
		tb.Cleanup(func() { n.Store.Close() })
		c.Restart(n)
		c.Nodes, c.peers = append(c.Nodes, n), append(c.peers, wire.PeerInfo{ID: n.ID, URL: "http://" + n.ID.String() + ".invalid"})
	}
	for i, start := range o.Starts {
		state := wire.ShardState{Shard: uint32(i), Lo: []byte(start), Generation: 1}
		if i+1 < len(o.Starts) {
			state.Hi = []byte(o.Starts[i+1])
		}
		for k := range min(3, o.Nodes) {
			n := c.Nodes[(i+k)%o.Nodes]
			state.Members = append(state.Members, n.ID)
			n.Heads[state.Shard] = n.Store.Empty(state.Shard, state.Lo, state.Hi)
		}
		state.Primary = state.Members[0]
		c.shards = append(c.shards, state)
	}
	c.RootTime = o.FirstRootTime
	c.seal(slices.Clone(c.shards))
	c.RootTime = time.Time{}
	return c
}

func (c *Cluster) must(err error) {
	if err != nil {
		c.tb.Helper()
		c.tb.Fatal(err)
	}
}

// Restart gives n a new read path and new provers, over the same store.
func (c *Cluster) Restart(n *Node) {
	var err error
	n.Reads, err = reads.New(reads.Config{
		Self: n.ID, Settings: c.Settings, Store: n.Store, MemoryBytes: c.options.MemoryBytes, Cores: 2, Ask: c.ask, Gate: c.options.Gate,
		Statements: &n.Statements, FS: n.Disk, Dir: PastDir, LogEpochs: c.options.LogEpochs,
		Now:     func() time.Time { return time.Unix(0, c.elapsed.Load()+c.stepped.Load()) },
		Uptime:  func() time.Duration { return time.Duration(c.elapsed.Load() + c.suspended.Load()) },
		Waited:  func(work func()) time.Duration { work(); return time.Duration(n.Waits.Load()) },
		Damaged: func(uint32, error) { n.Damaged.Add(1) },
		Checked: func(_ uint64, err error) {
			if err != nil {
				n.FailedChecks.Add(1)
			}
		},
		Replica: func(shard uint32) *commitment.Prover {
			if n.Recovering.Load() {
				return nil
			}
			return n.provers[shard].Load()
		},
	})
	c.must(err)
	for shard := range n.Heads {
		n.provers[shard].Store(c.setup.Prover(c.tb, shard))
	}
}

// Prover returns n's prover of a shard.
func (n *Node) Prover(shard uint32) *commitment.Prover { return n.provers[shard].Load() }

// Wait moves the nodes' clock on.
func (c *Cluster) Wait(d time.Duration) { c.elapsed.Add(int64(d)) }

// Step sets the nodes' time of day forward or back, though no time passes.
func (c *Cluster) Step(d time.Duration) { c.stepped.Add(int64(d)) }

// Suspend lets time pass that only the nodes' uptime counts.
func (c *Cluster) Suspend(d time.Duration) { c.suspended.Add(int64(d)) }

// SetURLs says where a node is, from the next epoch on.
func (c *Cluster) SetURLs(n *Node, url, writeURL string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peers[n.ID-1].URL, c.peers[n.ID-1].WriteURL = url, writeURL
	c.mapVersion++
}

// AddPeer puts a node that holds nothing on the map, from the next epoch on.
func (c *Cluster) AddPeer(p wire.PeerInfo) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peers = append(c.peers, p)
	c.mapVersion++
}

// Pin keeps an epoch provable.
func (c *Cluster) Pin(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pins = append(c.pins, epoch)
}

// Put returns the write of a record.
func Put(key, value string) wire.Write { return wire.Write{Key: []byte(key), Value: []byte(value)} }

// Seal applies writes on every replica, and returns the epoch that sealed them.
func (c *Cluster) Seal(writes ...wire.Write) uint64 {
	batches := make([][]wire.Write, len(c.shards))
	for _, w := range writes {
		i := slices.IndexFunc(c.shards, func(s wire.ShardState) bool { return !s.Absorbed() && s.Covers(w.Key) })
		batches[i] = append(batches[i], w)
	}
	var changed []wire.ShardState
	for i, state := range c.shards {
		if len(batches[i]) == 0 {
			continue
		}
		state.Cut.Seq++
		for _, n := range c.holders(&state) {
			next, _, err := n.Store.Apply(n.Heads[state.Shard], state.Cut.Seq, batches[i])
			c.must(err)
			n.Heads[state.Shard] = next
		}
		changed = append(changed, state)
	}
	return c.seal(changed)
}

// Split seals an epoch in which a new shard takes over a shard's keys from at on.
func (c *Cluster) Split(shard uint32, at string) uint64 {
	return c.SplitTo(shard, at, uint32(len(c.shards)))
}

// SplitTo is Split to the next number, or to that of an absorbed shard, which the nodes then forget.
func (c *Cluster) SplitTo(shard uint32, at string, number uint32) uint64 {
	left := c.shards[shard]
	left.Cut.Seq++
	right := left
	right.Shard, right.Lo, left.Hi = number, []byte(at), []byte(at)
	if right.FirstSeq = 0; int(number) < len(c.shards) {
		right.FirstSeq = c.shards[number].Cut.Seq + 1
		right.Cut.Seq = max(right.Cut.Seq, right.FirstSeq)
		for _, n := range c.Nodes {
			c.must(n.Store.Drop(number))
			n.provers[number].Store(nil)
			delete(n.Heads, number)
		}
	}
	for _, n := range c.holders(&left) {
		var err error
		n.Heads[shard], n.Heads[right.Shard], err = n.Store.Split(n.Heads[shard], left.Cut.Seq, right.Lo, right.Shard)
		c.must(err)
		c.repack(n, n.Heads[shard], n.Heads[number])
		n.Heads[number] = n.Heads[number].Reusing(right.FirstSeq)
	}
	c.mu.Lock()
	c.shards = slices.Replace(c.shards, int(number), min(int(number)+1, len(c.shards)), right)
	c.shards[shard].Hi = left.Hi
	c.mapVersion++
	c.mu.Unlock()
	return c.seal([]wire.ShardState{left, right})
}

// Merge seals an epoch in which a shard absorbs the next one.
func (c *Cluster) Merge(shard uint32) uint64 {
	left := c.shards[shard]
	right := c.shards[slices.IndexFunc(c.shards, func(s wire.ShardState) bool { return !s.Absorbed() && bytes.Equal(s.Lo, left.Hi) })]
	source := c.holders(&right)[0]
	contents, err := repair.Contents(source.Store, source.Heads[right.Shard])
	c.must(err)
	left.Cut.Seq, left.Hi = left.Cut.Seq+1, right.Hi
	for _, n := range c.holders(&left) {
		n.Heads[shard], err = n.Store.Merge(n.Heads[shard], left.Cut.Seq, &wire.Merge{From: right.Shard, Hi: right.Hi, Contents: *contents})
		c.must(err)
		c.repack(n, n.Heads[shard])
	}
	c.mu.Lock()
	c.shards[right.Shard].AbsorbedEpoch, c.shards[shard].Hi = uint64(len(c.epochs)), right.Hi
	c.top = c.top.Update([]commitment.TopChange{{Shard: right.Shard, Unused: true}})
	c.mapVersion++
	c.mu.Unlock()
	return c.seal([]wire.ShardState{left})
}

func (c *Cluster) repack(n *Node, versions ...*store.Version) {
	if !c.KeepsPages {
		c.must(n.Store.Repack(versions...))
	}
}

func (c *Cluster) holders(state *wire.ShardState) (nodes []*Node) {
	for _, id := range state.Members {
		nodes = append(nodes, c.Nodes[id-1])
	}
	return nodes
}

// seal seals the heads of the changed shards, commits them and tells the nodes.
func (c *Cluster) seal(changed []wire.ShardState) uint64 {
	epoch := uint64(len(c.epochs))
	var jobs []commitment.Job
	steps := map[*Node][]store.VersionEdit{}
	for _, state := range changed {
		for i, n := range c.holders(&state) {
			head := n.Heads[state.Shard]
			if n.provers[state.Shard].Load() == nil {
				n.provers[state.Shard].Store(c.setup.Prover(c.tb, state.Shard))
			}
			if i == 0 {
				jobs = append(jobs, commitment.Job{Prover: n.provers[state.Shard].Load(), Seq: head.Seq(), Values: head.Values()})
			}
			steps[n] = append(steps[n], store.VersionEdit{To: head, Epoch: epoch})
		}
	}
	reports, err := commitment.Prepare(jobs)
	c.must(err)
	c.record(changed, reports)
	for _, n := range c.Nodes {
		c.must(n.Store.Commit(steps[n]))
		for _, step := range steps[n] {
			n.provers[step.To.Shard()].Load().Sealed(step.To.Seq())
		}
		if !n.Deaf {
			held, err := n.Statements.Join(&c.epochs[epoch].stated)
			c.must(err)
			n.Statements.Take(held)
			if err := n.Reads.Publish(c.Notice(n)); c.Tamper == nil {
				c.must(err)
			}
		}
	}
	return epoch
}

// Notice returns what tells n of the newest epoch, and n's versions for it.
func (c *Cluster) Notice(n *Node) (*wire.Notice, []*store.Version) {
	epoch := len(c.epochs) - 1
	notice := &wire.Notice{Epoch: uint64(epoch), SignedRoot: c.epochs[epoch].signed, Peers: slices.Clone(c.peers), Pins: c.pins, MapVersion: c.mapVersion}
	var versions []*store.Version
	for _, shard := range c.epochs[epoch].shards {
		if shard.Follows(n.ID) {
			notice.Shards, versions = append(notice.Shards, shard), append(versions, n.Heads[shard.Shard])
		}
	}
	if c.Tamper != nil {
		c.Tamper(notice)
	}
	return notice, versions
}

func byKey(a, b wire.SealedShard) int { return bytes.Compare(a.Lo, b.Lo) }
