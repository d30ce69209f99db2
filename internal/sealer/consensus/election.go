package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file has a member campaign, lead and resign.

// PeerDown takes a hint that a sealer is gone. If it was the leader, this
// sealer stops waiting for it; others that still hear it will not join in.
func (r *Replica) PeerDown(p wire.Peer) {
	if seat := slices.Index(r.Sealers, p); seat >= 0 && p != r.Self {
		r.timing.roundTrips[seat] = nil // No election waits for the dead.
		if p == r.Leader() {
			r.timing.leaderGone()
		}
	}
}

// TimedRoundTrip takes how long another sealer took to answer a message that needed no disk.
func (r *Replica) TimedRoundTrip(p wire.Peer, took time.Duration) {
	r.timing.timed(slices.Index(r.Sealers, p), took)
}

func (r *Replica) campaign() {
	if r.timing.campaignIn(retryTimeout, retrySpread); r.diskStalled() {
		return
	}
	r.group.yielding = false
	if err := r.group.raft.Campaign(); err != nil {
		r.env.Log().Debug("cannot campaign", "error", err)
	}
}

// yieldTo follows a pre-vote that this sealer has granted. Two whose campaigns have crossed would both go on to split the real
// vote, so the higher seat gives its own up. It does that once in a term, since the other may be unable to hear.
func (r *Replica) yieldTo(candidate uint64) {
	if g := r.group; g.role == raft.StatePreCandidate && seatOf(candidate) < seatOf(g.id) && g.yieldedIn != g.term() {
		g.yielding, g.yieldedIn = true, g.term()
	}
}

// loyal reports whether a living leader should outrank the candidate.
func (r *Replica) loyal(candidate uint64) bool {
	leader := r.group.leader()
	return r.group.leads() || leader != 0 && leader != candidate && r.timing.leaderLives()
}

func (r *Replica) roleChanged(role raft.StateType) {
	g := r.group
	switch role {
	case g.role:
	case raft.StateLeader:
		r.env.Log().Info("this sealer leads", "ballot", g.ballot.Count, "term", g.term())
		r.timing.noteLeader(r.timing.seat)
		r.leads, g.swapping, r.surveys.seated = r.leads+1, false, true
		for _, id := range g.voters() {
			g.heard[id] = r.timing.clock
		}
	case raft.StateCandidate:
		r.timing.askedForVotes()
	}
	g.role = role
}

func (r *Replica) heardWithin(limit time.Duration) func(id uint64) bool {
	return func(id uint64) bool { return r.timing.clock-r.group.heard[id] < limit }
}

// lead sends heartbeats, and resigns if this sealer cannot do a leader's work.
func (r *Replica) lead() {
	g, now, heard := r.group, r.timing.clock, r.heardWithin(quorumTimeout)
	for _, id := range g.voters() {
		if sent := g.snapshots[id]; sent.lostAt != 0 && now > sent.lostAt {
			g.snapshots[id] = transfer{timeout: sent.timeout}
			g.raft.ReportSnapshot(id, raft.SnapshotFailure)
		}
		// A follower that cannot be heard gets no more entries. It would go on giving
		// notices, and so keep nodes whose reports it cannot pass on.
		if id != g.id && !heard(id) {
			g.raft.ReportUnreachable(id)
		}
	}
	if g.most(r.heardWithin(electionTimeout)) {
		r.timing.ledAt = now
	}
	switch {
	case !g.most(heard):
		// That takes both halves of a swap. Otherwise nothing would commit, and no follower be troubled.
		r.resign("it hears no majority")
	case r.diskStalled() && g.raft.BasicStatus().GetCommit() > r.disk.durable:
		// The followers have committed without it, so their disks are better.
		r.resign("its disk is stalled")
	case r.timing.beatDue():
		g.raft.Tick()
	}
}

// Resign has a leader give way, for a reason that only its owner can see.
func (r *Replica) Resign(why string) {
	if r.Leader() == r.Self {
		r.timing.run()
		r.resign(why)
		r.advance()
	}
}

func (r *Replica) resign(why string) {
	g := r.group
	r.env.Log().Warn("this sealer stops leading: " + why)
	// Raft has no call for it, but obeys news of a later term.
	r.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &g.id, To: &g.id, Term: new(g.term() + 1)})
	r.timing.campaignIn(electionTimeout, electionSpread)
	for _, p := range r.Sealers {
		if p != r.Self {
			r.send(p, &wire.Consensus{Kind: wire.Resigned})
		}
	}
}

// Silent returns the sealers whose seats have no member that a leader has lately heard from.
func (r *Replica) Silent() (silent []wire.Peer) {
	for seat, p := range r.Sealers {
		if p != r.Self && (r.group == nil || !r.heardWithin(quorumTimeout)(r.group.holder(seat))) {
			silent = append(silent, p)
		}
	}
	return silent
}
