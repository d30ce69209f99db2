// Package shards is a node's table of its shards, and the agenda of its loop's next pass.
//
// A [Shard] has only what most of the node's parts read. A part keeps anything else that it knows of
// a shard in a [NewLocal], which no other part can reach. All of this belongs to the node's loop.
package shards

import (
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/local"
)

// A Shard is a replica, with the few facts about it that the node's parts share. Each fact has one writer.
type Shard struct {
	*recovery.Copy
	// Prover is set by the node when the replica gets its first base.
	Prover *commitment.Prover
	// Quorum says that another member can attest. Package peers sets it.
	Quorum bool
	// Asleep says that nothing had lately happened to it at the last pulse. Package peers sets it.
	Asleep bool
	// Lack is why the shard takes no puts for want of room, if so. Package space sets it.
	Lack wire.Reason
	// Cold says that a backup's pages did not fit in memory at its last batch. Package pipeline sets it.
	Cold bool

	self    wire.Peer
	touched bool // it is on the agenda
	locals  local.Values
}

// NewLocal returns a function that finds a part's own state in a shard. It is for the initializer of a package's variable.
func NewLocal[T any]() func(*Shard) *T {
	key := local.NewKey[T]()
	return func(s *Shard) *T { return key.In(&s.locals) }
}

// Preferred reports whether this node is the member that should lead s, which must be listed.
func (s *Shard) Preferred() bool { return s.State().Members[0] == s.self }

// NewestVersion returns the last that s has computed, sealed or not, or nil.
func (s *Shard) NewestVersion() *store.Version {
	if s.Base() == nil {
		return nil
	}
	for _, batch := range slices.Backward(s.After(0)) {
		if batch.Version != nil {
			return batch.Version
		}
	}
	return s.Base().Version
}

// LifeSpent returns for how long the oldest batch of s has waited for a seal, as a
// share of the time in which it can get one (R17).
func (s *Shard) LifeSpent(settings *wire.Settings) float64 {
	epochs, elapsed := s.Waited()
	return min(float64(epochs), float64(elapsed)/float64(settings.EpochInterval)) / float64(settings.JudgedLag())
}
