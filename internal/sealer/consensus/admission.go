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

	nextPoll, nextWaitLog time.Duration
}

// Boots returns the newest known boot of each sealer. The list is never changed.
func (g *Group) Boots() []wire.SealerBoot { return g.facts.Boots }

func (g *Group) seat() int { return slices.Index(g.Sealers, g.Self) }

func (g *Group) majority() int { return len(g.Sealers)/2 + 1 }

// quorum returns how many others must answer: enough to include one from any
// majority that counted this sealer.
func (g *Group) quorum() int {
	if g.Override {
		return g.majority() - 1
	}
	return min(len(g.Sealers)-g.majority()+1, len(g.Sealers)-1)
}

// newBoot takes a name that outranks every known boot of this sealer, and falls
// silent until that name is admitted.
func (g *Group) newBoot() {
	boots := slices.Clone(g.facts.Boots)
	boots[g.seat()] = wire.SealerBoot{Count: boots[g.seat()].Count + 1, ID: wire.Boot(g.env.Rand().Uint64() | 1)}
	g.facts.Boots = boots
	g.raft, g.queue = nil, nil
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
		g.facts.Boots = slices.Clone(g.facts.Boots) // Messages and jobs share the old one.
		g.facts.Boots[seat] = boot
		if seat != g.seat() {
			delete(g.answers, g.Sealers[seat])
			g.standDown()
			continue
		}
		if g.raft != nil {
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
	if g.clock < g.nextPoll || g.raft != nil && (g.Leader() != 0 || !g.log.last().Before(g.floor)) {
		return
	}
	g.nextPoll = g.clock + pollInterval
	var silent []wire.Peer
	for _, p := range g.Sealers {
		if p == g.Self {
			continue
		}
		g.send(p, &wire.Consensus{Kind: wire.Poll})
		if g.answers[p] == nil {
			silent = append(silent, p)
		}
	}
	if g.raft == nil && g.clock >= g.nextWaitLog {
		g.nextWaitLog = g.clock + waitLogInterval
		g.env.Log().Warn("waiting for other sealers to confirm this start",
			"answered", len(g.answers), "needed", g.quorum(), "silent", silent)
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
	if len(g.answers) < g.quorum() || g.failed {
		return
	}
	term, positions := g.facts.Term, []wire.LogPosition{{}}
	for _, a := range g.answers {
		term, positions = max(term, a.Term), append(positions, a.Last)
	}
	slices.SortFunc(positions, wire.LogPosition.Compare)
	// Any quorum's furthest position will do, so take the nearest of those. An
	// override has no true quorum, and heeds everyone that it can hear.
	if g.floor = positions[g.quorum()]; g.Override {
		g.floor = positions[len(positions)-1]
	}
	if g.raft != nil || g.writing {
		return
	}
	g.facts.Term, g.facts.Vote = term, raftID(g.Self) // The vote of this term is spent.
	g.env.Log().Info("the sealer is admitted", "term", term, "override", g.Override)
	g.startRaft()
}

// mayVoteFor reports whether this sealer may back a log that ends at last.
func (g *Group) mayVoteFor(last wire.LogPosition) bool {
	return (!g.facts.Learner || g.Override) && last.Index > 0 && !last.Before(g.floor)
}

// fromLeader reports whether an entry of this term is the present leader's. That
// leader was elected after it learnt of this boot, so whatever was committed
// before the boot precedes such an entry.
func (g *Group) fromLeader(term uint64) bool {
	return g.Leader() != 0 && term == g.raft.BasicStatus().GetTerm()
}
