package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file moves replicas. The new node follows as a learner until it holds the
// sealed cut, and only then takes a member's seat, so a shard is never short of a
// replica because it moves (R12).

const (
	// A node takes up to maxCopies shards at once, or maxCopyBytes if that is
	// fewer. Sending one counts a third for each member.
	maxCopies = 256
	// A copy of a shard that has all its members counts as calmCount, however small.
	calmCount    = 4
	maxCopyBytes = 128 << 20
	// While a shard has all its members, its move gets only calmShare of that room.
	// It gets more, up to maxShare, if a member is heading for over twice the mean.
	calmShare = 0.25
	maxShare  = 2
	// A shard that changes fast gets fastShare, which lets a log's past keep up with its end.
	// So does one that lacks a member: a copy holds its room for some epochs longer than it takes, and the nodes
	// themselves keep it from their writes. Last copies get as much, whatever else is being copied.
	fastShare = 4
	// A learner is dismissed when it has been down for learnerSilence epochs, or
	// has not caught up in learnerPatience. So is one that is stalled for learnerSilence
	// epochs, and the next for twice as many, since the fault may be the members'.
	learnerSilence  = 8
	learnerPatience = 15 * time.Minute
)

// finishMoves takes each move of s one step further.
func (r *round) finishMoves(s *shard) {
	if len(s.Learners) == 0 {
		return
	}
	s.moveEpochs++
	var seated []wire.Peer
	for _, learner := range s.Learners {
		if r.finishMove(s, r.host(learner)) {
			seated = append(seated, learner)
		}
	}
	if !s.moving {
		s.moveEpochs = 0
	}
	r.unseat(s, seated...)
}

// finishMove reports whether the plan gives a learner its seat.
func (r *round) finishMove(s *shard, to *host) bool {
	var meant wire.Peer
	if i := slices.IndexFunc(s.Members, func(p wire.Peer) bool { return s.successors[p] == to.ID }); i >= 0 {
		meant = s.Members[i]
		delete(s.successors, meant)
	} else if slices.ContainsFunc(s.Members, r.unheard) {
		s.moving, s.copying = true, true
		return false
	} else if slices.ContainsFunc(s.Members, func(p wire.Peer) bool { return r.host(p).lapse.Down > 0 }) {
		s.repairing = true // That is what the last leader most likely added it for.
	}
	from := r.outgoing(s, to, meant)
	standsBy := from != nil && r.awaits(s, from, meant)
	silent := !r.loading(to) && (to.downFor > learnerSilence || s.lastCopy && !to.up) && !r.justRestarted(s)
	if from == nil || to.unwanted() || silent || s.repairing && !standsBy && !from.unwanted() || r.givesUp(s, from, to) {
		r.propose(s, ledger.Change{Kind: ledger.Dismiss, Node: to.ID})
		return false
	}
	if from.ID != meant {
		r.befriend(s, from, to)
	}
	nodeBoot, holds := r.health.Holds(r.state, s.Shard.Shard, to.ID)
	r.account(s, from, to)
	if s.repairing = s.repairing || standsBy; !holds && !r.health.Stalled(to.ID, s.Shard.Shard) {
		r.accountCopy(s, to)
	}
	if holds && standsBy && !s.quorumLost() && !r.waitsForSlow(s) && !r.givenUp(s, from) && (!from.unwanted() || !r.keepsSites(s, from, to)) {
		return false
	}
	if s.moving, s.copying = true, s.copying || !holds; !holds {
		return false
	}
	if from.ID == s.Primary {
		return false // The shard is handed to another member first, which takes no quorum.
	}
	s.copying = true
	r.propose(s, ledger.Change{Kind: ledger.Swap, Node: from.ID, Holders: []ledger.NodeBoot{nodeBoot}, HoldsSeq: s.Cut.Seq})
	return true
}

// waitsForSlow reports whether s has a member that is slow, beside one that is away. Each of its seals then waits for
// the slow one, since a learner cannot attest.
func (r *round) waitsForSlow(s *shard) bool {
	return slices.ContainsFunc(s.Members, func(p wire.Peer) bool { return !r.host(p).up }) &&
		slices.ContainsFunc(s.Members, func(p wire.Peer) bool { return r.host(p).up && r.host(p).slow })
}

