// Package sealer is the sealer's state machine.
//
// Every sealer applies the committed log to a ledger, signs each epoch, stores
// it, answers lookups, and is home to the nodes that report to it. The one that
// leads also gathers what the homes relay, and proposes grants and seals.
package sealer

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/amendments"
	"github.com/shardroot/shardroot/internal/sealer/archiving"
	"github.com/shardroot/shardroot/internal/sealer/assurance"
	"github.com/shardroot/shardroot/internal/sealer/cadence"
	"github.com/shardroot/shardroot/internal/sealer/chronicler"
	"github.com/shardroot/shardroot/internal/sealer/clock"
	"github.com/shardroot/shardroot/internal/sealer/consensus"
	"github.com/shardroot/shardroot/internal/sealer/crosscheck"
	"github.com/shardroot/shardroot/internal/sealer/failover"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/home"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sealer/keepers"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lookups"
	"github.com/shardroot/shardroot/internal/sealer/presence"
	"github.com/shardroot/shardroot/internal/sealer/proposer"
	"github.com/shardroot/shardroot/internal/sealer/relay"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sealer/steps"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// The errors that end a sealer and need an operator. The parts that raise them say what to do.
var (
	ErrHistoryLost = crosscheck.ErrHistoryLost
	ErrRetired     = amendments.ErrRetired
	ErrFalseLog    = amendments.ErrFalseLog
)

// Config is what a sealer needs beside its disk. With it alone, a sealer whose
// disk was emptied rejoins.
type Config struct {
	Self     wire.Peer
	Settings wire.Settings
	Signer   ed25519.PrivateKey
	Deeds    []bn254.G1Affine // the deed keys of the opening key's manifest
	// Seats, if set, is the process's own record of them, which may have heard more than Settings.
	Seats *seating.Record
	// Lost has those that are gone for good, and are not waited for; see consensus.Config.
	Lost []wire.Peer
	// NamedKeepers are those that the folder names. A sealer without a log asks them whether it has missed a succession.
	NamedKeepers []wire.PeerInfo
	// FirstStart says whether this sealer may help to seal the registry's first epoch; see consensus.Config.
	FirstStart func() wire.FirstStart
	// MaxConnections, unless zero, is how many connections of nodes the process accepts.
	MaxConnections int
	// MemoryBytes, unless zero, is what its state, queues and caches may take together.
	MemoryBytes int64
	// Planner, if set, decides splits and moves.
	Planner Planner
	// KeyShare, if set, says what the process lacks of its share of the opening key.
	KeyShare func() wire.Lack
	// Aside, if set, runs a lookup of an epoch where it cannot delay the loop, and waits for it. Or it refuses to.
	Aside func(forReader bool, work func()) error
	// Amended, if set, is told on the loop of each amendment that is applied,
	// with the state that it left and why it was refused, if it was.
	Amended func(id uint64, state *ledger.State, refusal error)
}

// A Planner decides splits, moves and mirrors.
type Planner = proposer.Planner

// A Sealer is a machine.Machine.
type Sealer struct {
	Config
	env    machine.Env
	others []wire.Peer // it grows with the seats, on the loop
	health *health.Tracker
	clock  *clock.Clock

	signer     signing.Signer
	signing    *signing.Collector
	keepers    *keepers.Roster
	views      *view.Builder
	home       *home.Home
	lookups    *lookups.Service
	outbox     relay.Outbox
	chronicler *chronicler.Chronicler
	oldSteps   steps.Old
	failover   *failover.Arbiter
	cadence    *cadence.Cadence
	proposer   *proposer.Proposer
	assurance  *assurance.Guard
	amendments *amendments.Follower
	crosscheck *crosscheck.Checker
	presence   *presence.Tracker
	archiving  *archiving.Office

	log    *consensus.Replica
	ledger *ledger.Ledger // nil until an empty sealer gets a snapshot
	// current is the log's Current, as of the last step.
	current bool
	// interim says that the last seal which was applied was not a regular one.
	interim bool
	// stirred says that more than heartbeats and check-ins has happened since the last tick.
	stirred bool
	// public and waiting are all that Answer may see of the above.
	public     atomic.Pointer[public]
	lastSealed atomic.Pointer[ledger.State] // for Nodes
	waiting    atomic.Pointer[wait]
}

