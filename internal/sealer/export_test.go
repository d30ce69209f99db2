package sealer

import (
	"runtime"
	"time"
	"weak"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/failover"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// ForgetEpoch drops an epoch from the cache, as a larger registry's would, and reports whether it was there.
func (s *Sealer) ForgetEpoch(number uint64) bool { return s.lookups.Evict(number) }

// WatchEpoch returns a function that reports whether anything still holds an epoch that is now in the cache.
func (s *Sealer) WatchEpoch(number uint64) (held func() bool) {
	view := weak.Make(s.lookups.Cached(number))
	return func() bool {
		runtime.GC()
		return view.Value() != nil
	}
}

// Ban keeps a node from a shard for ten minutes, as if it had failed an appeal.
func (s *Sealer) Ban(p wire.Peer, shard uint32) {
	s.proposer.Queue(failover.Work{Bans: []ledger.Ban{{Node: p, Shard: shard, UntilEpoch: s.ledger.Epoch + uint64(10*time.Minute/s.interval()) + 1}}})
}
