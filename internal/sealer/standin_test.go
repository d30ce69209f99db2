package sealer_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

const (
	interval = 2 * time.Second
	window   = 20
)

// A registry is a genesis with the secrets and the sums that tests need.
type registry struct {
	setup   *committest.Setup
	key     *verify.RegistryKey
	genesis *wire.Genesis
	signers []ed25519.PrivateKey
	units   []commitment.Report // of each shard number with 1 in slot 0
}

func smallRegistry(tb testing.TB, sealers int) *registry {
	return newRegistry(tb, committest.Small(), sealers, 4, 4)
}

func newRegistry(tb testing.TB, shape scheme.Shape, sealers, nodes, shards int) *registry {
	r := &registry{setup: committest.New(tb, shape), genesis: &wire.Genesis{}}
	g := r.genesis
	var public []ed25519.PublicKey
	for i := range sealers {
		r.signers = append(r.signers, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize)))
		public = append(public, r.signers[i].Public().(ed25519.PublicKey))
		g.Sealers = append(g.Sealers, wire.PeerInfo{ID: wire.Sealer(i + 1)})
	}
	var err error
	if r.key, err = verify.NewRegistryKey(r.setup.Params, r.setup.VerifyingKey, public); err != nil {
		tb.Fatal(err)
	}
	g.RegistryKey, g.EpochInterval, g.WindowEpochs = r.key.Bytes(), interval, window
	var jobs []commitment.Job
	one := commitment.Vector{}.With([]commitment.Change{{Value: *new(commitment.Scalar).SetOne()}})
	for shard := range uint32(shape.Shards()) {
		jobs = append(jobs, commitment.Job{Prover: r.setup.Prover(tb, shard), Values: one})
	}
	if r.units, err = commitment.Prepare(jobs); err != nil {
		tb.Fatal(err)
	}
	for i := range nodes {
		g.Nodes = append(g.Nodes, wire.PeerInfo{ID: wire.Node(i + 1), Addr: fmt.Sprint("node", i+1), Domain: fmt.Sprint(i)})
	}
	for i := range shards {
		s := wire.ShardState{Shard: uint32(i), Data: r.units[i].Data}
		if i > 0 {
			s.Lo = fmt.Appendf(nil, "%05d", i)
			g.Shards[i-1].Hi = s.Lo
		}
		for j := range 3 {
			s.Members = append(s.Members, wire.Node((3*i+j)%nodes+1))
		}
		g.Shards, g.Terms = append(g.Shards, s), append(g.Terms, r.units[i].Terms)
	}
	return r
}

func (r *registry) config(id wire.Peer) sealer.Config {
	config := sealer.Config{Self: id, Settings: r.genesis.Settings, Deeds: r.setup.Manifest.DeedKeys, NamedKeepers: ledger.FirstKeepers(r.genesis)}
	if id.Number() <= len(r.signers) {
		config.Signer = r.signers[id.Number()-1]
	}
	return config
}

// commitment returns a shard's state after batch seq: seq+1 in slot 0.
func (r *registry) commitment(shard uint32, seq uint64, withTerms bool) wire.Commitment {
	scale := func(p bn254.G1Affine) bn254.G1Affine {
		return *p.ScalarMultiplication(&p, new(big.Int).SetUint64(seq+1))
	}
	m := wire.Commitment{Data: scale(r.units[shard].Data)}
	for i := 0; withTerms && i < len(r.units[shard].Terms); i++ {
		m.Terms = append(m.Terms, scale(r.units[shard].Terms[i]))
	}
	return m
}

// attest returns what a member says of the batch after the shard's cut.
func (r *registry) attest(s *wire.ShardState, epoch uint64, primary bool) wire.Attestation {
	seq := s.Cut.Seq + 1
	a := wire.Attestation{
		Shard: s.Shard, Generation: s.Generation, Base: s.Cut, Commitment: r.commitment(s.Shard, seq, primary), Judged: epoch,
		Head: wire.Position{Seq: seq, Hash: sha256.Sum256(fmt.Append(nil, s.Cut, s.Generation))},
	}
	if s.SplitTo != 0 {
		a.Split = &wire.Split{Child: s.SplitTo, At: append(bytes.Clone(s.Lo), '+'), Commitment: r.commitment(s.SplitTo, seq, primary)}
	}
	return a
}

// checkShards requires that shards are the true ones under a signed root.
func (w *world) checkShards(signedRoot []byte, shards []wire.SealedShard) {
	w.Helper()
	signed := w.sawRoot(signedRoot)
	var root bn254.G1Affine
	if _, err := root.SetBytes(signed.Root[:]); err != nil {
		w.Fatal(err)
	}
	var tops []commitment.SealedTop
	for _, s := range shards {
		if s.Data != w.commitment(s.Shard, s.Cut.Seq, false).Data {
			w.Fatalf("epoch %d: shard %d has a commitment that no honest pair attested", signed.Epoch, s.Shard)
		}
		tops = append(tops, commitment.SealedTop{Shard: s.Shard, Lo: s.Lo, Hi: s.Hi, Data: s.Data, Opening: commitment.Opening{A: s.TopA, B: s.TopB}})
	}
	if err := w.setup.Checker.CheckTops(root, tops); err != nil {
		w.Fatalf("epoch %d: %v", signed.Epoch, err)
	}
}

// A standIn speaks a node's side of the protocol, with one batch an epoch.
type standIn struct {
	*world
	id   wire.Peer
	down bool
	skew time.Duration // of its clock
	// tamper, if set, may change each report before it is sent.
	tamper func(*wire.Report)

	runs       int
	boot       wire.Boot
	known      wire.BootIs
	home       int
	switchAt   time.Duration
	epoch      uint64
	newestRoot []byte
	greeted    bool
	register   wire.Register
	shards     []wire.ShardState
	registered uint64 // the newest epoch that anyone had seen when this boot began

	toldAhead time.Duration // of the true time, by the last notice
	toldDelay time.Duration // the longest that the last notice can have been on its way
}