// Create makes the first disk of a founding sealer (R13). It is the same for each.
func Create(fs vfs.FS, dir string, g *wire.Genesis) error {
	key, err := verify.ParseRegistryKey(g.RegistryKey)
	if err != nil {
		return err
	}
	founded, err := ledger.Found(key.Params(), g)
	if err != nil {
		return err
	}
	return consensus.Create(fs, dir, codec.Append(nil, &founded.State))
}

// New opens the sealer in dir. It blocks, and runs before the loop does.
func New(env machine.Env, fs vfs.FS, dir string, config Config) (*Sealer, error) {
	key, err := config.check()
	if err != nil {
		return nil, err
	}
	s := &Sealer{
		Config: config, clock: clock.New(env),
		health: health.NewTracker(env.Now, config.Settings.EpochInterval),
	}
	s.env = steppingEnv{env, s}
	if s.Seats == nil {
		if s.Seats, err = seating.New(&s.Settings); err != nil {
			return nil, err
		}
	}
	if s.amendments, err = amendments.New(amendments.Config{
		Key: key, Founded: s.Settings.Sealers, Signer: s.Signer, Seats: s.Seats,
		Unapplied: func() [][]byte { return s.log.Unapplied() },
	}); err != nil {
		return nil, err
	}
	env.Learn(s.Seats.Seats())
	s.signer = signing.Signer{Key: s.amendments.Key, Private: config.Signer}
	s.signing = signing.New(s.signer)
	s.chronicler = chronicler.New(s.env, s.Self, s.signer)
	s.views = view.NewBuilder(s.env, key.Params(), s.Deeds)
	s.home = home.New(s.env, home.Config{
		Settings: &s.Settings, Signer: s.Signer, Origin: key.Origin(), MaxConnections: s.MaxConnections,
		Seats: s.Seats.Seats, SeatsSignature: s.amendments.SeatsSignature, Time: s.clock.Estimate,
	})
	s.crosscheck = crosscheck.New(s.env, crosscheck.Config{
		Key: s.amendments.Key, Recent: s.signing.Head,
		Stored: func(epoch uint64) (wire.LoggedRoot, error) { return s.chronicler.Roots().Get(epoch) },
	})
	s.cadence, s.failover = cadence.New(s.interval()), failover.New(&s.Settings, s.health, env.Log())
	s.outbox.MemoryBytes = cmp.Or(s.MemoryBytes, math.MaxInt64) / backlogShare
	s.archiving = archiving.New(s.env, archiving.Config{
		Self: config.Self, Settings: config.Settings, FS: fs, Dir: dir, Copies: s.health, Amend: s.Amend, Leader: s.Leader,
		TableBytes: func(state *ledger.State) int64 { return s.chronicler.Tables().HeldBytes(state) },
	})
	s.proposer = proposer.New(s.env, proposer.Config{
		Settings: &s.Settings, Shards: key.Params().Shards(), PoolBytes: s.outbox.MemoryBytes, Checker: commitment.NewChecker(key.Params(), *key.VerifyingKey()),
		Cadence: s.cadence, Failover: s.failover, Planner: s.Planner, Health: s.health, Clock: s.clock,
		Barred: s.crosscheck.Beyond, ReviewHold: s.archiving.ReviewHold, Complete: s.offerOldSteps, SendTurns: s.sendTurns,
	})
	s.presence = presence.New(config.Self, s.clock)
	s.keepers = keepers.New(keepers.Config{
		EpochInterval: s.interval(), Steady: s.health.Steady,
		Silence: func(p wire.Peer) time.Duration { return s.log.Silence(p) },
	})
	s.public.Store(&public{})
	s.waiting.Store(&wait{})
	log := consensus.Config{Self: config.Self, Lost: config.Lost, FirstStart: config.FirstStart, Notary: keeper.NewNotary(s.amendments.Key, config.Signer), Exchange: ledger.PeekCommittee}
	s.assurance = assurance.New(assurance.Config{
		Self: config.Self, Nonce: env.Rand().Uint64(), Seats: s.Seats, Lost: config.Lost, Keepers: config.NamedKeepers,
		LastCommittee: func() keeper.Committee { return s.log.LastCommittee() },
	})
	env.Learn(config.NamedKeepers)
	log.Unheeding = s.assurance.Awaited
	log.Checks.Entry = func(data []byte) error { return codec.Decode(data, new(ledger.Entry)) }
	log.Checks.Foreign = func(snapshot []byte) bool { return isForeign(key, snapshot) }
	log.Checks.AmongForeign = func() bool { return chronicler.IsForeign(fs, dir, key) }
	log.Sealers, log.Inherit = s.countSeats(), s.inherit
	// Opening the chronicle writes to it, and only the log tells whose folder this is.
	log.Accepted = func() error { return s.chronicler.Open(fs, dir) }
	if s.log, err = consensus.Open(seatedEnv{env, s.Seats}, fs, dir, log, (*replicated)(s)); err != nil {
		return nil, errors.Join(err, s.chronicler.Close())
	}
	s.lookups = lookups.New(env, lookups.Config{
		Self: s.Self, Scaling: s.Settings.Scaling, Signer: s.signer, Roots: s.chronicler.Roots(), Tables: s.chronicler.Tables(),
		Health: s.health, Revocations: s.amendments.Revocations(), CacheEpochs: s.historyEpochs,
	})
	s.proposer.Attach(s.log)
	s.followSeats()
	return s, nil
}

