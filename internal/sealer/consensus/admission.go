package consensus

import (
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is R14. No sealer can tell an honest restart from an old copy of
// its disk, so each start asks the others what it may have promised before.

const (
	pollInterval = 100 * time.Millisecond
	// waitLogInterval is how often a sealer says whom it is waiting for.
	waitLogInterval = 5 * time.Second
	// maxTakeovers is how often a process takes its name back from another
	// boot. A dead boot's late poll explains one; a living twin never stops.
	maxTakeovers = 3
)

// ErrTwin means that another process is running as this sealer.
var ErrTwin = errors.New("another process is running as this sealer")

type admission struct {
	answers map[wire.Peer]*wire.Consensus // to this boot's polls
	// floor is the furthest log position among a quorum's answers. Whatever an
	// earlier boot helped to commit lies at or before it.
	floor     wire.LogPosition
	takeovers int
	returned  bool // the peers recalled a boot while this sealer was nameless

	nextPoll, nextWaitLog time.Duration
}

// Boots returns the newest known boot of each sealer. The list is never changed.
func (g *Group) Boots() []wire.SealerBoot { return g.facts.Boots }

func (g *Group) seat() int { return slices.Index(g.Sealers, g.Self) }

func (g *Group) majority() int { return len(g.Sealers)/2 + 1 }

// quorum returns how many others must answer: enough to include one from any
// majority that counted this sealer.
func (g *Group) quorum() int { return min(len(g.Sealers)-g.majority()+1, len(g.Sealers)-1) }

// awaited returns the others that have not answered this boot, and are not lost.
func (g *Group) awaited() []wire.Peer {
	return slices.DeleteFunc(slices.Clone(g.Sealers), func(p wire.Peer) bool {
		return p == g.Self || g.answers[p] != nil || slices.Contains(g.Lost, p)
	})
}

// trusting reports whether this sealer has lost entries, and is to vote all the same.
func (g *Group) trusting() bool { return g.facts.Learner && g.TrustDisk && g.flaw == nil }

// newBoot takes a name that outranks every known boot of this sealer, and falls
// silent until that name is admitted.
func (g *Group) newBoot() {
	boots := slices.Clone(g.facts.Boots)
	boots[g.seat()] = wire.SealerBoot{Count: boots[g.seat()].Count + 1, ID: wire.Boot(g.env.Rand().Uint64() | 1)}
	g.facts.Boots = boots
	g.askAgain()
}

// nameless reports whether the disk recalls no boot of this sealer. It then polls without a
// name, to learn whether its peers recall one. A first folder may stand for a disk that was lost.
func (g *Group) nameless() bool { return g.facts.Boots[g.seat()].Count == 0 }

func (g *Group) askAgain() {
	g.raft, g.queue = nil, nil
	g.outlived, g.attested = wire.SealerBoot{}, false
	g.answers = map[wire.Peer]*wire.Consensus{}
	g.nextPoll, g.nextWaitLog = g.clock, g.clock+waitLogInterval
}

// learnBoots merges the boots that a peer knows. Votes and acknowledgements of
// a replaced boot may have been forgotten, so nothing may go on counting them.
func (g *Group) learnBoots(boots []wire.SealerBoot) {
	for seat, boot := range boots {
		if !boot.After(g.facts.Boots[seat]) {
			continue
		}
		if seat == g.seat() && g.nameless() {
			g.facts.Learner, g.returned = true, true
		}
		g.facts.Boots = slices.Clone(g.facts.Boots) // Messages and jobs share the old one.
		g.facts.Boots[seat] = boot
		if seat != g.seat() {
			delete(g.answers, g.Sealers[seat])
			if ended(boot) && g.raft != nil {
				g.endedIn = g.raft.BasicStatus().GetTerm()
			}
			g.standDown()
			continue
		}
		if g.raft != nil && !ended(boot) {
			g.takeovers++
		}
		if g.newBoot(); g.takeovers > maxTakeovers {
			g.fail(ErrTwin)
		}
	}
}

// tellBoots answers a message that lacked a boot, so that its sender learns it.
func (g *Group) tellBoots(to wire.Peer, m *wire.Consensus) {
	if m.Kind != wire.BootsOnly {
		g.send(to, &wire.Consensus{Kind: wire.BootsOnly})
	}
}

// poll asks for admission, and later for a lower floor while there is no
// leader: the furthest position may have been uncommitted, on a sealer now dead.
func (g *Group) poll() {
	if g.clock < g.nextPoll || g.raft != nil && g.Leader() != 0 {
		return
	}
	awaited := g.awaited()
	waiting := g.raft == nil || g.trusting() && len(awaited) > 0
	if !waiting && !g.log.last().Before(g.floor) {
		return
	}
	g.nextPoll = g.clock + pollInterval
	for _, p := range g.Sealers {
		if p != g.Self {
			g.send(p, &wire.Consensus{Kind: wire.Poll})
		}
	}
	if waiting && g.clock >= g.nextWaitLog {
		g.nextWaitLog = g.clock + waitLogInterval
		g.env.Log().Warn("waiting for other sealers to confirm this start; name any that are gone for good with --lost", "silent", wire.Names(awaited))
	}
	g.admit()
}

// answerPoll has the next write record the poller's boot, and then answer it.
func (g *Group) answerPoll(from wire.Peer) {
	if !slices.Contains(g.pollers, from) {
		g.pollers = append(g.pollers, from)
	}
}

func (g *Group) takeAnswer(from wire.Peer, m *wire.Consensus) {
	if m.Boots[g.seat()] == g.facts.Boots[g.seat()] {
		g.answers[from] = m
		g.admit()
	}
}

// admit sets the floor once a quorum has answered, and starts raft.
func (g *Group) admit() {
	quorate := len(g.answers) >= g.quorum()
	attested := !g.facts.Learner && slices.ContainsFunc(g.Sealers, func(p wire.Peer) bool { return g.answers[p] != nil && g.answers[p].Indispensable })
	if !quorate && !attested && len(g.awaited()) > 0 || g.failed {
		return
	}
	if g.nameless() {
		g.newBoot()
		g.rewrite = true
		return
	}
	term, positions := g.facts.Term, []wire.LogPosition{{}}
	for _, a := range g.answers {
		term, positions = max(term, a.Term), append(positions, a.Last)
	}
	slices.SortFunc(positions, wire.LogPosition.Compare)
	furthest := positions[len(positions)-1]
	// Nothing has been lost while no log has moved on, unless the operator says so.
	if !g.TrustDisk && g.raft == nil && g.flaw == nil && g.facts.Vote == 0 && g.log.last() == founding && !founding.Before(furthest) {
		g.facts.Learner = false
	}
	// Any quorum's furthest position will do, so take the nearest of those. The
	// operator's word is about all that are left, and so all are heeded.
	if g.floor = furthest; quorate && !g.trusting() {
		g.floor = positions[g.quorum()]
	}
	if g.raft != nil || g.writing {
		return
	}
	g.attested = attested
	g.facts.Term, g.facts.Vote = term, raftID(g.Self) // The vote of this term is spent.
	g.env.Log().Info("the sealer is admitted", "term", term, "by_quorum", quorate || attested, "must_catch_up", g.facts.Learner)
	g.startRaft()
}

// mayVoteFor reports whether this sealer may back a log that ends at last.
func (g *Group) mayVoteFor(last wire.LogPosition) bool {
	return (!g.facts.Learner || g.trusting() && len(g.awaited()) == 0) && last.Index > 0 && !last.Before(g.floor)
}

// fromLeader reports whether an entry of this term is the present leader's. That
// leader was elected after it learnt of this boot, so whatever was committed
// before the boot precedes such an entry.
func (g *Group) fromLeader(term uint64) bool {
	return g.Leader() != 0 && term == g.raft.BasicStatus().GetTerm()
}
