package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	heartbeatInterval = 120 * time.Millisecond
	// A follower campaigns after electionTimeout of silence, plus a random part
	// of electionSpread. It succeeds only if a majority has also heard nothing
	// for loyaltyTimeout.
	electionTimeout = 600 * time.Millisecond
	electionSpread  = 150 * time.Millisecond
	loyaltyTimeout  = 500 * time.Millisecond
	// Leaders that follow each other within briefLead are more likely busy than dead. From the
	// third on, each is given electionTimeout more, up to maxPatience, until one has lasted calmLead.
	briefLead, calmLead = 5 * time.Second, 30 * time.Second
	maxPatience         = 4 * electionTimeout
	// A failed campaign is repeated after retryTimeout plus a random part of
	// retrySpread. One that has reached the real vote waits for fsyncs, and gets
	// a timeout that doubles up to maxVoteTimeout.
	retryTimeout   = 100 * time.Millisecond
	retrySpread    = 200 * time.Millisecond
	maxVoteTimeout = 8 * time.Second
	// maxRoundTrip bounds what distance adds to these timeouts; see campaignIn.
	maxRoundTrip = 2 * time.Second
	// firstCampaign leaves a sitting leader time to greet an admitted sealer.
	firstCampaign = 200 * time.Millisecond
	// quorumTimeout is how long a leader lasts without hearing from a majority.
	quorumTimeout = 3 * time.Second
	// diskTimeout is how long a leader's fsync may lag behind its followers'.
	diskTimeout = 800 * time.Millisecond
	// snapshotTimeout is when an unanswered snapshot counts as lost.
	snapshotTimeout = 2 * time.Second
	// A follower ticks when a heartbeat wakes it anyway, and at least every maxTickGap.
	maxTickGap = heartbeatInterval + machine.TickInterval
	// maxClockStep is the most that the clock moves at once. A process that was
	// starved or paused thus reads its messages before it blames its peers.
	maxClockStep = maxTickGap + 2*machine.TickInterval

	never = -time.Hour
)

type timing struct {
	clock    time.Duration // the time for which this process was responsive, until clockAt
	clockAt  time.Duration
	lastTick time.Duration

	role        raft.StateType
	nextBeat    time.Duration // by Env.Now, so that a starved leader beats at once
	campaignAt  time.Duration
	voteTimeout time.Duration
	leaderHeard time.Duration

	followed     wire.Peer // the last leader, this sealer included
	followedFrom time.Duration
	briefLeaders int

	roundTrips map[wire.Peer]*[4]time.Duration // the last few to each sealer

	heard        map[wire.Peer]time.Duration
	snapshotSent map[wire.Peer]time.Duration
}

// Tick lets time pass.
func (g *Group) Tick() {
	if g.failed {
		return
	}
	g.runClock()
	g.lastTick = g.clockAt
	g.poll()
	g.reread()
	switch {
	case g.raft == nil:
	case g.Leader() == g.Self:
		g.lead()
	case g.clock >= g.campaignAt:
		g.campaign()
	}
	g.advance()
}

func (g *Group) runClock() {
	now := g.env.Now()
	g.clock, g.clockAt = g.clock+min(now-g.clockAt, maxClockStep), now
}

// TickDue returns the Env.Now before which no Tick is needed.
func (g *Group) TickDue() time.Duration {
	switch leader := g.Leader(); {
	case leader == g.Self:
		return g.nextBeat
	case leader == 0, g.leaderHeard == g.clock && g.clockAt-g.lastTick > heartbeatInterval/2:
		return 0
	}
	return min(g.lastTick+maxTickGap, g.clockAt+g.campaignAt-g.clock)
}

// PeerDown takes a hint that a sealer is gone. If it was the leader, this
// sealer stops waiting for it; others that still hear it will not join in.
// The hint is repeated with each failed dial, and never puts a campaign off.
func (g *Group) PeerDown(p wire.Peer) {
	delete(g.roundTrips, p) // No election waits for the dead.
	if p != g.Self && p == g.Leader() && g.leaderHeard != never {
		g.runClock()
		due := g.campaignAt
		g.campaignIn(0, retrySpread)
		g.leaderHeard, g.campaignAt = never, min(due, g.campaignAt)
	}
}

// TimedRoundTrip takes how long a sealer took to answer a message that needed no disk.
func (g *Group) TimedRoundTrip(p wire.Peer, took time.Duration) {
	if g.roundTrips[p] == nil {
		g.roundTrips[p] = &[4]time.Duration{took, took, took, took}
	}
	last := g.roundTrips[p]
	copy(last[1:], last[:])
	last[0] = took
}

// roundTrip returns the distance to the furthest sealer. A passing stall is no part of it.
func (g *Group) roundTrip() (furthest time.Duration) {
	for _, p := range g.Sealers {
		if last := g.roundTrips[p]; last != nil && p != g.followed {
			furthest = max(furthest, slices.Min(last[:]))
		}
	}
	return min(furthest, maxRoundTrip)
}

