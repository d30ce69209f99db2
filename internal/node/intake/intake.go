// Package intake is the way into a node for writes and for the parts of transactions, and the way out for their answers.
//
//	Submit ──> lobby ──> signatures ──> admit ──> a shard's replica ──> Decide ──> Release
//	                                      ^              │
//	                                      └── Readmit ───┘
//
// It refuses what the node cannot take. When a write that it has taken is closed into a batch is for
// the [Schedule] to say. The batches of other primaries come in through [Signatures] alone.
//
// An [Intake] belongs to the node's loop, but for the methods that say otherwise.
package intake

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// Room says whether the node has the disk and the memory for more writes.
type Room interface {
	// Refusal returns why the node as a whole has not, or wire.NoReason.
	Refusal() wire.Reason
	// Declines reports whether the node has no memory for s in particular.
	Declines(s *shards.Shard) bool
}

// A Schedule is told of all that a shard takes, so that it has that closed into a batch in time.
type Schedule interface {
	Took(s *shards.Shard, bytes int)
	TookPart(s *shards.Shard)
}

// An Appeal is a valid write or part that a publisher has brought to a backup of its shard.
type Appeal struct {
	Shard  *shards.Shard
	Part   *wire.Txn // a write is as AsPart returns it
	Ticket replica.Ticket
	// Offered says that it is no plain write.
	Offered bool
	// Busy is why the node would not take it as a primary, if so.
	Busy wire.Reason
}

// Config describes an Intake.
type Config struct {
	Env        machine.Env
	Session    *session.Session
	Shards     *shards.Table
	Signatures *Signatures
	Allowance  *pace.Allowance
	Room       Room
	Schedule   Schedule
	// Appealed keeps an appeal and reports true, or else calls Refuse.
	Appealed func(Appeal) (taken bool)
	// UnstoredBytes returns the size of the sealed batches that wait for the store.
	UnstoredBytes func() int64
	// MemoryBytes is the node's memory for batches.
	MemoryBytes int64
}

// An Intake has each write from Submit until it is in a shard, and then its answer.
type Intake struct {
	env           machine.Env
	session       *session.Session
	shards        *shards.Table
	signatures    *Signatures
	allowance     *pace.Allowance
	room          Room
	schedule      Schedule
	appealed      func(Appeal) bool
	unstoredBytes func() int64
	memoryBytes   int64

	lobby      lobby
	readmitted []readmission
	answers    []answer
	// early has the writes whose ids name an epoch that this node has yet to hear of.
	early      []readmission
	earlyBytes int64

	taken, sealed, refused uint64
}

// A traffic is what a shard has taken since the last TakeTraffic, as in a wire.Load.
type traffic struct{ writes, extraWeight uint64 }

var trafficOf = shards.NewLocal[traffic]()

// New returns an Intake that has taken nothing.
func New(c Config) *Intake {
	return &Intake{
		env: c.Env, session: c.Session, shards: c.Shards, signatures: c.Signatures, allowance: c.Allowance, room: c.Room,
		schedule: c.Schedule, appealed: c.Appealed, unstoredBytes: c.UnstoredBytes, memoryBytes: c.MemoryBytes,
	}
}

// NewAllowance returns that of a node with so many cores and so much memory for batches.
func NewAllowance(interval time.Duration, cores int, batches *memory.Claim) *pace.Allowance {
	return pace.NewAllowance(pace.Means{
		Interval: interval, Cores: cores, Memory: batches,
		BatchBytes: replica.MaxBatchBytes, DecodedBytes: replica.DecodedWriteBytes,
	})
}

// Taken returns how many keys have been written to the shards that this node leads, since it started.
func (in *Intake) Taken() uint64 { return in.taken }

// Offered returns how many writes it has taken or refused, since it started.
func (in *Intake) Offered() uint64 { return in.taken + in.refused }

// Answered returns how many writes it has acknowledged, and how many it has refused before they reached a batch.
func (in *Intake) Answered() (sealed, refused uint64) { return in.sealed, in.refused }

// TakeTraffic returns the Writes and the ExtraWeight of a wire.Load for s, since the last call.
func (in *Intake) TakeTraffic(s *shards.Shard) (writes, extraWeight uint64) {
	t := *trafficOf(s)
	*trafficOf(s) = traffic{}
	return t.writes, t.extraWeight
}

// count notes operations that s has taken. Those that it has taken again are more work, but no more writes.
func (in *Intake) count(s *shards.Shard, operations uint64, again bool) {
	if in.taken += operations; again {
		trafficOf(s).extraWeight += operations
	} else {
		trafficOf(s).writes += operations
	}
}

// CountHeld counts afresh what the shards hold, and what is in none of them yet.
func (in *Intake) CountHeld() {
	a := in.allowance
	a.OwnBytes, a.HeldBytes = in.earlyBytes, in.earlyBytes+in.signatures.bytes
	var batches, requests int64
	for _, s := range in.shards.All() {
		size := int64(s.QueuedBytes() + s.Backlog().Bytes)
		a.HeldBytes += size
		s.Batches(func(batch *replica.Batch) {
			size, a.HeldBytes = size+int64(len(batch.Raw)), a.HeldBytes+batch.MemoryBytes()
			batches, requests = batches+1, requests+int64(max(1, batch.Requests()))
		})
		if s.Leads() {
			a.OwnBytes += size
		}
	}
	a.OverheadBytes = batches * replica.BatchOverheadBytes / max(1, requests)
}