// justRestarted reports whether no holder of s has been up for as long as a restart takes. A learner that is
// silent then is most likely on its way too, with a copy that would have to be made again.
func (r *round) justRestarted(s *shard) bool {
	return !slices.ContainsFunc(s.Holders(), func(p wire.Peer) bool {
		h := r.host(p)
		return r.health.Answers(r.state, p) && (h.BootCount == 1 || r.state.BeatsSince(h.BootEpoch) > r.epochsIn(restartTime))
	})
}

// loading reports whether h answers, though its lapse may go on: while a node loads, its shards fail over one by one.
func (r *round) loading(h *host) bool {
	return r.health.Works(r.state, h.ID) && r.state.BeatsSince(h.BootEpoch) > settleEpochs
}

// unheard reports whether a new leader has yet to learn how p is, and so whom a learner may be for.
func (r *round) unheard(p wire.Peer) bool {
	return r.earlier < rehomeEpochs && r.host(p).downFor == 0 && !r.health.Known(r.state, p)
}

// awaits reports whether a learner that was meant for some member is to stand by for h. It does so
// until h has the shard again, which is some time after it is up.
func (r *round) awaits(s *shard, h *host, meant wire.Peer) bool {
	return s.misses(h) || s.repairing && (h.ID == meant || h.downFor > 0) && !r.holds(s, h.ID)
}

// givesUp reports whether a learner is to be dismissed for not catching up or for lack of room, and if so has
// the next search pass it over. One that is stalled stays while no other could take its place.
func (r *round) givesUp(s *shard, from, to *host) bool {
	lag := r.health.Lag(to.ID, s.Shard.Shard)
	stalled := uint64(lag.Stalled/r.interval) > learnerSilence<<min(len(s.shunned), 16) && r.searchesLeft > 0 &&
		r.recipient(s, from, func(other *host) bool { return other != to && r.allowsSite(s, from, other) }) != nil
	short := to.room < 0 && s.healthy // The shard may have grown since the move began.
	if !stalled && !short && lag.For <= learnerPatience && s.moveEpochs <= r.epochsIn(learnerPatience) {
		return false
	}
	r.shun(s, to)
	return true
}

// shun keeps h from being given a copy of s for a while.
func (r *round) shun(s *shard, h *host) {
	if s.shunned == nil {
		s.shunned = map[wire.Peer]uint64{}
	}
	s.shunned[h.ID] = r.beat
}

// outgoing returns the member whose seat a learner should take, or nil if R12, the sites
// and maxPeers let it take none. That is the one it was meant for, unless another is
// down or has to go, or a new leader does not know.
func (r *round) outgoing(s *shard, to *host, meant wire.Peer) (from *host) {
	rank := func(h *host) int {
		switch {
		case s.successors[h.ID] != 0:
			return -1
		case !r.keepsSites(s, h, to):
			// A copy in the wrong site is better than none, so repair may have chosen one.
			if (h.lost() || r.awaits(s, h, meant)) && (h.ID == meant || meant == 0) {
				return 3
			}
			return -1
		case h.unwanted() && !h.up && h.ID != s.Primary:
			return 7
		case h.unwanted() && !h.up:
			return 6
		case r.awaits(s, h, meant):
			return 5
		case h.unwanted():
			return 4
		case h.ID == meant:
			return 2
		case meant == 0 && s.healthy && !r.withinMaxPeers(s, h, to):
			return -1
		case r.fitsSite(s, h, to):
			return 1
		}
		return 0
	}
	// Of those that went down together, the primary is last: it must be handed over first.
	absence := func(h *host) uint64 { return 2*h.downFor - min(h.downFor, uint64(oneIf(h.ID == s.Primary))) }
	for _, p := range s.Members {
		h := r.host(p)
		if !r.fitsDomain(s, h, to) || rank(h) < 0 {
			continue
		}
		if from == nil || cmp.Or(cmp.Compare(rank(h), rank(from)), cmp.Compare(absence(h), absence(from)), byWeight(h, from)) > 0 {
			from = h
		}
	}
	return from
}