// campaignIn sets when to campaign. Chance alone does not part sealers that are further from each
// other than spread. So they also take turns, from the seat after the last leader's, and each turn is long
// enough for the one before to ask for its votes.
func (g *Group) campaignIn(least, spread time.Duration) {
	turn := (g.seat() + len(g.Sealers) - 1 - slices.Index(g.Sealers, g.followed)) % len(g.Sealers)
	g.campaignAt = g.clock + least + time.Duration(1+2*turn)*g.roundTrip() + time.Duration(g.env.Rand().Uint64()%uint64(spread))
}

func (g *Group) campaign() {
	g.campaignIn(retryTimeout, retrySpread)
	if g.diskStalled() || !g.mayVoteFor(g.log.last()) {
		return
	}
	if err := g.raft.Campaign(); err != nil {
		g.env.Log().Debug("cannot campaign", "error", err)
	}
}

func (g *Group) followLeader(leader wire.Peer) {
	g.leaderHeard, g.voteTimeout = g.clock, 0
	g.noteLeader(leader)
	g.campaignIn(electionTimeout+g.patience(), electionSpread)
}

// noteLeader counts the leaders that did not last.
func (g *Group) noteLeader(leader wire.Peer) {
	lasted := g.clock - g.followedFrom
	if lasted > calmLead {
		g.briefLeaders = 0
	}
	if leader == g.followed {
		return
	}
	if g.followed != 0 && lasted < briefLead {
		g.briefLeaders++
	}
	g.followed, g.followedFrom = leader, g.clock
}

func (g *Group) patience() time.Duration {
	return min(time.Duration(max(0, g.briefLeaders-1))*electionTimeout, maxPatience)
}

// Loyal reports whether a living leader should outrank the candidate.
func (g *Group) Loyal(candidate wire.Peer) bool {
	leader := g.Leader()
	return leader == g.Self || leader != 0 && leader != candidate && g.clock-g.leaderHeard < loyaltyTimeout+g.patience()
}

func (g *Group) diskStalled() bool { return g.writing && g.clock-g.writingSince > diskTimeout }

func (g *Group) roleChanged(role raft.StateType) {
	switch role {
	case g.role:
	case raft.StateLeader:
		g.env.Log().Info("this sealer leads", "term", g.raft.BasicStatus().GetTerm())
		g.voteTimeout = 0
		g.noteLeader(g.Self)
		for _, p := range g.Sealers {
			g.heard[p] = g.clock
		}
	case raft.StateCandidate:
		g.voteTimeout = min(max(2*g.voteTimeout, retrySpread), maxVoteTimeout)
		g.campaignIn(g.voteTimeout, g.voteTimeout)
	}
	g.role = role
}

// lead sends heartbeats, and resigns if this sealer cannot do a leader's work.
func (g *Group) lead() {
	for _, p := range g.Sealers {
		if sent, ok := g.snapshotSent[p]; ok && g.clock-sent > snapshotTimeout {
			delete(g.snapshotSent, p)
			g.raft.ReportSnapshot(raftID(p), raft.SnapshotFailure)
		}
	}
	// A follower that cannot be heard gets no more entries. It would go on giving
	// notices, and so keep nodes whose reports it cannot pass on.
	silent := g.Silent()
	for _, p := range silent {
		g.raft.ReportUnreachable(raftID(p))
	}
	switch {
	case len(g.Sealers)-len(silent) < g.majority():
		g.resign("it hears no majority")
	case g.diskStalled() && g.raft.BasicStatus().GetCommit() > g.durable.Index:
		// The followers have committed without it, so their disks are better.
		g.resign("its disk is stalled")
	case g.lastTick >= g.nextBeat:
		g.nextBeat = g.lastTick + heartbeatInterval
		g.raft.Tick()
	}
}

func (g *Group) resign(why string) {
	g.env.Log().Warn("this sealer stops leading: " + why)
	g.standDown()
	g.campaignIn(electionTimeout, electionSpread)
	for _, p := range g.Sealers {
		if p != g.Self {
			g.send(p, &wire.Consensus{Kind: wire.Resigned})
		}
	}
}

// standDown ends any campaign or leadership, and campaigns afresh on the next
// tick. Raft has no call for it, but obeys news of a later term.
func (g *Group) standDown() {
	if g.raft == nil {
		return
	}
	status := g.raft.BasicStatus()
	if status.RaftState == raft.StateLeader || status.RaftState == raft.StateCandidate {
		self := raftID(g.Self)
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &self, To: &self, Term: new(status.GetTerm() + 1)})
		g.campaignAt = g.clock
	}
}

// Silent returns the sealers that a leader has not heard from lately.
func (g *Group) Silent() (silent []wire.Peer) {
	for _, p := range g.Sealers {
		if p != g.Self && g.clock-g.heard[p] >= quorumTimeout {
			silent = append(silent, p)
		}
	}
	return silent
}
