// Package diskfault looks after what a node's disk fails to read. If files of the store keep failing for as long as store.Patience
// says, the node starts again and sets its store aside. It keeps those folders, and the segments of the WAL that its start
// could not read, until neither it nor the registry can need them. If such a segment reads again, it starts again too.
//
// A [Watch] belongs to the node's loop.
package diskfault

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/wal"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// probeInterval is how often reads that have failed are repeated.
	probeInterval = time.Second
	// calmTime without a failure ends a spell of them. A marginal sector passes many a probe, but no compaction or repair.
	calmTime = time.Minute
	// warnInterval is the least time between two warnings of what could not be done about such files.
	warnInterval = 15 * time.Second
)

// ErrMustRestart ends a node that needs another start to deal with reads that have failed.
var ErrMustRestart = errors.New("the node must start again")

// A Host is the node whose disk is watched.
type Host interface {
	// Well reports whether every replica served at the last review, and the node was not stuck.
	Well() bool
	// Cramped reports whether the disk has little more room than the node keeps in reserve.
	Cramped() bool
	// Registry asks the sealers for the health of all shards. It is called in a job.
	Registry() (*wire.Status, error)
	// Scarce asks them for the epochs of the window that need this node. It is called in a job.
	Scarce() (*wire.Scarce, error)
}

// Config describes a Watch. The store and the WAL must be open.
type Config struct {
	Env      machine.Env
	Session  *session.Session
	Shards   *shards.Table
	Recovery *recovery.Manager
	Host     Host
	FS       vfs.FS
	StoreDir string
	Store    *store.Store
	Asides   *repair.Asides
	WAL      *wal.Log
	Noticed  *Noticed
	// Counts has its Damaged raised for each thing that the operator is told of.
	Counts *recovery.Counts
}

// A Watch is what a node knows of the reads that have failed, in this boot and before it.
type Watch struct {
	env      machine.Env
	session  *session.Session
	shards   *shards.Table
	recovery *recovery.Manager
	host     Host
	fs       vfs.FS
	storeDir string
	store    *store.Store
	asides   *repair.Asides
	wal      *wal.Log
	noticed  *Noticed
	counts   *recovery.Counts

	failures failures
	unread   unread
}

// New returns a Watch, and tells the recovery what the node has started without.
func New(c Config) *Watch {
	w := &Watch{
		env: c.Env, session: c.Session, shards: c.Shards, recovery: c.Recovery, host: c.Host, fs: c.FS, storeDir: c.StoreDir,
		store: c.Store, asides: c.Asides, wal: c.WAL, noticed: c.Noticed, counts: c.Counts,
		unread: unread{folders: len(c.Store.Asides()), wal: c.WAL.Unread(), found: map[uint32]bool{}},
	}
	w.recovery.SetUnread(w.unread.kept(), w.unread.folders > 0)
	return w
}

// Tick repeats the reads that have failed, and acts on what that shows.
func (w *Watch) Tick() {
	w.tickFailures()
	w.tickUnread()
	w.tickNoticed()
}

// FailingFor returns for how long the disk has kept failing to read files of the store, or zero.
func (w *Watch) FailingFor() time.Duration { return w.failures.lastedFor(w.env.Now()) }

// FoldersAside returns how many times the store has been set aside, of those that are still kept.
func (w *Watch) FoldersAside() int { return w.unread.folders }
