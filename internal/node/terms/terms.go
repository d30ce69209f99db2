// Package terms keeps the opening terms of a node's shards ready for readers. It says which replicas keep
// terms of their own, passes a primary's to its backups, and makes and checks them while the cores are idle.
//
// A [Supply] belongs to the node's loop. Only time depends on it: the read path checks whatever it serves (R15).
package terms

import (
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A Host says how busy the node is.
type Host interface {
	// BatchesWait reports whether any shard waits for a core.
	BatchesWait() bool
	// Phase returns how far the epoch has come.
	Phase() pace.Phase
	// Overrun reports whether the readers of a hot shard keep the node from its work, and Paced whether they are being slowed.
	Overrun() bool
	Paced() bool
}

// A Supply is a node's work on terms outside its batches.
type Supply struct {
	env    machine.Env
	shards *shards.Table
	peers  *peers.Set
	host   Host

	warming bool
	leaves  leafWork
}

// NewSupply returns a Supply that has no work under way.
func NewSupply(env machine.Env, table *shards.Table, peers *peers.Set, host Host) *Supply {
	return &Supply{env: env, shards: table, peers: peers, host: host}
}

// Keeps reports whether s is computed with its opening terms. Other
// members are sent them, but the preferred one is about to be handed the shard, unless that waits for its check.
func (u *Supply) Keeps(s *shards.Shard) bool {
	return s.Leads() || s.Listed() && s.Preferred() && (s.Serves() || u.peers.Provers(s) == 0 || s.State().Primary == s.State().Members[0]) || u.readSteadily(s)
}

// readSteadily reports whether a backup serves so many of a shard's reads, as it does of a hot one or in another site than
// its primary, that terms of its own cost less. A backup without room for the shard's pages would lose its multiproofs.
func (u *Supply) readSteadily(s *shards.Shard) bool {
	if s.Cold || s.Prover == nil || !s.Prover.WorthPreparing() {
		return false
	}
	// Under a flood, the work must stay with the readers, who can be held back. In a batch it would delay the seal.
	return !u.host.Overrun() || !u.host.Paced() && s.Prover.Ready(true)
}
