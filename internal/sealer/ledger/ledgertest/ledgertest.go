// Package ledgertest founds small ledgers, for tests of the sealer's parts.
package ledgertest

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// Interval is the epoch interval of a Registry.
const Interval = 2 * time.Second

// A Registry has three sealers and five registered nodes. Its two shards, which meet at the key "m", are on
// nodes 1 to 3, and node 1 leads both.
type Registry struct {
	*ledger.Ledger
	Setup    *committest.Setup
	Key      *verify.RegistryKey
	Signers  []ed25519.PrivateKey // by seat
	Settings wire.Settings
	// Commitments has a true one, with its terms, for each shard.
	Commitments []commitment.Report
}

// New returns a Registry at epoch 0.
func New(tb testing.TB) *Registry {
	tb.Helper()
	must := func(err error) {
		tb.Helper()
		if err != nil {
			tb.Fatal(err)
		}
	}
	r, g := &Registry{Setup: committest.New(tb, committest.Small())}, new(wire.Genesis)
	var public []ed25519.PublicKey
	for i := range 3 {
		r.Signers = append(r.Signers, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize)))
		public = append(public, r.Signers[i].Public().(ed25519.PublicKey))
		g.Sealers = append(g.Sealers, wire.PeerInfo{ID: wire.Sealer(i + 1)})
	}
	var err error
	r.Key, err = verify.NewRegistryKey(r.Setup.Params, r.Setup.VerifyingKey, public)
	must(err)
	g.RegistryKey, g.EpochInterval, g.WindowEpochs = r.Key.Bytes(), Interval, 8

	start := new(ledger.Entry)
	for i := 1; i <= 5; i++ {
		g.Nodes = append(g.Nodes, wire.PeerInfo{ID: wire.Node(i), Addr: fmt.Sprint("node", i), Domain: fmt.Sprint(i)})
		start.Registrations = append(start.Registrations, ledger.Registration{Node: wire.Node(i), Hello: wire.Hello{Boot: Boot(wire.Node(i))}})
	}
	one := commitment.Vector{}.With([]commitment.Change{{Value: *new(commitment.Scalar).SetOne()}})
	r.Commitments, err = commitment.Prepare([]commitment.Job{{Prover: r.Setup.Prover(tb, 0), Values: one}, {Prover: r.Setup.Prover(tb, 1), Values: one}})
	must(err)
	g.Shards = []wire.ShardState{{Shard: 0, Hi: []byte("m")}, {Shard: 1, Lo: []byte("m")}}
	for i, c := range r.Commitments {
		g.Shards[i].Members, g.Shards[i].Data, g.Terms = []wire.Peer{1, 2, 3}, c.Data, append(g.Terms, c.Terms)
		start.Grants = append(start.Grants, ledger.Grant{Shard: uint32(i), To: ledger.NodeBoot{Node: 1, BootCount: 1}, Supporter: ledger.NodeBoot{Node: 2, BootCount: 1}})
	}
	r.Settings = g.Settings
	r.Ledger, err = ledger.Found(r.Key.Params(), g)
	must(err)
	r.Apply(start)
	return r
}

// Boot returns the one that a node of a Registry has registered.
func Boot(node wire.Peer) wire.Boot { return 100 + wire.Boot(node) }

// Seal applies an empty seal, and returns the state that it leaves.
func (r *Registry) Seal() *ledger.State {
	r.Apply(&ledger.Entry{Seal: &ledger.Seal{Epoch: r.Epoch + 1, UnixMilli: r.UnixMilli + Interval.Milliseconds()}})
	return r.Freeze()
}

// Signatures returns those of the first two sealers, which are a majority.
func (r *Registry) Signatures(tb testing.TB, head *ledger.Head) (signatures []wire.Signature) {
	tb.Helper()
	for _, signer := range r.Signers[:2] {
		signature, err := rootlog.Sign(r.Key, signer, head.Checkpoint())
		if err != nil {
			tb.Fatal(err)
		}
		signatures = append(signatures, wire.Signature(signature))
	}
	return signatures
}

// SignedRoot returns that of an epoch.
func (r *Registry) SignedRoot(tb testing.TB, head *ledger.Head) []byte {
	tb.Helper()
	signedRoot, err := chronicle.Assemble(r.Key, head, r.Signatures(tb, head))
	if err != nil {
		tb.Fatal(err)
	}
	return signedRoot
}

// NewestKey returns Key, for the parts that take a function.
func (r *Registry) NewestKey() *verify.RegistryKey { return r.Key }
