// Package upkeep deletes what a node no longer needs: the epochs that have left the proof window,
// the shards that have left the node, and the copies that are in the way of newer ones.
//
// Package recovery says what may go, and this one carries that out. An [Upkeep] belongs to the node's loop.
package upkeep

import (
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/ids"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Commits has the sealed cuts that wait for the store. See pipeline.Committer.
type Commits interface {
	Deletable(s *shards.Shard) bool
	Withdraw(s *shards.Shard)
	Queued() bool
	Tidy()
}

// A Log is told of each deletion first. See pipeline.Log.
type Log interface{ AddDropped(numbers []uint32) }

// Room says what the node is short of. See space.Room.
type Room interface {
	Full() bool
	DiskFull() bool
	Lack() wire.Reason
}

// Config describes an Upkeep.
type Config struct {
	Env      machine.Env
	Session  *session.Session
	Shards   *shards.Table
	Peers    *peers.Set
	Recovery *recovery.Manager
	IDs      *ids.Service
	Store    *store.Store
	Keys     *setup.Folder
	Commits  Commits
	Log      Log
	Room     Room
}

// An Upkeep runs one job at a time that prunes, and one that deletes.
type Upkeep struct {
	env      machine.Env
	session  *session.Session
	shards   *shards.Table
	peers    *peers.Set
	recovery *recovery.Manager
	ids      *ids.Service
	store    *store.Store
	keys     *setup.Folder
	commits  Commits
	log      Log
	room     Room

	pruning, dropping bool
	failedRecoveries  uint64 // for which the store has been tidied
}

// A state is what an Upkeep knows of one shard.
type state struct {
	aging        []wire.Mark // its base now and then, to tell which terms have left the window
	awaitsNumber bool        // the last result of AwaitsNumber
}

var stateOf = shards.NewLocal[state]()

// New returns an Upkeep that has no job under way.
func New(c Config) *Upkeep {
	return &Upkeep{
		env: c.Env, session: c.Session, shards: c.Shards, peers: c.Peers, recovery: c.Recovery, ids: c.IDs,
		store: c.Store, keys: c.Keys, commits: c.Commits, log: c.Log, room: c.Room,
	}
}

// Dropping reports whether files are being deleted. No repair may start meanwhile.
func (u *Upkeep) Dropping() bool { return u.dropping }

// SealIsLate stands in for the next epoch, given how many recoveries have failed in all.
// One may be waiting for a lost spill, and without sealers no epoch would have the store tidied.
func (u *Upkeep) SealIsLate(failedRecoveries uint64) {
	if failedRecoveries != u.failedRecoveries {
		u.failedRecoveries = failedRecoveries
		u.commits.Tidy()
	}
}
