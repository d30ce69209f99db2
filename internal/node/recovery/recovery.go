// Package recovery brings a node's copies of shards into service and keeps them there. It loads and
// checks them, has them repaired, looks after their pinned cuts, and alone says which epochs each can prove.
//
// A [Manager] runs on the node's loop. Its methods are events, and what must wait for a disk or a peer
// is returned as a [Job]. Only this package changes the [State] of a [Copy], so start there.
package recovery

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// retryWait is the wait before a job that failed is tried again.
const retryWait = 300 * time.Millisecond

// A Job is work for [machine.Env.Go].
type Job struct {
	Class machine.Class
	Work  func()
	// Done runs on the loop after Work, and returns the jobs that follow from it.
	Done func() []Job
}

func job(class machine.Class, work func(), done func() []Job) []Job {
	return []Job{{class, work, done}}
}

// A Host is the node that the copies live on. Its methods are called on the loop.
type Host interface {
	// Vital reports whether the shard has no quorum without this copy.
	Vital(c *Copy) bool
	// Sources lists the nodes to repair from, best first.
	Sources(c *Copy) []Source
	// Delivering reports whether the copy's feeder has, since the given time, sent batches from before an epoch.
	Delivering(c *Copy, since time.Duration, epoch uint64) bool
	// Provers returns how many other members are known to serve the shard.
	Provers(c *Copy) int
	// PeersCheck reports whether many of the node's peers have copies to check too.
	PeersCheck() bool
	// MayRepair reports whether the node has the room for a repair of c.
	MayRepair(c *Copy) bool
	// Reserve begins to count the memory that fetching a cut of c takes.
	Reserve(c *Copy) Reservation
	// OldestID returns the oldest epoch that a request id may still name.
	OldestID() uint64

	// Touch has the node's next pass advance c.
	Touch(c *Copy)
	// Repairing tells that c has given up its base, and wants the batches after the sealed cut.
	Repairing(c *Copy)
	// Based tells that c has a new base. With fresh, nothing that was computed from the last may be used.
	Based(c *Copy, fresh bool)
	// Opened tells that readers may use c.
	Opened(c *Copy)
	// Withdrawn tells that readers must be kept from c.
	Withdrawn(c *Copy)
	// Noticed tells of damage that takes no copy out of service.
	Noticed(err error)
	// StoreFailed tells that a commit to the store failed.
	StoreFailed(err error)
}

// A Reservation is the memory that one fetch may take. The first two methods are called in its job,
// and return [ErrOversized] for a shard that is too large for the node.
type Reservation interface {
	Fits(v *store.Version, pageBytes int64) error
	FitsPinned(v *store.Version, pageBytes int64) error
	End(kept bool)
}

// Env is the part of a [machine.Env] that a Manager uses.
type Env interface {
	Now() time.Duration
	Log() *slog.Logger
	Cores() int
	Post(f func())
	Fail(err error)
}

// An Index is the part of the store that is in memory, so that the loop may ask it.
type Index interface {
	StoredSeq(shard uint32) (seq uint64, ok bool)
	Has(shard uint32, seq uint64) bool
	Gaps(shard uint32, first uint64, gap func(first, last uint64)) (newest uint64)
	EditEpoch(shard uint32, epoch uint64) uint64
}

// Counts are totals since the process started.
type Counts struct {
	Damaged          uint64 // times a replica was found damaged
	Repairs          uint64 // repairs finished
	FailedRecoveries uint64 // attempts to load or repair a replica that failed
	ScrubbedBytes    uint64
}

// Config describes a Manager.
type Config struct {
	Self     wire.Peer
	Settings wire.Settings
	Env      Env
	Host     Host
	Index    Index
	Builder  *Builder
	// Cuts asks the sealers, in a job, for some shards as of a past epoch.
	Cuts func(epoch uint64, shards []uint32) ([]wire.SealedShard, error)
	// Scarce asks them, in a job, for the epochs of the window that need this node.
	Scarce func() (*wire.Scarce, error)
	Counts *Counts
}

// A Manager has a node's copies, and decides what is done to each and when.
type Manager struct {
	// Unreplayed has the logged writes, for mends. Any goroutine may use it.
	Unreplayed repair.Unreplayed
	rereadAt   time.Duration

	config  Config
	env     Env
	host    Host
	store   Index
	builder *Builder
	counts  *Counts
	// These are the builder's and its store's, but in tests.
	build     func([]*attempt) error
	checkSome func(v *store.Version, from []byte, pages int) (next []byte, err error)

	copies []*Copy // by shard number

	informed bool // a sealer has sent a notice since the start
	// The newest notice gave these.
	epoch, windowStart uint64
	pins               []uint64

	startedAt time.Duration

	queue    queue
	checks   checkWork
	missed   missedWork
	pinWork  pinWork
	window   windowWork
	scrubber scrubber
	unread   unread
}

// New returns a Manager that has no copies.
func New(config Config) *Manager {
	m := &Manager{
		config: config, env: config.Env, host: config.Host, store: config.Index, counts: config.Counts,
		builder: config.Builder, build: config.Builder.build,
	}
	m.checkSome = func(v *store.Version, from []byte, pages int) ([]byte, error) {
		return m.builder.Store.CheckSome(v, from, pages)
	}
	m.connectScrubbers()
	return m
}

// Add returns an absent copy for a replica of a shard that has none yet.
func (m *Manager) Add(r *replica.Replica) *Copy {
	c := &Copy{Replica: r}
	i, _ := m.search(r.Shard())
	m.copies = slices.Insert(m.copies, i, c)
	return c
}

// Remove forgets a copy that has left the node. No job may use it.
func (m *Manager) Remove(c *Copy) {
	m.Erase(c)
	m.copies = slices.DeleteFunc(m.copies, func(other *Copy) bool { return other == c })
}

func (m *Manager) search(number uint32) (int, bool) {
	return slices.BinarySearchFunc(m.copies, number, func(c *Copy, number uint32) int { return cmp.Compare(c.Shard(), number) })
}

// numbers returns the node's shards. The read path keeps each answer to Config.Cuts as its
// record of that epoch, so the sealers are asked for all of them.
func (m *Manager) numbers() []uint32 {
	numbers := make([]uint32, len(m.copies))
	for i, c := range m.copies {
		numbers[i] = c.Shard()
	}
	return numbers
}

// find returns the copy of a shard, or nil.
func (m *Manager) find(number uint32) *Copy {
	if i, ok := m.search(number); ok {
		return m.copies[i]
	}
	return nil
}

// Sealed moves to a new epoch, with its window and pins. No copy is listed until [Copy.List] says so again.
func (m *Manager) Sealed(epoch, windowStart uint64, pins []uint64) {
	m.informed = true
	m.Heard(epoch, windowStart, pins)
}

// Heard is Sealed for an epoch that is known by hearsay, which may be older than what the store has.
func (m *Manager) Heard(epoch, windowStart uint64, pins []uint64) {
	m.epoch, m.windowStart, m.pins = epoch, windowStart, pins
	for _, c := range m.copies {
		c.listed = false
		m.reviewPast(c)
	}
}

// Tick returns the background work that is due. With room, the node can store copies of past cuts.
func (m *Manager) Tick(room bool) []Job {
	// The WAL grows, and a read of it may have failed.
	if now := m.env.Now(); now >= m.rereadAt {
		m.rereadAt = now + maxFallbackWait
		m.Unreplayed.ForgetLog()
	}
	return append(m.tickPins(room), m.scrubber.tick(m.newestVersions)...)
}
