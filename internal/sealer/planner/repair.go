package planner

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file gives learners to the shards that are short of copies, by their risk. A last copy is copied at
// once. A shard that has two waits for as long as a restart takes. Its learner then stands by: it is
// dismissed if the member returns, and seated if the member is given up or the quorum is lost.
// See journal/churn.md.

// A shard has lost its quorum when it has lacked one in so many plans. In one, a report may just be late.
const quorumLostEpochs = 2

// assess finds the risk of s, whose members and learners have the given number of healthy copies.
func (r *round) assess(s *shard, copies int) {
	holding, answering := 0, 0
	for _, p := range s.Members {
		// One that only has its check to finish is no copy yet, but keeps the quorum.
		if r.holds(s, p) || r.health.Answers(r.state, p) && r.health.Lag(p, s.Shard.Shard).Attests {
			holding++
			answering++
		} else if r.health.Answers(r.state, p) {
			if answering++; copies > 0 && r.strands(s, p) {
				s.stranded = append(s.stranded, p)
			}
		}
	}
	if s.shortEpochs++; holding >= 2 {
		s.shortEpochs = 0
	}
	// A member that answers is mending its own copy, or has one that it cannot add to.
	s.copies = copies
	s.lastCopy = copies < 2 && s.quorumLost() && (answering < 2 || s.shortEpochs > r.restartEpochs()) && !r.startingAgain(s)
}

// strands reports whether the member p has been unable to copy s for as long as a restart takes, as when it
// reaches no peer. One that is copying gets as long as a learner would.
func (r *round) strands(s *shard, p wire.Peer) bool {
	lag := r.health.Lag(p, s.Shard.Shard)
	stalled := lag.Stalled >= restartTime && (len(s.Learners) > 0 || r.health.Stalled(p, s.Shard.Shard))
	return r.host(p).up && (stalled || lag.For > learnerPatience)
}

// givenUp reports whether s waits no longer for its member h.
func (r *round) givenUp(s *shard, h *host) bool {
	return h.dead || slices.Contains(s.stranded, h.ID) && r.health.Lag(h.ID, s.Shard.Shard).Stalled > r.policy.ReplaceAfter
}

func (s *shard) quorumLost() bool { return s.shortEpochs >= quorumLostEpochs }

func (r *round) holds(s *shard, p wire.Peer) bool {
	_, holds := r.health.Holds(r.state, s.Shard.Shard, p)
	return holds
}

// startingAgain reports whether all the holders of s went down together, and they are only now coming
// back. That is how a whole registry restarts, and every shard would seem to be at its last copy.
func (r *round) startingAgain(s *shard) bool {
	var downFor []uint64
	expected := true
	for _, p := range s.Members {
		if h := r.host(p); !r.health.Answers(r.state, p) {
			downFor, expected = append(downFor, h.downFor), expected && h.expected
		}
	}
	if len(downFor) < 2 || slices.Max(downFor)-slices.Min(downFor) > r.restartEpochs() {
		return false
	}
	lately := slices.Min(downFor) + settleEpochs
	if !expected {
		lately = min(lately, r.restartEpochs())
	}
	return !slices.ContainsFunc(s.Holders(), func(p wire.Peer) bool {
		h := r.host(p)
		back := h.up && h.lapse.Down > 0 && h.lapse.Back <= lately || h.BootCount > 1 && r.state.BeatsSince(h.BootEpoch) <= lately
		return r.health.Answers(r.state, p) && !back
	})
}

// misses reports whether s is to have a learner in place of the member h, which may yet return.
// An unwritten shard has nothing to lose by waiting for a founding node's first start.
func (s *shard) misses(h *host) bool {
	return !h.up && (h.overdue || s.lastCopy) && (h.BootCount > 0 || s.Cut.Seq > 0) || slices.Contains(s.stranded, h.ID)
}

// byRisk returns the shards that have learners or may need them, those with the fewest copies first.
func (r *round) byRisk() (shards []*shard) {
	for s := range inTurn(r, r.shards) {
		if len(s.Learners) == 0 {
			s.moveEpochs, s.repairing = 0, false
		}
		if len(s.Learners) > 0 || !s.healthy || slices.ContainsFunc(s.Members, func(p wire.Peer) bool { return r.host(p).unwanted() }) {
			shards = append(shards, s)
		}
	}
	slices.SortStableFunc(shards, func(a, b *shard) int { return cmp.Compare(a.copies, b.copies) })
	return shards
}

