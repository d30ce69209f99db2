// Package ids keeps a node's request ids and their outcomes (R7), and proves those to clients.
//
// Each replica has the ids of its last few cuts in memory. A [Service] refills those tables, sees to it that the
// disk has every cut's ids until they expire, and answers peers. Its [Prover] shows clients what became of their writes.
// See docs/request-ids.md and docs/outcome-proofs.md.
package ids

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// A Service belongs to the node's loop, but for the methods that say otherwise.
type Service struct {
	env     machine.Env
	session *session.Session
	shards  *shards.Table
	sources func(*shards.Shard) []recovery.Source
	disk    disk

	pool     replica.IDPool
	borrowed atomic.Pointer[[]borrowing]
	paying   bool // a job is paying some shard's debt
	prover   Prover
}

// New returns the Service of a node. It gets ids that its store lacks from a shard's sources.
func New(env machine.Env, ses *session.Session, table *shards.Table, st *store.Store, sources func(*shards.Shard) []recovery.Source) *Service {
	s := &Service{env: env, session: ses, shards: table, sources: sources, disk: disk{st}}
	s.prover.pool, s.prover.disk, s.prover.askSealers = &s.pool, s.disk, ses.Ask
	s.prover.views.Store(&views{replaced: make(chan struct{})})
	return s
}

// Prover returns what proves outcomes. Any goroutine may call it.
func (s *Service) Prover() *Prover { return &s.prover }

// shardState is what this package knows of a shard.
type shardState struct {
	recall backoff
	debt   debt
}

var stateOf = shards.NewLocal[shardState]()

// A backoff doubles the rest after each attempt that brings nothing.
type backoff struct{ until, rest time.Duration }

const leastRest, mostRest = 300 * time.Millisecond, 10 * time.Second

func (b *backoff) failed(now time.Duration) {
	b.rest = min(max(2*b.rest, leastRest), mostRest)
	b.until = now + b.rest
}

// Review starts the work that the shards need.
func (s *Service) Review() {
	s.startRecalls()
	s.payDebts()
}

// Retired takes a sealed cut of a shard, and the upper half if that split it and is this node's.
func (s *Service) Retired(sh *shards.Shard, r *replica.Retirement, upper *shards.Shard) {
	if r.Edits[0].Note == nil {
		Owe(sh)
	} else {
		s.pool.Add(r)
	}
	if upper != nil {
		stateOf(upper).debt.owed = stateOf(sh).debt.owed
	}
}

// Forget lets go of what no table has any longer, once an epoch.
func (s *Service) Forget() {
	// A client asks after a write once no batch within its deadline can be sealed.
	const askedLater = verify.DeadlineBeats + 2
	usual := s.session.Interims().Back(s.OldestKept(s.session.Epoch()), askedLater)
	s.pool.Forget(s.prover.asked.keptFrom(usual, s.session.Interims().Back(usual, lingerBeats)))
	s.disk.ClearShelf(s.OldestStored())
	s.borrowed.Store(new(slices.DeleteFunc(slices.Clone(s.borrowings()), func(b borrowing) bool {
		return s.shards.Get(b.shard.Shard()) != b.shard || b.shard.IDsFrom() >= b.newest
	})))
}

// Oldest returns the oldest epoch that a request id may name, in a batch that is
// judged by the given one. An older write has expired. Every node gets the same, or else zero: the
// notice may not reach back far enough for a batch that is too old to be sealed, and a guess could blame an honest primary.
func (s *Service) Oldest(judged uint64) uint64 {
	interims, settings := s.session.Interims(), s.session.Settings()
	if oldest := interims.Back(judged, settings.IDSeals()); oldest >= interims.Back(s.session.Epoch(), settings.NoticedSeals()) {
		return oldest
	}
	return 0
}

// OldestStored is Oldest for the oldest batch that a backup may yet vet.
func (s *Service) OldestStored() uint64 { return s.Oldest(s.OldestKept(s.session.Epoch())) }

// OldestKept returns from which epoch on a table keeps ids in memory. That covers a first attempt,
// a retry after a failover, and a backup that vets a batch late. Any goroutine may call it.
func (s *Service) OldestKept(epoch uint64) uint64 {
	const usualIDEpochs = 2 // how far a client's newest epoch is behind
	return epoch - min(epoch, max(s.session.Settings().JudgedLag(), s.session.JudgedLag())+usualIDEpochs)
}

// Answer gives a peer the ids that the node has, however many gaps lie before or after them. Any goroutine may call it.
func (s *Service) Answer(want *wire.WantIDs) *wire.IDs {
	rc := replica.NewRecall(want)
	// One cut of a busy shard fills the reply.
	for epochs := uint64(1); epochs <= recallEpochs && !rc.FillsAReply() && s.disk.recall(rc, epochs); {
		epochs *= 4
	}
	for _, b := range s.borrowings() {
		rc.Take(b.recall)
	}
	return rc.Share()
}
