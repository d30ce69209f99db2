// Package space knows how much disk and memory a node has left, and what it must therefore refuse.
//
// A [Room] measures what cannot be given up: the disk, and the memory that grows with the shards.
// A [Memory] shares out the rest among caches and queues, and takes it back under pressure.
// Both belong to the node's loop, but for the methods that say otherwise.
package space

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A Log is what a Room asks of the node's WAL. See pipeline.Log.
type Log interface {
	Full() bool
	Stalled() bool
}

// Commits is what it asks of the sealed cuts that wait for the store. See pipeline.Committer.
type Commits interface {
	Bytes() int64
	HalfBytes() int64
}

// Config describes a Room.
type Config struct {
	Env     machine.Env
	Session *session.Session
	Shards  *shards.Table
	Peers   *peers.Set
	Params  scheme.Params
	Store   *store.Store
	Log     Log
	Commits Commits
	// Allowance says what has been accepted, and is told how many more writes the shards' memory has room for.
	Allowance *pace.Allowance
	// Dir is the node's folder in FS, and StoreDir that of its store.
	FS            vfs.FS
	Dir, StoreDir string
	// MaxShardBytes, unless zero, bounds the memory of the shards. Outgrown is
	// told when they pass it or grow further, and with nil when they fit again.
	MaxShardBytes int64
	Outgrown      func(*OutgrownError)
}

// A Room is what a node knows of its free disk, and of the memory that its shards need.
type Room struct {
	env           machine.Env
	session       *session.Session
	shards        *shards.Table
	peers         *peers.Set
	params        scheme.Params
	store         *store.Store
	log           Log
	commits       Commits
	allowance     *pace.Allowance
	fs            vfs.FS
	dir, storeDir string
	maxShardBytes int64
	tellOutgrown  func(*OutgrownError)

	disk     disk
	outgrown *OutgrownError // as last told, or nil
	growing  bool           // it is short of memory, and the shards that still take puts have added much since
	headroom headroom
}

// A size is what a Room knows of one shard.
type size struct {
	extent extent
	weight weight
	// splitRoomBytes is the disk that this node, primary or not, sets aside for the shard's upper half.
	splitRoomBytes int64
}

var sizeOf = shards.NewLocal[size]()

// NewRoom returns a Room that has measured nothing yet, and so lacks nothing.
func NewRoom(c Config) *Room {
	return &Room{
		env: c.Env, session: c.Session, shards: c.Shards, peers: c.Peers, params: c.Params, store: c.Store, log: c.Log, commits: c.Commits,
		allowance: c.Allowance, fs: c.FS, dir: c.Dir, storeDir: c.StoreDir, maxShardBytes: c.MaxShardBytes, tellOutgrown: c.Outgrown,
	}
}

// Pages says how many pages a node's shards have, and the size of the largest if that is large.
type Pages struct {
	Count        int
	LargestBytes int64
}

// Review weighs the shards, and sets the Lack of each.
func (r *Room) Review() Pages {
	need := r.weigh()
	r.reviewFit(need)
	r.reviewLacks()
	return Pages{need.Pages, need.LargestPageBytes}
}
