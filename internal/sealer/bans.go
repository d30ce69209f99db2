package sealer

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file keeps shards from the primaries that have failed an appeal (R21, R22).

const (
	// censorBan is how long a primary that has sealed later work without an appeal is handed no shard.
	censorBan = time.Hour
	// shardBan is how long one stays away from a shard whose publishers it has failed. It may only have been slow.
	shardBan = 10 * time.Minute
)

// ban goes through the log, so that the next leader knows of it.
func (s *Sealer) ban(p wire.Peer, shard uint32, d time.Duration) {
	b := ledger.Ban{Node: p, Shard: shard, UntilEpoch: s.ledger.Epoch + uint64(d/s.interval()) + 1}
	s.pending.Bans = append(s.pending.Bans, b)
}

func (s *Sealer) banned(p wire.Peer, shard uint32) bool {
	return s.ledger.Bans.Cover(p, shard, s.ledger.Epoch)
}

// hearMisses bans a primary from a shard whose offers it keeps missing, if the rule would replace it. A hand-back then does that.
func (s *Sealer) hearMisses(from *ledger.Node, misses []wire.Miss) {
	for _, m := range misses {
		// A backup holds a part for twice the lag, in which the next primary is to offer it.
		if !s.offers.HearMiss(&s.ledger.State, from.ID, m, int(s.Settings.JudgedLag()*3/4)) {
			continue
		}
		shard := s.ledger.Shard(m.Shard)
		if s.banned(shard.Primary, m.Shard) {
			continue
		}
		c := s.caseOf(shard)
		for _, p := range shard.Members {
			if p != shard.Primary && s.mayTakeOver(shard, p) {
				c.Able = append(c.Able, s.memberOf(shard, p))
			}
		}
		if !c.Gone && s.succession.Decide(c, s.env.Now()) != 0 {
			s.env.Log().Warn("a primary keeps failing to offer a transaction, and loses the shard", "primary", shard.Primary, "shard", m.Shard)
			s.ban(shard.Primary, m.Shard, shardBan)
		}
	}
}
