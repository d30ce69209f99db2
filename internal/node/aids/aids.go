// Package aids lets a shard's backups share its work. One attests first, and the other stands by. One whose pages do
// not fit in memory is sent multiproofs of them, and one that stands by is sent state diffs of what each batch changes (R19, R20).
//
// An [Exchange] is both sides of that. It belongs to the node's loop.
package aids

import (
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A Host is what an Exchange asks of the rest of its node.
type Host interface {
	// KeepsTerms reports whether s is computed with its opening terms, for which aids are of no use.
	KeepsTerms(s *shards.Shard) bool
	// SlowDisk, Behind and BusyPercent return what the node says of itself in its pulses.
	SlowDisk() bool
	Behind() bool
	BusyPercent() uint8
	// SealedAt returns the time of the last seal, or when one was due.
	SealedAt() time.Duration
}

// Counts are of other primaries' batches, since the start. So many were applied
// with a multiproof, from state diffs, and without the aids that were promised.
type Counts struct{ WithMultiproof, FromDiff, Failed uint64 }

// An Exchange gives aids to a node's backups, and takes those of its primaries.
type Exchange struct {
	env       machine.Env
	session   *session.Session
	shards    *shards.Table
	peers     *peers.Set
	store     *store.Store
	allowance *pace.Allowance
	host      Host

	keptBytes int64 // of the aids in the inboxes, counted afresh at each review
	counts    Counts
}

// A link is what an Exchange knows of one peer.
type link struct {
	out            outgoing
	multiproofRest Rest // the link has had no room for multiproofs
}

var (
	aidedOf    = shards.NewLocal[aided]()
	promisesOf = shards.NewLocal[promises]()
	linkTo     = peers.NewLocal[link]()
)

// NewExchange returns an Exchange whose aids take at most half of what the allowance has for batches.
func NewExchange(
	env machine.Env, session *session.Session, table *shards.Table, peers *peers.Set, store *store.Store, allowance *pace.Allowance, host Host,
) *Exchange {
	return &Exchange{env: env, session: session, shards: table, peers: peers, store: store, allowance: allowance, host: host}
}

// Counts returns the totals so far.
func (x *Exchange) Counts() Counts { return x.counts }