// repair takes the moves that are under way one step further, and begins those that replace members which
// are down or must go. It leaves each shard's reason for waiting with the Tracker.
func (r *round) repair() {
	shards := r.byRisk()
	// Every move is counted before any begins, and last copies are not crowded out of the plan by those that end.
	for _, s := range shards {
		if s.lastCopy {
			r.finishMoves(s)
			r.reserved = min(r.reserved+1, MaxChanges/2)
		}
	}
	for _, s := range shards {
		if !s.lastCopy {
			r.finishMoves(s)
		}
	}
	r.reserved = 0
	repairs, obstacles := make([]wire.Repair, len(r.state.Shards)), map[wire.Peer]wire.Repair{}
	for i, s := range shards {
		if i > 0 && s.copies != shards[i-1].copies {
			r.searchesLeft = maxSearches // Shards for which there is no node hold up none of another risk.
		}
		why := r.repairShard(s)
		repairs[s.Shard.Shard] = why
		for _, p := range s.Members {
			if (why == wire.RepairNoNode || why == wire.RepairNoRoom) && r.host(p).unwanted() && s.successors[p] == 0 {
				obstacles[p] = why
			}
		}
	}
	r.health.NoteRepairs(repairs, obstacles)
}

// repairShard gives s a learner if it needs one and can have it, and returns how its repair stands. It has
// one copy under way at a time, since two would share their source and both end late.
func (r *round) repairShard(s *shard) wire.Repair {
	seats := r.seatsToFill(s)
	switch {
	case s.copying:
		return wire.RepairCopying
	case len(seats) == 0:
		return r.whyNoLearner(s)
	// With no member up there may still be a full one, a leaving holder or an archive to copy from.
	case !slices.ContainsFunc(s.Holders(), func(p wire.Peer) bool { return r.health.Answers(r.state, p) }) &&
		!r.state.Directory().MayHave(wire.KeyRange{Lo: s.Lo, Hi: s.Hi}, s.CutEpoch):
		return wire.RepairNoSource
	case r.full() || r.searchesLeft <= 0 || r.sourcesBusy(s) || len(s.Learners) == ledger.MaxLearners:
		return wire.RepairBandwidth
	}
	if from := seats[0]; !s.misses(from) && !from.dead {
		// A drain is in no hurry.
		if s.changing || s.SplitTo != 0 {
			return wire.RepairBandwidth
		}
		return r.replace(s, seats[:1], false)
	}
	return r.replace(s, slices.DeleteFunc(seats, func(h *host) bool { return !s.misses(h) && !h.dead }), true)
}

// seatsToFill returns the members of s that need a successor and have none, the least likely to serve again first.
func (r *round) seatsToFill(s *shard) (seats []*host) {
	for _, p := range s.Members {
		if h := r.host(p); s.successors[p] == 0 && (h.unwanted() || s.misses(h)) {
			seats = append(seats, h)
		}
	}
	slices.SortStableFunc(seats, func(a, b *host) int {
		order := func(h *host) []int {
			return []int{oneIf(!s.misses(h) && !h.dead), oneIf(h.up), oneIf(!h.dead), oneIf(h.inOutage), oneIf(h.ID == s.Primary)}
		}
		return slices.Compare(order(a), order(b))
	})
	return seats
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// whyNoLearner returns how the repair of a shard stands that is to get no further learner now.
func (r *round) whyNoLearner(s *shard) wire.Repair {
	why := wire.RepairRecovering
	if len(s.successors) > 0 {
		why = wire.RepairStandby
	}
	for _, p := range s.Members {
		if h := r.host(p); h.inOutage && s.successors[p] == 0 {
			why = wire.RepairOutage
		} else if !h.up && s.successors[p] == 0 {
			return wire.RepairGrace
		}
	}
	return why
}

// replace gives one of the seats a successor, in a site that has room for it if it can. A shard that is
// pressed, for being short of a copy, passes over busy nodes, and takes any site rather than wait.
func (r *round) replace(s *shard, seats []*host, pressed bool) wire.Repair {
	why := wire.RepairNoNode
	r.roomBound = false
	for _, suits := range []func(s *shard, from, to *host) bool{r.fitsSite, r.allowsSite} {
		for _, from := range seats {
			to := r.recipient(s, from, func(to *host) bool {
				fits, busy := suits(s, from, to), pressed && r.busy(to, s)
				if fits && busy {
					why = wire.RepairBandwidth
				}
				return fits && !busy
			})
			// These searches end with the plan's room, or the nodes'. Only the long ones count.
			if r.searchesLeft += oneIf(pressed); to == nil {
				continue
			}
			if !r.addLearner(s, from, to) {
				return wire.RepairBandwidth
			}
			s.repairing = s.repairing || s.misses(from)
			r.unseat(s)
			return wire.RepairCopying
		}
		if why == wire.RepairBandwidth && !s.lastCopy {
			return why
		}
	}
	if why == wire.RepairNoNode {
		clear(s.shunned) // A node that failed before is better than none.
		if r.roomBound {
			return wire.RepairNoRoom
		}
	}
	return why
}
