package lookups

import (
	"bytes"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file answers questions about the shard map.

// maxMaps bounds the cached replies to MapRequests.
const maxMaps = 64

// maxNamed bounds the keys and peers of a partial request.
const maxNamed = 16

// answerMap scans the whole map, but once for all who ask the same.
func (s *Service) answerMap(state *ledger.State, since uint64) wire.Message {
	if since >= state.MapVersion {
		return &wire.Map{Version: state.MapVersion}
	}
	s.mapsMu.Lock()
	defer s.mapsMu.Unlock()
	if s.mapsOf != state.MapVersion || len(s.maps) >= maxMaps {
		s.mapsOf, s.maps = state.MapVersion, map[uint64]wire.Message{}
	}
	if m := s.maps[since]; m != nil {
		return m
	}
	m := &wire.Map{Version: state.MapVersion}
	for _, shard := range state.Shards {
		if shard.InRoot() && shard.MapVersion > since {
			m.Routes = append(m.Routes, shard.Route())
		}
	}
	for _, n := range state.Nodes {
		if n != nil && n.MapVersion > since {
			m.Peers = append(m.Peers, n.PeerInfo)
		}
	}
	if state.SealersVersion > since {
		m.Peers = append(m.Peers, state.Sealers...)
	}
	if s.maps[since] = m; since == 0 {
		s.maps[since] = m.Pack()
	}
	return s.maps[since]
}

// answerPartOfMap answers a partial request, in a time that does not grow with the map.
func answerPartOfMap(p *Present, r *wire.MapRequest) (wire.Message, error) {
	if len(r.Keys)+len(r.Peers) > maxNamed {
		return nil, wire.Failf(wire.Invalid, "a request for the map names at most %d keys and peers", maxNamed)
	}
	m, peers := &wire.Map{Version: p.State.MapVersion}, slices.Clone(r.Peers)
	for _, key := range r.Keys {
		shard := ownerOf(p, key)
		m.Routes, peers = append(m.Routes, shard.Route()), slices.Concat(peers, shard.Members, shard.Caches)
	}
	slices.Sort(peers)
	for _, id := range slices.Compact(peers) {
		if info, ok := p.State.Peer(id); ok {
			m.Peers = append(m.Peers, info)
		}
	}
	return m, nil
}

// ownerOf returns the shard that has key now.
func ownerOf(p *Present, key []byte) *ledger.Shard {
	owns := func(s *ledger.Shard) bool { return s.InRoot() && s.Covers(key) }
	shown := p.Shown.ByKey()
	i := sort.Search(len(shown), func(i int) bool { return bytes.Compare(shown[i].Lo, key) > 0 }) - 1
	if shard := p.State.Shard(shown[i].Shard); owns(shard) {
		return shard
	}
	// It has split or merged in an epoch that is not shown yet.
	return p.State.Shards[slices.IndexFunc(p.State.Shards, owns)]
}
