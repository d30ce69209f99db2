package sealer

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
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
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/verify"
)

// This file makes a sealer from its parts. It shows all that each part is given of the others.

// Config is what a sealer needs beside its disk. With it alone, a sealer whose
// disk was emptied rejoins.
type Config struct {
	Self     wire.Peer
	Settings wire.Settings
	Signer   ed25519.PrivateKey
	Deeds    []bn254.G1Affine // the deed keys of the opening key's manifest
	// OpeningKey is the hash of that manifest.
	OpeningKey wire.Hash
	// Seats, if set, is the process's own record of them, which may have heard more than Settings.
	Seats *seating.Record
	// Lost has those that are gone for good, and are not waited for; see consensus.Config.
	Lost []wire.Peer
	// NamedKeepers are those that the folder names. A sealer without a log asks them whether it has missed a succession.
	NamedKeepers []wire.PeerInfo
	// FirstStart says whether this sealer may help to seal the registry's first epoch; see consensus.Config.
	FirstStart func() wire.FirstStart
	// Window, unless zero, is a later one than the log may show. No table is stored that it does not need.
	Window wire.Window
	// MaxConnections, unless zero, is how many connections of nodes the process accepts.
	MaxConnections int
	// MemoryBytes, unless zero, is what its state, queues and caches may take together.
	MemoryBytes int64
	// Account, unless nil, is charged for its past epochs, its log and its backlogs. The past epochs give way when it is short.
	Account *memory.Account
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

// A Planner decides splits, moves and caches.
type Planner = proposer.Planner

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
	s := &Sealer{Config: config, clock: clock.New(env), health: health.NewTracker(env.Now, config.Settings.EpochInterval)}
	s.env = steppingEnv{env, s}
	s.public.Store(&public{})
	s.waiting.Store(&wait{})
	if err := s.wireMembership(key); err != nil {
		return nil, err
	}
	s.wireEpochs(key)
	s.wireLeading(key, fs, dir)
	// The log replays its entries while it opens, and so the parts come first.
	if err := s.openLog(env, key, fs, dir); err != nil {
		return nil, errors.Join(err, s.chronicler.Close())
	}
	s.claims = openClaims(s.Account)
	s.lookups = lookups.New(env, lookups.Config{
		Self: s.Self, Scaling: s.Settings.Scaling, Signer: s.signer, Roots: s.chronicler.Roots(), Tables: s.chronicler.Tables(),
		Health: s.health, Revocations: s.amendments.Revocations(), CacheEpochs: s.historyEpochs,
		EpochBytes: epochBytes, Memory: s.claims.past,
	})
	s.proposer.Attach(s.log)
	s.followSeats()
	return s, nil
}

// wireMembership makes the parts that know who the sealers and the keepers are, and which of them answer.
func (s *Sealer) wireMembership(key *verify.RegistryKey) (err error) {
	if s.Seats == nil {
		if s.Seats, err = seating.New(&s.Settings); err != nil {
			return err
		}
	}
	if s.amendments, err = amendments.New(amendments.Config{
		Key: key, Founded: s.Settings.Sealers, Signer: s.Signer, Seats: s.Seats,
		Unapplied: func() [][]byte { return s.log.Unapplied() },
	}); err != nil {
		return err
	}
	s.assurance = assurance.New(assurance.Config{
		Self: s.Self, Nonce: s.env.Rand().Uint64(), Seats: s.Seats, Lost: s.Lost, Keepers: s.NamedKeepers,
		LastCommittee: func() keeper.Committee { return s.log.LastCommittee() },
	})
	s.presence = presence.New(s.Self, s.clock)
	s.keepers = keepers.New(keepers.Config{
		EpochInterval: s.interval(), Steady: s.health.SteadyAndDialable,
		Silence: func(p wire.Peer) time.Duration { return s.log.Silence(p) },
	})
	s.env.Learn(s.Seats.Seats())
	s.env.Learn(s.NamedKeepers)
	return nil
}

