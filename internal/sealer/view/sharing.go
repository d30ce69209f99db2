package view

import (
	"slices"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file divides the openings of a large registry among the sealers. A home needs those of half of the shards, and
// they are most of the time from a seal to its notices (journal/seal-to-notice.md).
//
// Each sealer opens its own stretches of shard numbers first, and sends those to the others. It then opens what it needs of
// the stretches that have not come. So it waits for nobody, and a sealer that is slow, far or gone costs only its share.

// minSharedShards is the fewest whose openings are worth the messages.
const minSharedShards = 1024

// A sharing is the part of a Builder that jobs use too.
type sharing struct {
	self wire.Peer
	send func(*wire.Openings) // on the loop; nil if nothing is shared
	// heard has the last message for each stretch.
	heard []atomic.Pointer[wire.Openings]
}

// Share has b take the part of one sealer. It calls send with messages for all the others, which they give to Hear.
func (b *Builder) Share(self wire.Peer, send func(*wire.Openings)) {
	b.sharing = sharing{self, send, make([]atomic.Pointer[wire.Openings], b.params.Shards()/openStretch+1)}
}

// Hear takes another sealer's openings, which may be of any epoch.
func (b *Builder) Hear(m *wire.Openings) {
	if uint64(m.Stretch) < uint64(len(b.sharing.heard)) {
		b.sharing.heard[m.Stretch].Store(m)
	}
}

// open is v.Open for the view of a state.
func (s *sharing) open(env machine.Env, v *View, state *ledger.State, wanted []uint32) []commitment.Opening {
	seat := slices.IndexFunc(state.Sealers, func(p wire.PeerInfo) bool { return p.ID == s.self })
	if s.send == nil || seat < 0 || len(state.Sealers) == 1 || len(state.Shards)-len(state.Spare) < minSharedShards || v.openings != nil {
		return v.Open(env, wanted)
	}
	var used []uint32
	for _, shard := range state.Shards {
		if shard != nil {
			used = append(used, shard.Shard)
		}
	}
	all, needed := v.stretches(used), v.stretches(wanted)
	var own, others []int
	for stretch := range all {
		if stretch%len(state.Sealers) == seat && all[stretch] != nil {
			own = append(own, stretch)
		} else if needed[stretch] != nil {
			others = append(others, stretch)
		}
	}
	openings := make([]commitment.Opening, len(v.Shards))
	take := func(stretch int) bool {
		m := s.heard[stretch].Load()
		if m == nil || m.Root != wire.Hash(state.Root) { // A root fixes the shards' sums, and those give the openings.
			return false
		}
		return put(openings, all[stretch], v.Top.Unflatten(all[stretch], m.Points))
	}
	slices.Reverse(others) // Their owners come to the last ones last.
	env.Parallel(len(own)+len(others), func(i int) {
		if i < len(own) {
			shards := all[own[i]]
			some := v.Top.Open(shards)
			put(openings, shards, some)
			m := &wire.Openings{Root: wire.Hash(state.Root), Stretch: uint32(own[i]), Points: v.Top.Flatten(shards, some)}
			env.Post(func() { s.send(m) })
			return
		}
		if stretch := others[i-len(own)]; !take(stretch) {
			put(openings, needed[stretch], v.Top.Open(needed[stretch]))
		}
	})
	return openings
}

// put files the openings of some shards by their numbers, and reports whether there were any.
func put(byNumber []commitment.Opening, shards []uint32, openings []commitment.Opening) bool {
	for i, opening := range openings {
		byNumber[shards[i]] = opening
	}
	return len(openings) > 0
}
