// Package schedule decides when a primary closes what it has taken into a batch, which is once for each beat and each offbeat.
//
// It is all that a node knows of when seals come. The rest of the node tells it what has happened, and asks it
// where in the epoch they are. The arithmetic is that of [pace.Rounds].
// A [Schedule] belongs to the node's loop, but for the methods that say otherwise.
package schedule

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Parts says when the parts of transactions go into a batch. See txn.Flow.
type Parts interface {
	Count(s *shards.Shard)
	MayOffer(s *shards.Shard) bool
	Due(s *shards.Shard, inRound bool) bool
	Alone(s *shards.Shard)
	Next(s *shards.Shard, writesDue bool) (work int, now bool)
	Closed(s *shards.Shard, batch *replica.Batch)
	ReportBacklog()
}

// Reshapes has the batches that split and merge shards. See reshape.Plans.
type Reshapes interface {
	Prepare(s *shards.Shard, phase pace.Phase) (closing bool)
	Imminent(s *shards.Shard) bool
	Sample(s *shards.Shard, v *store.Version, batch *replica.Batch)
	Close(s *shards.Shard, send func(*shards.Shard, *replica.Batch))
}

// Followers are sent each batch that is closed. See replication.Links.
type Followers interface {
	ExpectRefunds(s *shards.Shard, batch *replica.Batch)
	// Feed ignores a nil batch.
	Feed(s *shards.Shard, batch *replica.Batch)
}

// Config describes a Schedule.
type Config struct {
	Env       machine.Env
	Session   *session.Session
	Shards    *shards.Table
	Rounds    *pace.Rounds[*shards.Shard]
	Parts     Parts
	Reshapes  Reshapes
	Followers Followers
	// Lasted, unless nil, is told how long each round has taken so far.
	Lasted func(time.Duration)
}

// A Schedule has a node's place in the epoch, and each shard's place in the rounds.
type Schedule struct {
	env       machine.Env
	session   *session.Session
	shards    *shards.Table
	rounds    *pace.Rounds[*shards.Shard]
	parts     Parts
	reshapes  Reshapes
	followers Followers
	feed      func(*shards.Shard, *replica.Batch) // that of the followers, bound once
	lasted    func(time.Duration)

	roundAt              time.Duration // when the last began
	reshaping            bool          // a shard is to split or merge
	sealedAt             time.Duration
	rhythm               rhythm
	rescue               rescue
	company              company
	closed               bool // some batch, since the last call of Keeps
	missed               bool // some batch has missed the last seal
	restsUntil, answerBy atomic.Int64
	leisure              atomic.Bool // the next notice may wait
	batches, lateBatches uint64
}

// A place is a shard's place in the rounds.
type place struct {
	intake      pace.Intake
	due         bool   // what it has taken is to be closed as soon as it can be
	alone       bool   // its parts are to be closed without its writes
	expectedSeq uint64 // the batch that the next seal should take, or zero
	roundSeq    uint64 // the batch that was closed in the last round
	warm        bool   // it has taken a write since this node came to lead it
}

var placeOf = shards.NewLocal[place]()

// New returns the Schedule of a node that has heard of no seal.
func New(c Config) *Schedule {
	return &Schedule{
		env: c.Env, session: c.Session, shards: c.Shards, rounds: c.Rounds,
		parts: c.Parts, reshapes: c.Reshapes, followers: c.Followers, feed: c.Followers.Feed, lasted: c.Lasted,
	}
}

// Batches returns how many batches of requests the node has closed, and how many missed the seal that they were closed for.
func (sc *Schedule) Batches() (closed, late uint64) { return sc.batches, sc.lateBatches }

// OfRound reports whether some batches of s, from first to last, have the one of its last round. The next seal probably takes no later one.
func (sc *Schedule) OfRound(s *shards.Shard, first, last uint64) bool {
	return first <= placeOf(s).roundSeq && placeOf(s).roundSeq <= last
}

// RoundToCome reports whether the round that the next seal is to take has yet to begin.
func (sc *Schedule) RoundToCome() bool { return !sc.rounds.Passed() }

// Phase returns how far the epoch had come at the last tick.
func (sc *Schedule) Phase() pace.Phase { return sc.rounds.Phase() }

// SealedAt returns the time of the last seal that the node has heard of.
func (sc *Schedule) SealedAt() time.Duration { return sc.sealedAt }

// Lull returns until when the storing of the last seal's cuts should wait, and whether that is because offers need the cores until then.
func (sc *Schedule) Lull() (until time.Duration, forOffers bool) {
	if until = sc.rounds.OfferedBy(); until != 0 {
		return until, true
	}
	return sc.env.Now() + sc.session.Interval()/10, false
}

// Ends reports, once in an epoch of many writes, that nothing which is computed from now on will make the seal.
func (sc *Schedule) Ends() bool { return sc.rounds.Ends(sc.env.Now()) }

// Rest returns the time until the next round that is worth a sender's waiting, if that
// can take all the writes that come until then, and otherwise zero. Any goroutine may call it.
func (sc *Schedule) Rest() time.Duration {
	until, gap := time.Duration(sc.restsUntil.Load()), sc.session.Settings().SealGap()
	rest := until - sc.env.Now()
	if until != 0 && rest < gap/10 {
		rest += gap
	}
	return max(0, rest)
}

// Leeway returns how long the answers of the last seal may still wait. Any goroutine may call it.
func (sc *Schedule) Leeway() time.Duration {
	return max(0, time.Duration(sc.answerBy.Load())-sc.env.Now())
}

// NewGeneration tells that s has one. It stays warm only with the same primary.
func (sc *Schedule) NewGeneration(s *shards.Shard, samePrimary bool) {
	placeOf(s).warm = placeOf(s).warm && samePrimary
}