func (n *standIn) start() {
	boot := wire.Boot(n.Rand.Uint64() | 1)
	n.down, n.boot, n.known, n.epoch, n.shards, n.greeted = false, boot, wire.BootIs{}, wire.NoEpoch, nil, false
	n.home, n.switchAt, n.registered = n.id.Number(), n.Now()+time.Second, n.newest
	n.resume()
}

// resume has the present boot speak again, as after a pause.
func (n *standIn) resume() {
	n.runs++
	run := n.runs
	var tick func()
	tick = func() {
		if n.runs != run || n.down {
			return
		}
		late := n.Now() >= n.switchAt
		if late {
			n.home, n.switchAt, n.greeted = n.home+1, n.Now()+time.Second, false
		}
		n.report(late)
		n.After(200*time.Millisecond, tick)
	}
	n.After(n.UpTo(200*time.Millisecond), tick)
}

func (n *standIn) report(full bool) {
	home := wire.Sealer(n.home%len(n.sealers) + 1)
	if n.known.Boot != n.boot {
		n.Send(n.id, home, &wire.Hello{Boot: n.boot, Replaces: n.known.Boot, ShownRoot: n.shown()})
		return
	}
	r := &wire.Report{Boot: n.boot, Epoch: n.epoch, HasHealth: full, Uptime: day + n.Now()}
	if !n.greeted {
		r.ShownRoot = n.newestRoot
	}
	for i := range n.shards {
		s := &n.shards[i]
		if !slices.Contains(s.Members, n.id) {
			continue
		}
		if s.Primary == 0 || n.nodes[s.Primary-1].down || n.nodes[s.Primary-1].boot != s.PrimaryBoot {
			r.Complaints = append(r.Complaints, wire.Complaint{Shard: s.Shard, Generation: s.Generation, Able: true, Holds: s.Cut})
		} else if full && n.writing {
			r.Attestations = append(r.Attestations, n.attest(s, n.epoch, s.Primary == n.id))
		}
		if full && s.Primary == n.id {
			r.Loads = append(r.Loads, wire.Load{Shard: s.Shard, SlotsUsed: 1, Writes: 7})
		}
	}
	if n.tamper != nil {
		n.tamper(r)
	}
	n.Send(n.id, home, r)
}

// hideRoots has the nodes show no root that could tell a leader of an epoch that it lacks.
func (w *world) hideRoots() {
	for _, n := range w.nodes {
		n.tamper = func(r *wire.Report) {
			root, err := verify.ParseSignedRoot(r.ShownRoot)
			if err != nil || !slices.ContainsFunc(w.sealers, func(p *process) bool {
				return p.up() && p.Leading() && p.State() != nil && p.State().Epoch >= root.Epoch
			}) {
				r.ShownRoot = nil
			}
		}
	}
}

// shown returns the root that the node shows, after any tampering.
func (n *standIn) shown() []byte {
	r := &wire.Report{ShownRoot: n.newestRoot}
	if n.tamper != nil {
		n.tamper(r)
	}
	return r.ShownRoot
}

func (n *standIn) receive(from wire.Peer, m wire.Message) {
	if n.down {
		return
	}
	step := keeper.Step
	if n.epoch == wire.NoEpoch {
		step = keeper.StepBeforeNotice
	}
	if step(&n.register, m) {
		n.Send(n.id, from, keeper.Answer(n.register, m, n.shown()))
	}
	switch m := m.(type) {
	case *wire.CheckInRequest:
		n.Send(n.id, from, &wire.CheckIn{Asked: m.Asked, UnixMilli: n.TrueTime().Add(n.skew).UnixMilli()})
	case *wire.BootIs:
		if m.Count > n.known.Count {
			n.known, n.switchAt = *m, n.Now()+interval+500*time.Millisecond
			n.report(false)
		}
	case *wire.Notice:
		if m.Boot != n.boot || n.epoch != wire.NoEpoch && m.Epoch <= n.epoch {
			return
		}
		if m.Epoch <= n.registered {
			n.Fatalf("%v began after epoch %d, and was told of epoch %d (R11)", n.id, n.registered, m.Epoch)
		}
		n.register.Emptied = false
		for _, epoch := range m.Interims {
			n.interims[epoch] = true
		}
		n.checkShards(m.SignedRoot, m.Shards)
		n.toldDelay = day + n.Now() - m.SentAfter
		n.toldAhead = n.sawRoot(m.SignedRoot).Time.Add(m.Age).Sub(n.TrueTime())
		if !n.greeted {
			n.home = from.Number() - 1
		}
		n.epoch, n.newestRoot, n.greeted, n.shards = m.Epoch, m.SignedRoot, true, nil
		n.switchAt = n.Now() + interval + 500*time.Millisecond
		for _, s := range m.Shards {
			n.shards = append(n.shards, s.ShardState)
		}
		n.report(true)
	case *wire.Assignment:
		for _, granted := range m.Shards {
			if s := n.shard(granted.Shard); m.Epoch == n.epoch && granted.Generation > s.Generation {
				*s = granted
				n.report(true)
			}
		}
	}
}

func (n *standIn) shard(number uint32) *wire.ShardState {
	if i := slices.IndexFunc(n.shards, func(s wire.ShardState) bool { return s.Shard == number }); i >= 0 {
		return &n.shards[i]
	}
	return nil
}
