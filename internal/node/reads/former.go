package reads

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file finds the nodes that held a key at an earlier epoch, for a refusal to name.

// elsewhereAt is elsewhere for a key that this node lacks at an epoch. While sealing has stopped, it says what to search for.
func (s *Service) elsewhereAt(epoch uint64, key []byte, former []wire.Peer, code httpwire.Code, format string, args ...any) error {
	refusal := s.elsewhere(key, former, code, format, args...)
	if v, m := s.view.Load(), s.directory.atHand(); epoch < v.epoch && s.overdue(v) && m != nil {
		refusal.Sought = &httpwire.Sought{Epoch: epoch, Key: bytes.Clone(key), Shard: m.route(key).Shard}
	}
	return refusal
}

// EveryHolder returns all the other nodes that may have key at an epoch, the likeliest first. It asks no sealer.
func (s *Service) EveryHolder(epoch uint64, key []byte) (nodes []httpwire.Node) {
	v, m := s.view.Load(), cmp.Or(s.directory.atHand(), new(shardMap))
	peers := slices.Concat(m.route(key).Members, s.likelyHolders(v, epoch, key))
	for _, r := range slices.Backward(m.routes) {
		if bytes.Compare(r.value.Lo, key) <= 0 {
			peers = append(peers, r.value.Members...)
		}
	}
	listed := map[wire.Peer]bool{s.cfg.Self: true}
	for _, p := range slices.Concat(peers, slices.Sorted(maps.Keys(m.peers))) {
		info, ok := v.peers[p]
		if !ok {
			info = m.peers[p].value
		}
		if !listed[p] && !p.IsSealer() && !p.IsArchive() && info.URL != "" {
			listed[p], nodes = true, append(nodes, httpwire.NodeOf(info))
		}
	}
	return nodes
}

// formerHolders returns who may have key as of c's epoch, besides those who hold it now.
func (s *Service) formerHolders(c *cut, key []byte) []wire.Peer {
	return s.withPinHolders(c, s.holdersThen(c, key))
}

// withPinHolders puts today's members of c's shard before its former holders, if its epoch is
// pinned. They keep all of the cut, also the keys that have split off since.
func (s *Service) withPinHolders(c *cut, former []wire.Peer) []wire.Peer {
	if !slices.Contains(s.view.Load().pins, c.epoch) {
		return former
	}
	route, _ := s.route(c.lo)
	if route.Shard != c.shard && len(route.Members) > 0 {
		// It has been absorbed, and may have moved since c was made.
		if fetched, err := s.fetchCut(s.view.Load(), c.epoch, c.lo); err == nil {
			return fetched.former
		}
		return former
	}
	return slices.Concat(route.Members, slices.DeleteFunc(slices.Clone(former), func(p wire.Peer) bool { return slices.Contains(route.Members, p) }))
}

// holdersThen returns who held key at c's epoch. The shard's record of today may
// name none of them, since the upper half of a split inherits no leaving holders.
func (s *Service) holdersThen(c *cut, key []byte) []wire.Peer {
	v, name := s.view.Load(), cutName{c.epoch, c.shard}
	if c.former != nil || c.epoch == v.epoch {
		return c.former
	}
	if known, ok := s.oldCuts.get(name); ok && known.former != nil && known.covers(key) {
		return known.former
	}
	fetched, err := s.fetchCut(v, c.epoch, key)
	if err != nil {
		return s.likelyHolders(v, c.epoch, key)
	}
	s.oldCuts.put(name, fetched, cutBytes)
	return fetched.former
}

// likelyHolders is holdersThen without a sealer, the likeliest first.
//
// Keys split off to the right, and both halves start with the same holders. Those are told
// of the lower half, and of who has left it, for as long as the window has an epoch of before the split.
// So if each node names those who have left its shards at and below key, the referrals lead to a holder.
func (s *Service) likelyHolders(v *view, epoch uint64, key []byte) (peers []wire.Peer) {
	add := func(more []wire.Peer) {
		for _, p := range more {
			if len(peers) < maxSuggestions && p != s.cfg.Self && !slices.Contains(peers, p) {
				peers = append(peers, p)
			}
		}
	}
	// No map has the holders of a shard that was absorbed.
	if absorbed := v.absorbedBelow(epoch, key); absorbed != nil {
		add(slices.Concat(absorbed.Members, absorbed.Leaving))
	}
	for _, r := range slices.Backward(cmp.Or(s.directory.atHand(), new(shardMap)).ended) {
		if page.Within(key, r.Lo, r.Hi) {
			add(r.Members)
		}
	}
	// A pinned epoch outlasts those who left, and is with today's members of the shard that had key.
	// That one has a lower number than all from there to key, unless a cancelled split gave one back.
	var unlikely []wire.Peer
	if m := s.directory.atHand(); m != nil && epoch < v.windowStart {
		lowest := uint32(math.MaxUint32)
		for _, r := range slices.Backward(m.routes) {
			switch {
			case bytes.Compare(r.value.Lo, key) > 0:
			case r.value.Shard < lowest:
				lowest = r.value.Shard
				add(r.value.Members)
			case len(unlikely) < maxSuggestions:
				unlikely = append(unlikely, r.value.Members...)
			}
		}
	}
	for i, held := range slices.Backward(v.latest().layout) {
		if bytes.Compare(held.lo, key) <= 0 {
			add(v.holdings[i].holders.Load().leaving)
		}
	}
	add(unlikely)
	return peers
}
