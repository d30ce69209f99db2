package consensus

import (
	"slices"
	"time"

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
	// retrySpread. One that has reached the real vote may wait behind a write, and gets
	// a timeout that doubles up to maxVoteTimeout.
	retryTimeout   = 100 * time.Millisecond
	retrySpread    = 200 * time.Millisecond
	maxVoteTimeout = 8 * time.Second
	// maxRoundTrip bounds what distance adds to these timeouts; see campaignIn.
	maxRoundTrip = 2 * time.Second
	// firstCampaign leaves the founder or the leader time to give a new member its snapshot.
	firstCampaign = 200 * time.Millisecond
	// quorumTimeout is how long a leader lasts without hearing from a majority.
	quorumTimeout = 3 * time.Second
	// diskTimeout is how long a leader's fsync may lag behind its followers'.
	diskTimeout = 800 * time.Millisecond
	// An unanswered snapshot counts as lost after snapshotTimeout. That doubles for each that
	// a member is sent, so that copies do not pile up on a narrow link.
	snapshotTimeout, maxSnapshotTimeout = 2 * time.Second, 8 * time.Second
	// A follower ticks when a heartbeat wakes it anyway, and at least every maxTickGap.
	maxTickGap = heartbeatInterval + machine.TickInterval
	// maxClockStep is the most that the clock moves at once. A process that was
	// starved or paused thus reads its messages before it blames its peers.
	maxClockStep = maxTickGap + 2*machine.TickInterval

	never = -time.Hour
)

// A timing says when a sealer campaigns and beats. It knows the sealers by their seats.
type timing struct {
	env         machine.Env
	seat, seats int

	clock    time.Duration // the time for which this process was responsive, until clockAt
	clockAt  time.Duration
	lastTick time.Duration

	nextBeat    time.Duration // by Env.Now, so that a starved leader beats at once
	campaignAt  time.Duration
	voteTimeout time.Duration
	leaderHeard time.Duration
	// ledAt is when this sealer last heard its leader, or as the leader most members, or else entered its group.
	ledAt time.Duration

	followed     int // the last leader, this sealer included, or -1
	followedFrom time.Duration
	briefLeaders int

	roundTrips [wire.MaxSealers]*[4]time.Duration // the last few to each sealer
}

func newTiming(env machine.Env, seat, seats int) timing {
	return timing{env: env, seat: seat, seats: seats, clockAt: env.Now(), followed: -1}
}

// run moves the clock on.
func (t *timing) run() {
	now := t.env.Now()
	t.clock, t.clockAt = t.clock+min(now-t.clockAt, maxClockStep), now
}

func (t *timing) tick() {
	t.run()
	t.lastTick = t.clockAt
}

// tickDue is for a sealer that leads or has a leader.
func (t *timing) tickDue(leads bool) time.Duration {
	switch {
	case leads:
		return t.nextBeat
	case t.leaderHeard == t.clock && t.clockAt-t.lastTick > heartbeatInterval/2:
		return 0
	}
	return min(t.lastTick+maxTickGap, t.clockAt+t.campaignAt-t.clock)
}

// beatDue reports whether a leader should send heartbeats now, and takes it that it does.
func (t *timing) beatDue() bool {
	if t.lastTick < t.nextBeat {
		return false
	}
	t.nextBeat = t.lastTick + heartbeatInterval
	return true
}

func (t *timing) campaignDue() bool { return t.clock >= t.campaignAt }

func (t *timing) entered() {
	t.ledAt, t.leaderHeard, t.voteTimeout = t.clock, never, 0
	t.campaignIn(firstCampaign, retrySpread)
}

func (t *timing) timed(seat int, took time.Duration) {
	if t.roundTrips[seat] == nil {
		t.roundTrips[seat] = &[4]time.Duration{took, took, took, took}
	}
	last := t.roundTrips[seat]
	copy(last[1:], last[:])
	last[0] = took
}

// distance returns the round trip to a sealer. A passing stall is no part of it.
func (t *timing) distance(seat int) time.Duration {
	if last := t.roundTrips[seat]; last != nil {
		return min(slices.Min(last[:]), maxRoundTrip)
	}
	return 0
}

// roundTrip returns the distance to the furthest sealer that an election may need.
func (t *timing) roundTrip() (furthest time.Duration) {
	for seat := range t.seats {
		if seat != t.followed {
			furthest = max(furthest, t.distance(seat))
		}
	}
	return furthest
}

// campaignIn sets when to campaign. Chance alone does not part sealers that are further from each
// other than spread. So they also take turns, from the seat after the last leader's, and each turn is long
// enough for the one before to ask for its votes.
func (t *timing) campaignIn(least, spread time.Duration) {
	turn := (t.seat + t.seats - 1 - t.followed) % t.seats
	t.campaignAt = t.clock + least + time.Duration(1+2*turn)*t.roundTrip() + time.Duration(t.env.Rand().Uint64()%uint64(spread))
}

// leaderGone stops waiting for the leader. It may be repeated, and never puts a campaign off.
func (t *timing) leaderGone() {
	if t.leaderHeard != never {
		t.run()
		due := t.campaignAt
		t.campaignIn(0, retrySpread)
		t.leaderHeard, t.campaignAt = never, min(due, t.campaignAt)
	}
}

func (t *timing) follow(leader int) {
	t.leaderHeard = t.clock
	t.noteLeader(leader)
	t.campaignIn(electionTimeout+t.patience(), electionSpread)
}

// noteLeader counts the leaders that did not last.
func (t *timing) noteLeader(leader int) {
	t.ledAt, t.voteTimeout = t.clock, 0
	lasted := t.clock - t.followedFrom
	if lasted > calmLead {
		t.briefLeaders = 0
	}
	if leader == t.followed {
		return
	}
	if t.followed >= 0 && lasted < briefLead {
		t.briefLeaders++
	}
	t.followed, t.followedFrom = leader, t.clock
}

func (t *timing) patience() time.Duration {
	return min(time.Duration(max(0, t.briefLeaders-1))*electionTimeout, maxPatience)
}

func (t *timing) leaderLives() bool { return t.clock-t.leaderHeard < loyaltyTimeout+t.patience() }

// askedForVotes gives the real vote its timeout.
func (t *timing) askedForVotes() {
	t.voteTimeout = min(max(2*t.voteTimeout, retrySpread), maxVoteTimeout)
	t.campaignIn(t.voteTimeout, t.voteTimeout)
}