// isForeign reports whether a snapshot names another registry than key does. Restore judges one that names none.
func isForeign(key *verify.RegistryKey, snapshot []byte) bool {
	var state ledger.State
	if codec.Decode(snapshot, &state) != nil {
		return false
	}
	named, err := verify.ParseRegistryKey(state.RegistryKey)
	return err == nil && named.Params().ID != key.Params().ID
}

func (c *Config) check() (*verify.RegistryKey, error) {
	key, err := verify.ParseRegistryKey(c.Settings.RegistryKey)
	switch {
	case err != nil:
		return nil, err
	case c.Settings.EpochInterval <= 0:
		return nil, errors.New("sealer: the epoch interval must be positive")
	case len(c.Deeds) != key.Params().Shards()*(1+len(key.Params().Top)):
		return nil, errors.New("sealer: the deed keys do not fit the registry's shape")
	case len(c.Signer) != ed25519.PrivateKeySize ||
		!slices.ContainsFunc(key.Sealers(wire.NoEpoch), func(k ed25519.PublicKey) bool { return k.Equal(c.Signer.Public()) }):
		return nil, errors.New("sealer: the signing key is not one of the registry's")
	}
	return key, nil
}

// Close releases the files, after the loop and its jobs have stopped.
func (s *Sealer) Close() error { return errors.Join(s.log.Close(), s.chronicler.Close()) }

// Receive implements machine.Machine.
func (s *Sealer) Receive(from wire.Peer, m wire.Message) {
	defer s.step()
	if from.IsSealer() && !slices.Contains(s.others, from) {
		return
	}
	if reply, meant := s.assurance.Hear(from, m); meant {
		if s.stirred = true; reply != nil {
			s.env.Send(from, reply)
		}
		return
	}
	if !from.IsSealer() {
		if s.stirred = true; !s.log.Receive(from, m) {
			s.host(from, m)
		}
		return
	}
	s.presence.Hear(from, s.env.Now())
	switch m := m.(type) {
	case *wire.Consensus:
		s.doSeats(from, s.amendments.HearLog(m))
		s.toLog(from, m)
	case *wire.RootSignature:
		s.stirred = true
		s.doSigning(from, s.signing.Hear(m, s.env.Now()))
	case *wire.CheckInRequest:
		answer := s.clock.Answer(m)
		if s.current {
			answer.Epoch = s.ledger.Epoch
		}
		s.env.Send(from, answer)
	case *wire.Turns:
		s.passTurns(from, m)
	case *wire.HoldCost:
		s.archiving.Hear(from, m)
	case *wire.CannotCall:
		if s.presence.HearCannotCall(from, s.log.Leading() != 0, s.env.Now()) {
			s.log.Resign("the others cannot reach it at its recorded address")
		}
	case *wire.CheckIn:
		if s.clock.Hear(from, m) {
			s.log.TimedRoundTrip(from, s.env.Now()-m.Asked)
		}
	case *wire.Relay:
		s.stirred = true
		s.crosscheck.Take(m.Witness)
		if m.Seats != nil {
			s.doSeats(from, s.amendments.HearSeats(m.Seats))
		}
		s.gather(m)
	default:
		s.toLog(from, m)
	}
}

