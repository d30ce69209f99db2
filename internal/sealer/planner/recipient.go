package planner

import (
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file chooses the node that a replica moves to.

const (
	// maxSearches bounds the replicas for which one round looks for a node.
	maxSearches = 512
	// A search counts once more for every hostsPerSearch that it passes over.
	hostsPerSearch = 256
	// A search compares the members' peers with the lightest strangers that fit.
	strangers = 4
	// usualPeers is how many nodes one should share shards with. Each costs it a
	// connection and pulses, and is one more with which it must not fail.
	usualPeers = 24
	// maxPeers is exceeded only to save a replica from a node that has to go.
	maxPeers = usualPeers + 2
	// When those limits have kept very uneven nodes from any move for stuckEpochs,
	// both are raised by slackStep until the nodes are even, but at most doubled.
	stuckEpochs, slackStep = 15, 4
	// peerCost is the share of the mean weight that a new pair of peers must gain.
	peerCost = 0.05
	// crowdCost is the same for a pair that takes a node past usualPeers.
	crowdCost = 1
	// slowCost is the same for each mean node's primaries that a slow node has had to give up.
	slowCost = 0.5
	// tightCost is the same for a node that is lagging or too small for a pin, and outweighs all else.
	// doubtCost, for one that was just long away, comes next.
	tightCost, doubtCost = 1e6, 1e4
	// formerGain favours a former holder as a learner that may be dismissed again. It copies only what has changed.
	formerGain = 1e3
)

// fitsDomain reports whether R12 lets to take from's seat, whichever of the shard's
// other moves end first.
func (r *round) fitsDomain(s *shard, from, to *host) bool {
	near := func(p wire.Peer) bool { return to.Domain != "" && r.host(p).Domain == to.Domain }
	return !slices.ContainsFunc(s.Members, func(p wire.Peer) bool {
		return p == to.ID || s.seat(p) == to.ID || p != from.ID && (near(p) || near(s.seat(p)))
	})
}

// fitsSite reports whether to's site has room for from's seat, whichever of the shard's
// other moves end first.
func (r *round) fitsSite(s *shard, from, to *host) bool {
	others := 0
	for _, p := range s.Members {
		if p != from.ID && (r.host(p).Site == to.Site || r.host(s.seat(p)).Site == to.Site) {
			others++
		}
	}
	return others < r.perSite
}

// keepsSites reports whether to may take from's seat without making one site's loss cost more.
func (r *round) keepsSites(s *shard, from, to *host) bool {
	return to.Site == from.Site || r.fitsSite(s, from, to)
}

// allowsSite is keepsSites for a seat that may be empty. A copy in the wrong site is better than none.
func (r *round) allowsSite(s *shard, from, to *host) bool {
	return from.lost() || s.misses(from) || r.keepsSites(s, from, to)
}

// partners yields the hosts that have or will have the seats beside from's. Any
// of their moves may end first, or be called off.
func (r *round) partners(s *shard, from *host) iter.Seq[*host] {
	return func(yield func(*host) bool) {
		for _, p := range s.Members {
			if p != from.ID && (!yield(r.host(p)) || s.seat(p) != p && !yield(r.host(s.seat(p)))) {
				return
			}
		}
	}
}

// peersOf returns the nodes that h is or will soon be a member of a shard with.
// A learner has no peers until it is known whom it replaces.
func (r *round) peersOf(h *host) map[wire.Peer]bool {
	if h.peers != nil {
		return h.peers
	}
	h.peers = map[wire.Peer]bool{}
	for _, number := range h.Holds {
		s := &r.numbered[number]
		i := slices.IndexFunc(s.Members, func(p wire.Peer) bool { return p == h.ID || s.seat(p) == h.ID })
		if i < 0 {
			continue
		}
		for partner := range r.partners(s, r.host(s.Members[i])) {
			if !partner.unwanted() {
				h.peers[partner.ID] = true
			}
		}
	}
	return h.peers
}

// befriend counts the pairs of peers that a move makes.
func (r *round) befriend(s *shard, from, to *host) {
	for h := range r.partners(s, from) {
		r.peersOf(h)[to.ID], r.peersOf(to)[h.ID] = true, true
	}
}

// newPeers returns how many pairs of peers a move makes, and how many of them
// take a node past usualPeers. A heavy node is let past, as it is about to shed
// shards, and their peers with them.
func (r *round) newPeers(s *shard, from, to *host) (pairs, crowding int) {
	for h := range r.partners(s, from) {
		if h.unwanted() || r.peersOf(h)[to.ID] {
			continue
		}
		if pairs++; len(r.peersOf(to))+pairs > usualPeers+r.peerSlack || len(h.peers) >= usualPeers+r.peerSlack && h.weight <= r.meanWeight*(1+tolerance) {
			crowding++
		}
	}
	return pairs, crowding
}

// withinMaxPeers reports whether a move takes no node past maxPeers.
func (r *round) withinMaxPeers(s *shard, from, to *host) bool {
	pairs, _ := r.newPeers(s, from, to)
	for h := range r.partners(s, from) {
		if peers := r.peersOf(h); pairs > 0 && !peers[to.ID] && len(peers) >= maxPeers+r.peerSlack {
			return false
		}
	}
	return pairs == 0 || len(r.peersOf(to))+pairs <= maxPeers+r.peerSlack
}

// reviewPeerSlack follows the evening out. Nodes that are all at their limit could
// otherwise never give a shard to a new one, since that is a new peer for two of them.
func (r *round) reviewPeerSlack() {
	switch {
	case len(r.lightest) == 0 || r.lightest[0].weight > r.meanWeight/2 && r.lightest[len(r.lightest)-1].weight < 2*r.meanWeight:
		r.peerSlack, r.stuckFor = 0, 0
	case !r.peerBound || slices.ContainsFunc(r.shards, func(s *shard) bool { return len(s.successors) > 0 }):
		r.stuckFor = 0
	default:
		if r.stuckFor++; r.stuckFor >= stuckEpochs {
			r.peerSlack, r.stuckFor = min(r.peerSlack+slackStep, maxPeers), 0
		}
	}
}

// recipient returns the best usable host to take from's seat, among those that
// R12 and accept allow, or nil.
func (r *round) recipient(s *shard, from *host, accept func(*host) bool) (best *host) {
	r.searchesLeft--
	var bestCost float64
	consider := func(to *host) bool {
		if _, shunned := s.shunned[to.ID]; shunned || !to.usable || !r.fitsDomain(s, from, to) || !accept(to) {
			return false
		}
		// A node that ran short would refuse puts, and then stop following its other shards.
		if !r.affords(to, s) {
			r.roomBound = true
			return false
		}
		// One that cannot hold the shard's pin, or is lagging, is taken only to save a replica, and only if there is no other.
		tight := s.outgrows(to) || r.paces[to.ID.Number()].lagging
		if tight && !from.unwanted() && !s.lastCopy {
			return false
		}
		// So is one of the shard's caches, since the others' keys would move.
		if tight = tight || slices.Contains(s.Caches, to.ID); tight && !from.unwanted() && !s.lastCopy && !s.misses(from) {
			return false
		}
		// So is one that may be about to go again.
		if r.longAway(to) && !from.unwanted() && !s.misses(from) {
			return false
		}
		pairs, crowding := r.newPeers(s, from, to)
		cost := to.forecast() + r.meanForecast*(peerCost*float64(pairs)+crowdCost*float64(crowding)+slowCost*r.paces[to.ID.Number()].handicap)
		if s.misses(from) && slices.Contains(s.Leaving, to.ID) {
			cost -= formerGain * r.meanForecast
		}
		if tight {
			cost += tightCost * r.meanForecast
		} else if r.longAway(to) {
			cost += doubtCost * r.meanForecast
		}
		// Ties go by number, so the order of a map decides nothing.
		if best == nil || cost < bestCost || cost == bestCost && to.ID < best.ID {
			best, bestCost = to, cost
		}
		return !tight && !r.longAway(to)
	}
	found := 0
	for i := 0; i < len(r.lightest) && found < strangers; i++ {
		if consider(r.lightest[i]) {
			found++
		}
		if i%hostsPerSearch == hostsPerSearch-1 {
			r.searchesLeft--
		}
	}
	for _, p := range s.Leaving {
		if s.misses(from) {
			consider(r.host(p))
		}
	}
	for h := range r.partners(s, from) {
		for peer := range r.peersOf(h) {
			consider(r.host(peer))
		}
	}
	return best
}
