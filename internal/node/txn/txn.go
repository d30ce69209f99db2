// Package txn is a node's share of transactions. [Flow] decides which of the parts that wait in its shards
// are offered in which epoch (T2, T10), and an [Offering] computes the batches that have them (T3, T7).
//
// A Flow belongs to the node's loop.
package txn

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// Rounds is the node's clock of rounds, as far as parts depend on it or move it. See pace.Rounds.
type Rounds interface {
	Capacity() int
	Noticed() bool
	HasParts(has bool, now time.Duration)
	ExpectOffers(work, bytes int)
	HeldBack(now time.Duration) bool
	Cutoff(now time.Duration) time.Duration
}

// Config describes a Flow.
type Config struct {
	Session *session.Session
	Shards  *shards.Table
	Rounds  Rounds
	Cores   int
	Now     func() time.Duration
	// Allowance is told how much of the window the waiting parts leave free.
	Allowance *pace.Allowance
	// Reshapes reports whether s is ready to split or merge.
	Reshapes func(s *shards.Shard) bool
	// Returning reports whether parts that a shard has given back have yet to be admitted again.
	Returning func() bool
}

// A Flow is a node's flow control for parts.
type Flow struct {
	session   *session.Session
	shards    *shards.Table
	rounds    Rounds
	now       func() time.Duration
	allowance *pace.Allowance
	reshapes  func(*shards.Shard) bool
	returning func() bool

	budget  *pace.Budget
	passage pace.Passage
	all     loads // of all shards
	// Until this epoch, more plain writes are expected.
	plainUntil uint64
	// plain counts those that have been closed in this epoch, and lastPlain those of the last.
	plain, lastPlain int

	// cutoff is by when the new parts of this round have come.
	cutoff time.Duration
	// told is the last backlog that the leading sealer was told of.
	told   []wire.WaitingPart
	toldIn uint64 // the newest epoch then
	// calls is that sealer's word on which parts to offer. It is empty unless it is of the newest epoch, or the coming one.
	calls wire.Turns
}

type loads struct {
	backlog, unanswered replica.Load
	freeWork            int
}

// A standing is where the parts of a shard stand in an epoch.
type standing struct {
	pace    pace.Strides
	counted loads
	due     bool // the next batch is that of the round, and is to have them
	yielded bool // a batch of plain writes has gone before them
	// seq, unless zero, is the batch that has them, with that stride, and work what they make.
	seq, stride uint64
	work        int
	early       bool // it has not waited behind the writes of the round, so if it is late the shard may be slow
}

var partsOf = shards.NewLocal[standing]()

// NewFlow returns a Flow that limits nothing until some offers are late.
func NewFlow(c Config) *Flow {
	return &Flow{
		session: c.Session, shards: c.Shards, rounds: c.Rounds, now: c.Now, allowance: c.Allowance, reshapes: c.Reshapes, returning: c.Returning,
		budget: pace.NewBudget(c.Session.Settings().SealGap(), c.Cores),
	}
}
