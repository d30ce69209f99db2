package space

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file sets disk aside for splits. One copies the upper half once it is sealed, so it waits until every holder has
// set that room aside. It also tells a peer that lacks room how large their shards are by now.

// TellPeers completes the pulses that are about to go.
func (r *Room) TellPeers() {
	tell := func(s *shards.Shard, add func(p *peers.Peer)) {
		for _, id := range s.State().Followers() {
			if p := r.peers.Get(id); p != nil {
				add(p)
			}
		}
	}
	var closed, reserved []*shards.Shard
	lacking := slices.ContainsFunc(r.peers.All(), func(p *peers.Peer) bool { return p.Pulse.Lack != wire.NoReason })
	for _, s := range r.shards.All() {
		if sizeOf(s).splitRoomBytes = 0; !s.Listed() || !s.Ready() {
			continue
		}
		if s.Splits() != nil {
			closed = append(closed, s)
		} else if s.State().SplitTo != 0 {
			reserved = append(reserved, s)
		}
		if lacking && s.Member() && s.Holds() {
			tell(s, func(p *peers.Peer) {
				switch p.Pulse.Lack {
				case wire.DiskFull:
					p.Draft.Holds = append(p.Draft.Holds, wire.ShardBytes{Shard: s.Shard(), Bytes: s.Base().Version.StoredBytes()})
				case wire.MemoryFull:
					p.Draft.Weights = append(p.Draft.Weights, wire.ShardBytes{Shard: s.Shard(), Bytes: sizeOf(s).weight.bytes})
				}
			})
		}
	}
	// Only the primary knows where a shard will split, so each in turn is offered all that is left.
	leftBytes := r.disk.spareBytes - fullBytes - r.commits.HalfBytes()
	for _, s := range append(closed, reserved...) {
		sizeOf(s).splitRoomBytes = max(leftBytes, 0)
		leftBytes -= s.Base().Version.StoredBytes()
		tell(s, func(p *peers.Peer) {
			p.Draft.SplitRoom = append(p.Draft.SplitRoom, wire.ShardBytes{Shard: s.Shard(), Bytes: sizeOf(s).splitRoomBytes})
		})
	}
}

// HasRoomToSplit reports whether each member and learner that would take the split of s has room for its upper half.
func (r *Room) HasRoomToSplit(s *shards.Shard, halfBytes int64) bool {
	state := s.State()
	return sizeOf(s).splitRoomBytes >= halfBytes && !slices.ContainsFunc(slices.Concat(state.Members, state.Learners), func(id wire.Peer) bool {
		if !r.peers.Able(id, s.Shard()) || r.peers.Get(id).Pulse.Stuck {
			return false
		}
		roomBytes, _ := peers.BytesOf(r.peers.Get(id).Pulse.SplitRoom, s.Shard())
		return roomBytes < halfBytes
	})
}
