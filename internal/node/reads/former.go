package reads

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file finds the nodes that held a key at an earlier epoch, for a refusal to name.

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

// likelyHolders is holdersThen without a sealer. Only a present holder of key knows its lineage,
// and the refusal of any other node leads to those.
func (s *Service) likelyHolders(v *view, epoch uint64, key []byte) []wire.Peer {
	h := v.holding(key)
	if h == nil {
		return nil
	}
	if peers := v.lineage.Holders(h.shard, key, epoch); peers != nil || epoch >= v.windowStart {
		return peers
	}
	return s.undatedParents(key)
}

// undatedParents guesses who keeps a pin from before a split whose epoch the sealers do not know, which an earlier
// format recorded only where shards could merge. The pin is with today's members of the shard that had key.
// That one has a lower number than all from there to key, unless a cancelled split gave one back.
func (s *Service) undatedParents(key []byte) []wire.Peer {
	var likely, unlikely []wire.Peer
	lowest := uint32(math.MaxUint32)
	for _, r := range slices.Backward(cmp.Or(s.anyMap(), new(shardMap)).routes) {
		switch {
		case bytes.Compare(r.value.Lo, key) > 0:
		case r.value.Shard < lowest && len(likely) < maxSuggestions:
			lowest, likely = r.value.Shard, append(likely, r.value.Members...)
		case len(unlikely) < maxSuggestions:
			unlikely = append(unlikely, r.value.Members...)
		}
	}
	return append(likely, unlikely...)
}
