package aids

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file decides which of a shard's two backups computes its batches first.

// A backup leaves it to the other to attest first if it is busier by over yieldPercent.
// That one takes it on from takeOnPercent, so that both never stand by.
const yieldPercent, takeOnPercent = 25, 15

// StandsBy reports whether another backup is the one to attest first. Among two that
// are about as busy it is the next by name after the primary, round and round. So each is picked
// as often, and only half of a node's peers send it batches that a seal waits for.
func (x *Exchange) StandsBy(s *shards.Shard) bool {
	state := s.State()
	if state.Primary == x.session.Self() || x.host.KeepsTerms(s) {
		return false
	}
	var first, other wire.Peer
	for _, id := range state.Members {
		if id != state.Primary && (first == 0 || id-state.Primary < first-state.Primary) {
			first = id
		}
		if id != state.Primary && id != x.session.Self() {
			other = id
		}
	}
	if !x.peers.Able(other, s.Shard()) {
		return false
	}
	pulse := &x.peers.Get(other).Pulse
	if slow := x.host.SlowDisk(); slow != pulse.SlowDisk {
		return slow
	}
	if behind := x.host.Behind(); s.Member() && behind != pulse.Behind {
		return behind
	}
	if unchecked := s.Unchecked(); s.Member() && unchecked != peers.Lists(pulse.Unchecked, s.Shard()) {
		return unchecked // It has its checks to do.
	}
	busier := int(x.host.BusyPercent()) - int(pulse.BusyPercent)
	return !s.Member() || busier > yieldPercent || first == other && busier > -takeOnPercent
}
