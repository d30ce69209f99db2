package sealer

import (
	"maps"
	"math"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file keeps shards from the primaries that have failed an appeal (R21, R22).

const (
	// censorBan is how long a primary that has ignored a write is handed no shard back.
	censorBan = time.Hour
	// missBan is how long one stays away from a shard whose offers it has missed. It may only have been slow.
	missBan = 10 * time.Minute

	allShards = math.MaxUint32
)

// A ban keeps a node from leading a shard, or allShards, where another member can.
type ban struct {
	node  wire.Peer
	shard uint32
}

// impose also tells the planner, which would otherwise make up for each shard that the node loses with another.
func (s *Sealer) impose(b ban, d time.Duration) {
	now := s.env.Now()
	maps.DeleteFunc(s.bannedUntil, func(_ ban, until time.Duration) bool { return until <= now })
	s.bannedUntil[b] = now + d
	s.health.Shun(b.node, d)
}

func (s *Sealer) banned(p wire.Peer, shard uint32) bool {
	until, ok := s.bannedUntil[ban{p, shard}]
	return ok && s.env.Now() < until
}

func (s *Sealer) hearMisses(from *ledger.Node, misses []wire.Miss) {
	for _, m := range misses {
		// A backup holds a part for twice the lag, in which the next primary is to offer it.
		if !s.offers.HearMiss(&s.ledger.State, from.ID, m, int(s.Settings.JudgedLag()*3/4)) {
			continue
		}
		if primary := s.ledger.Shard(m.Shard).Primary; !s.banned(primary, m.Shard) {
			s.env.Log().Warn("a primary keeps failing to offer a transaction, and loses the shard", "primary", primary, "shard", m.Shard)
			s.impose(ban{primary, m.Shard}, missBan)
		}
	}
}