// wireEpochs makes the parts that sign, store, show and check each committed epoch.
func (s *Sealer) wireEpochs(key *verify.RegistryKey) {
	s.signer = signing.Signer{Key: s.amendments.Key, Private: s.Signer}
	s.signing = signing.New(s.signer)
	s.chronicler = chronicler.New(s.env, s.Self, s.signer)
	s.views = view.NewBuilder(s.env, key.Params(), s.Deeds)
	s.views.Share(s.Self, func(m *wire.Openings) {
		if s.current {
			s.broadcast(m)
		}
	})
	s.home = home.New(s.env, home.Config{
		Settings: &s.Settings, Signer: s.Signer, Origin: key.Origin(), MaxConnections: s.MaxConnections,
		Seats: s.Seats.Seats, SeatsSignature: s.amendments.SeatsSignature, Time: s.clock.Estimate,
	})
	s.crosscheck = crosscheck.New(s.env, crosscheck.Config{
		Key: s.amendments.Key, Recent: s.signing.Head,
		Stored: func(epoch uint64) (wire.LoggedRoot, error) { return s.chronicler.Roots().Get(epoch) },
	})
}

// wireLeading makes the parts that decide what the log is to hold.
func (s *Sealer) wireLeading(key *verify.RegistryKey, fs vfs.FS, dir string) {
	backlogBytes := cmp.Or(s.MemoryBytes, math.MaxInt64) / backlogShare
	s.outbox.MemoryBytes = backlogBytes
	s.cadence = cadence.New(&s.Settings)
	s.failover = failover.New(&s.Settings, s.health, s.env.Log())
	s.archiving = archiving.New(s.env, archiving.Config{
		Self: s.Self, Settings: s.Settings, FS: fs, Dir: dir, Amend: s.Amend, Leader: s.Leader, Ask: s.Ask,
		Signer: s.signer, OpeningKey: s.OpeningKey,
		TableBytes: func(state *ledger.State) int64 { return s.chronicler.Tables().HeldBytes(state) },
	})
	s.proposer = proposer.New(s.env, proposer.Config{
		Settings: &s.Settings, Shards: key.Params().Shards(), PoolBytes: backlogBytes, OfferBytes: cmp.Or(s.MemoryBytes, math.MaxInt64) / offerShare,
		Checker: commitment.NewChecker(key.Params(), *key.VerifyingKey()),
		Cadence: s.cadence, Failover: s.failover, Planner: s.Planner, Health: s.health, Clock: s.clock,
		Barred: s.crosscheck.Beyond, ReviewHold: s.archiving.ReviewHold, Complete: s.offerOldSteps, SendToNode: s.sendToNode,
	})
}

// openLog is given the process's own env, and not the parts'.
func (s *Sealer) openLog(env machine.Env, key *verify.RegistryKey, fs vfs.FS, dir string) (err error) {
	log := consensus.Config{
		Self: s.Self, Sealers: s.countSeats(), Lost: s.Lost, FirstStart: s.FirstStart, Unheeding: s.assurance.Awaited,
		Notary: keeper.NewNotary(s.amendments.Key, s.Signer), Exchange: ledger.PeekCommittee, Inherit: s.inherit,
	}
	log.Checks.Entry = func(data []byte) error { return codec.Decode(data, new(ledger.Entry)) }
	log.Checks.Foreign = func(snapshot []byte) bool { return isForeign(key, snapshot) }
	log.Checks.AmongForeign = func() bool { return chronicler.IsForeign(fs, dir, key) }
	// Opening the chronicle writes to it, and only the log tells whose folder this is.
	log.Accepted = func() error { return s.chronicler.Open(fs, dir, s.Window) }
	s.log, err = consensus.Open(seatedEnv{env, s.Seats}, fs, dir, log, (*replicated)(s))
	return err
}

// isForeign reports whether a snapshot names another registry or root log than key does. Restore judges one that names none.
func isForeign(key *verify.RegistryKey, snapshot []byte) bool {
	var state ledger.State
	if codec.Decode(snapshot, &state) != nil {
		return false
	}
	named, err := verify.ParseRegistryKey(state.RegistryKey)
	return err == nil && (named.ID() != key.ID() || named.Log() != key.Log())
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