// account counts a move as if it had ended.
func (r *round) account(s *shard, from, to *host) {
	if s.successors == nil {
		s.successors = map[wire.Peer]wire.Peer{}
	}
	s.successors[from.ID] = to.ID
	r.reweigh(from, -s.weight)
	r.reweigh(to, s.weight)
	from.coming, to.coming = from.coming-s.coming, to.coming+s.coming
	from.replicas--
	to.replicas++
}

// accountCopy counts a copy as under way.
func (r *round) accountCopy(s *shard, to *host) {
	cost := 1.0 / maxCopies
	if s.healthy {
		cost *= calmCount
	}
	cost = max(cost, r.size(s)/maxCopyBytes)
	r.charge(to, s)
	to.copy(s, cost)
	for _, p := range s.Members {
		if h := r.host(p); h.up {
			h.copy(s, cost/float64(max(1, s.copies)))
		}
	}
}

func (h *host) copy(s *shard, cost float64) {
	if h.copying += cost; s.lastCopy {
		h.saving += cost
	}
}

// reweigh changes a host's weight, and keeps the usable ones in order.
func (r *round) reweigh(h *host, by float64) {
	if !h.usable {
		h.weight += by
		return
	}
	i, _ := slices.BinarySearchFunc(r.lightest, h, byWeight)
	r.lightest = slices.Delete(r.lightest, i, i+1)
	h.weight += by
	i, _ = slices.BinarySearchFunc(r.lightest, h, byWeight)
	r.lightest = slices.Insert(r.lightest, i, h)
}

// unseat prefers another member to a primary that is to be replaced, and the
// sealers then hand the shard over. seated are learners that the plan makes members.
func (r *round) unseat(s *shard, seated ...wire.Peer) {
	if first := r.host(s.Members[0]); s.successors[s.Primary] == 0 || first.ID != s.Primary && first.up || r.prefers >= maxPrefers {
		return
	}
	stays := func(h *host) bool { return s.successors[h.ID] == 0 && h.up }
	if next := r.leastLeading(slices.Concat(s.Members[1:], seated), stays); next != nil {
		r.prefer(s, next)
	}
}

// noteOutgoing tells the failover which primaries hold up a move. A learner for any other member is no reason to hurry.
func (r *round) noteOutgoing() {
	primaries := map[uint32]wire.Peer{}
	for _, s := range r.shards {
		if s.successors[s.Primary] != 0 {
			primaries[s.Shard.Shard] = s.Primary
		}
	}
	r.health.NoteOutgoing(primaries)
}

// busy reports whether h has no room to send or take a copy of s.
func (r *round) busy(h *host, s *shard) bool {
	if s.lastCopy {
		return h.saving >= fastShare
	}
	share := calmShare
	for _, p := range s.Members {
		excess := max(1, r.host(p).forecast()/r.meanForecast-1)
		share = max(share, min(calmShare*excess*excess, maxShare))
	}
	if !s.healthy || r.changesFast(s) {
		share = fastShare
	}
	return h.copying >= share
}

// movable reports whether a move of s can begin now.
func (r *round) movable(s *shard) bool {
	return !s.changing && len(s.Learners) == 0 && r.hasRoom(s)
}

// hasRoom reports whether the plan and the members can take another move of s.
// A learner that came with a split's seal would get only the lower half.
func (r *round) hasRoom(s *shard) bool {
	return s.SplitTo == 0 && !r.full() && r.searchesLeft > 0 && !r.sourcesBusy(s)
}

func (r *round) sourcesBusy(s *shard) bool {
	return slices.ContainsFunc(s.Members, func(p wire.Peer) bool { return r.busy(r.host(p), s) })
}

// move begins to move one of a shard's replicas, if it can.
func (r *round) move(s *shard, from, to *host) {
	if r.addLearner(s, from, to) {
		r.unseat(s)
	}
}

// addLearner gives from a successor, and reports whether it could. A busy host is
// waited for, since the next best would only have to pass the shard on.
func (r *round) addLearner(s *shard, from, to *host) bool {
	if to == nil || r.busy(to, s) {
		return false
	}
	r.befriend(s, from, to)
	r.account(s, from, to)
	r.accountCopy(s, to)
	r.propose(s, ledger.Change{Kind: ledger.AddLearner, Node: to.ID})
	return true
}
