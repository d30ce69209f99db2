package failover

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
func (a *Arbiter) ban(w *Work, p wire.Peer, shard uint32, d time.Duration) {
	b := ledger.Ban{Node: p, Shard: shard, UntilEpoch: a.state.Epoch + uint64(d/a.interval) + 1}
	w.Bans = append(w.Bans, b)
}

func (a *Arbiter) banned(p wire.Peer, shard uint32) bool {
	return a.state.Bans.Cover(p, shard, a.state.Epoch)
}

// hearMissed bans a primary from a shard whose offers it keeps missing, if the rule would replace it. A hand-back then does that.
func (a *Arbiter) hearMissed(w *Work, shard *ledger.Shard, now time.Duration) {
	if a.banned(shard.Primary, shard.Shard) {
		return
	}
	c := a.caseOf(shard)
	for _, p := range shard.Members {
		if p != shard.Primary && a.mayTakeOver(shard, p) {
			c.Able = append(c.Able, a.memberOf(shard, p))
		}
	}
	if !c.Gone && a.rule.Decide(c, now) != 0 {
		a.log.Warn("a primary keeps failing to offer a transaction, and loses the shard", "primary", shard.Primary, "shard", shard.Shard)
		a.ban(w, shard.Primary, shard.Shard, shardBan)
	}
}
