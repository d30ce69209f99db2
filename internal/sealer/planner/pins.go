package planner

import (
	"maps"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file moves a replica off a member whose memory cannot hold a pin of the shard. Only a member
// finds that out, so the seat may pass to each other node once, and rests if none is large enough.

// relievePins notes the members that are too small, and begins their moves.
func (r *round) relievePins() {
	for s := range inTurn(r, r.shards) {
		// A restart may bring more memory, and a pin that was in the way is no later than the report.
		maps.DeleteFunc(s.tooSmall, func(b ledger.NodeBoot, epoch uint64) bool {
			return !r.state.IsCurrent(b) || len(r.state.Pins) == 0 || r.state.Pins[0] > epoch
		})
		if len(r.state.Pins) == 0 || !s.healthy {
			continue
		}
		for _, p := range s.Members {
			if !r.health.Stalled(p, s.Shard.Shard) {
				continue
			}
			if s.tooSmall == nil {
				s.tooSmall = map[ledger.NodeBoot]uint64{}
			}
			from := r.host(p)
			if s.tooSmall[from.CurrentBoot()] = r.state.Epoch; r.movable(s) && r.searchesLeft > maxSearches/2 {
				r.move(s, from, r.recipient(s, from, func(to *host) bool { return r.suits(s, from, to, true) }))
			}
		}
	}
}

// outgrows reports whether a pin of s is known to be too large for h.
func (s *shard) outgrows(h *host) bool {
	_, found := s.tooSmall[h.CurrentBoot()]
	return found
}