// host takes a node's message.
func (s *Sealer) host(from wire.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		s.crosscheck.Take(m.Witness)
	case *wire.Report:
		s.crosscheck.Take(m.Witness)
	case *wire.CheckIn:
		s.clock.Hear(from, m)
	}
	if !s.current {
		return
	}
	if relayed, ok := s.home.Hear(from, m); ok {
		s.outbox.Add(relayed)
	}
}

// PeerDown implements machine.Machine.
func (s *Sealer) PeerDown(p wire.Peer) {
	if p.IsSealer() {
		s.log.PeerDown(p)
	}
}

// Tick implements machine.Machine.
func (s *Sealer) Tick() {
	s.stirred = false
	if err := s.amendments.CheckLog(); err != nil {
		s.env.Fail(err)
		return
	}
	s.followSeats()
	s.broadcast(s.amendments.Canvass(s.env.Now()))
	s.doAssurance(s.assurance.Tick(s.env.Now()))
	s.log.Tick()
	s.step()
	if s.current {
		s.clock.Tick(&s.ledger.State)
	} else {
		s.clock.Tick(nil)
	}
	s.watchSealers()
	s.publishWait()
	if !s.current {
		s.doSeats(0, s.amendments.RecallKey())
		return
	}
	s.doSigning(0, s.signing.Tick(s.env.Now()))
	s.broadcast(s.crosscheck.Tick(s.ledger.Epoch, s.log.Leading() != 0))
	if consent := s.amendments.Consent(s.env.Now()); consent != nil {
		s.toLeader(&wire.Relay{Amendment: consent})
	}
	if s.proposer.Flush() {
		s.reviewKeepers()
		s.proposer.Pace()
	}
	s.callLeader()
	s.chronicler.Backfill(s.others)
	s.publish()
}

// TickDue implements machine.Sleeper. Retries and checks ahead of a seal ride on the
// ticks that the log needs, which are at most a tenth of a second apart.
func (s *Sealer) TickDue() time.Duration {
	if s.stirred || !s.current || s.outbox.Waits() || s.log.Leader() != s.public.Load().Leader {
		return 0
	}
	return min(s.log.TickDue(), s.presence.TickDue(), s.proposer.TickDue())
}

// step starts whatever the last event made possible.
func (s *Sealer) step() {
	if !s.current && s.log.Current() {
		s.current = true
		s.signing.ResetWait(s.env.Now())
		s.cadence.Start(s.env.Now() + crosscheck.ListenFor(s.interval()))
		s.show()
	}
	s.outbox.Flush(s.log.Leader(), s.env.Now(), s.toLeader)
	s.views.Build(s.home.Wanted, s.show)
	// A sealer that trails leaves its nodes to another.
	if s.home.Due() && !s.presence.Trails(s.log.Leader(), s.interval(), s.env.Now()) {
		s.home.Notify()
	}
	s.chronicler.Write(s.log, s.ledger, s.views.Building() || s.home.Notifying())
}

// show makes the newest epoch public, once it is built and a majority has signed it.
func (s *Sealer) show() {
	if !s.current {
		return
	}
	if e := s.views.Show(s.signing); e != nil {
		s.lookups.Remember(e)
		s.publish()
		s.home.Show(e)
	}
}

// A steppingEnv is the parts'. It follows each of their jobs with a step, so that no part need know who waits for it.
type steppingEnv struct {
	machine.Env
	sealer *Sealer
}

func (e steppingEnv) Go(class machine.Class, work, done func()) {
	e.Env.Go(class, work, func() {
		done()
		e.sealer.stirred = true
		e.sealer.step()
	})
}

// doSigning does the work that signing has left. A sealer that is not current shows no signature (R14).
func (s *Sealer) doSigning(heard wire.Peer, w signing.Work) {
	if s.current {
		s.broadcast(w.Broadcast)
		for _, m := range w.Replies {
			s.env.Send(heard, m)
		}
	}
	if w.Err != nil {
		s.env.Fail(w.Err)
	} else if w.Signed != nil {
		s.chronicler.Signed(w.Signed)
	}
	if w.Whole {
		s.show()
	}
}

// broadcast sends m, unless it is nil, to the other sealers.
func (s *Sealer) broadcast(m wire.Message) {
	if m == nil {
		return
	}
	for _, p := range s.others {
		s.env.Send(p, m)
	}
}

func (s *Sealer) interval() time.Duration { return s.Settings.EpochInterval }
