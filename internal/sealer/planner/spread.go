package planner

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// This file evens out the nodes. None of its moves is urgent, so it touches only
// shards that are in full health.

const (
	// tolerance is the share of the mean by which two nodes may differ, beyond
	// the weight of the shard that would move.
	tolerance = 0.3
	// maxDonorSearches bounds the searches for one node's replicas in a round.
	maxDonorSearches = 64
	// A site's nodes take up to maxSiteWeight times the mean to be in every shard.
	maxSiteWeight = 2
	// maxPrefers bounds the primaries that change in one epoch. Each new one
	// computes its shard's opening terms from nothing.
	maxPrefers = 32
	// A load is light if it is under one part in lightPart of what makes a shard split.
	lightPart = 16
)

// settled reports whether a shard may be disturbed merely to even things out.
// One with very many writes may not: it splits, or the other shards make way.
// A new half has to show first, over a whole epoch, whether it got the writes.
func (r *round) settled(s *shard) bool {
	return s.healthy && s.reports > 1 && max(s.writes, s.load) < float64(r.policy.SplitWrites) &&
		!s.changing && len(s.Learners) == 0 && s.keepsRange()
}

// spreadSites moves replicas from sites that have too many of a shard's, as when
// a site has joined or come back.
func (r *round) spreadSites() {
	for s := range inTurn(r, r.shards) {
		var from *host
		for _, p := range s.Members {
			if h := r.host(p); !r.fitsSite(s, h, h) && (from == nil || byWeight(h, from) > 0) {
				from = h
			}
		}
		if from != nil && r.settled(s) && r.movable(s) && r.searchesLeft > maxSearches/2 {
			r.move(s, from, r.recipient(s, from, func(to *host) bool {
				return r.fitsSite(s, from, to) && to.weight < maxSiteWeight*r.meanWeight && r.withinMaxPeers(s, from, to)
			}))
		}
	}
}

// spreadReplicas moves replicas from the heaviest nodes to the lightest.
func (r *round) spreadReplicas() {
	donors := slices.Clone(r.lightest)
	for _, from := range slices.Backward(donors) {
		if r.full() || r.searchesLeft <= 0 || from.weight-r.lightest[0].weight <= tolerance*r.meanWeight {
			return
		}
		r.lighten(from)
	}
}

func (r *round) lighten(from *host) {
	// Moving the smallest shards would be all work and no relief.
	least := min(from.weight/float64(from.replicas), r.meanWeight*float64(len(r.lightest))/float64(placement.Replicas*len(r.shards))) / 2
	stop := r.searchesLeft - maxDonorSearches
	for number := range inTurn(r, from.Holds) {
		s := &r.numbered[number]
		if r.searchesLeft <= stop {
			return
		}
		if s.weight < least || !r.lightens(s, from, r.lightest[0]) || !slices.Contains(s.Members, from.ID) || !r.settled(s) || !r.movable(s) {
			continue
		}
		r.move(s, from, r.recipient(s, from, func(to *host) bool {
			// What growth is about to even out needs no copy.
			return r.lightens(s, from, to) && narrows(s.weight+s.coming, from.forecast(), to.forecast(), r.meanForecast) &&
				r.suits(s, from, to, from.weight > r.meanWeight*(1+2*tolerance))
		}))
	}
}

// suits reports whether a move leaves the sites no less even, and makes few enough
// peers. One that is pressing may take nodes past usualPeers.
func (r *round) suits(s *shard, from, to *host, pressing bool) bool {
	if !r.keepsSites(s, from, to) {
		return false
	}
	_, crowding := r.newPeers(s, from, to)
	few := (crowding == 0 || pressing) && r.withinMaxPeers(s, from, to)
	r.peerBound = r.peerBound || !few
	return few
}

// lightens reports whether a move is worth its copy, and takes neither node so
// far across the mean that it would need another.
func (r *round) lightens(s *shard, from, to *host) bool {
	return narrows(s.weight, from.weight, to.weight, r.meanWeight) &&
		from.weight-s.weight/2 >= r.meanWeight*(1-tolerance/2) && to.weight+s.weight/2 <= r.meanWeight*(1+tolerance/2)
}

// narrows leaves a margin, so that no move is ever followed by its reverse.
func narrows(weight, from, to, mean float64) bool { return from-to > weight+tolerance*mean }

// spreadPrimaries has members that lead much hand shards to those that lead little.
func (r *round) spreadPrimaries() {
	for s := range inTurn(r, r.shards) {
		if r.full() || r.prefers >= maxPrefers {
			return
		}
		if !r.mayChangePrimary(s) {
			continue
		}
		to := r.leastLeading(s.Members[1:], func(h *host) bool { return h.usable && s.successors[h.ID] == 0 })
		if to != nil && r.evensLeads(s, to) && !r.ledTogether(s) {
			r.prefer(s, to)
		}
	}
}

// ledTogether reports whether s is one of several shards with the same members and the same primary, in a crowd, and
// that node has so few writes that they cost less together than spread.
func (r *round) ledTogether(s *shard) bool {
	h := r.host(s.Members[0])
	if len(r.lightest) < placement.CrowdNodes || !h.usable || r.paces[h.ID.Number()].handicap > 0 || h.ledLoad*lightPart >= float64(r.policy.SplitWrites) {
		return false
	}
	together := 0
	for _, number := range h.Holds {
		members := r.numbered[number].Members
		if slices.ContainsFunc(members, func(p wire.Peer) bool { return !slices.Contains(s.Members, p) }) {
			continue
		} else if members[0] != h.ID {
			return false
		}
		together++
	}
	return together > 1
}

// mayChangePrimary is settled for a change that copies nothing. It need not wait for a
// shard to calm down or for its moves to end, or else all the halves of one that keeps
// splitting would be led from one node. Only the end of a log, which no split divides, stays put.
func (r *round) mayChangePrimary(s *shard) bool {
	return r.settled(s) || s.healthy && s.fresh && !s.narrow && !s.fromLog && !s.changing && s.keepsRange()
}

// evensLeads reports whether it is worth having to lead s in place of its preferred member.
func (r *round) evensLeads(s *shard, to *host) bool {
	from := r.host(s.Members[0])
	return !r.paces[to.ID.Number()].unreachable && !r.passesQuota(to, s.weight) && to.delay <= max(health.Slow, from.delay) &&
		narrows(s.weight, from.leads, to.leads, r.meanLeads())
}

// pressure orders the nodes that could lead a shard.
func (r *round) pressure(h *host) float64 {
	return h.carried + r.paces[h.ID.Number()].handicap*r.meanLeads()
}

// leastLeading returns the backup that should be preferred, of those that accept
// allows, or nil.
func (r *round) leastLeading(backups []wire.Peer, accept func(*host) bool) (best *host) {
	for _, p := range backups {
		h := r.host(p)
		if accept(h) && !r.state.IsFaulty(p) && !r.state.Bans.Name(p, r.state.Epoch) &&
			(best == nil || h.usable && !best.usable || h.usable == best.usable && r.pressure(h) < r.pressure(best)) {
			best = h
		}
	}
	return best
}

func (r *round) prefer(s *shard, to *host) {
	r.host(s.Members[0]).leads -= s.weight
	r.carrier(s).carried -= s.weight
	to.leads, to.carried = to.leads+s.weight, to.carried+s.weight
	r.prefers++
	r.paces[to.ID.Number()].changedAt = r.state.Epoch
	r.propose(s, ledger.Change{Kind: ledger.Prefer, Node: to.ID})
}
