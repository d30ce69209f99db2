package presence

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// This file has a leader give way that the others cannot call, as when its recorded address
// is not yet or no longer right. It dials them itself, and so could lead for ever, but
// the cluster's health and the evidence for operators' changes must be asked of it.

const (
	// A follower calls its leader every callInterval, and complains from the second failure in a row.
	callInterval = 4 * time.Second
	// A complaint counts for cannotCallLife, which outlasts a call that times out.
	cannotCallLife = 30 * time.Second
	// A sealer gives way at most once in giveWayInterval, since the next may be no better.
	giveWayInterval = time.Minute
)

type calling struct {
	callAt      time.Duration
	callRunning bool
	uncalled    wire.Peer // the leader that the last call failed to reach

	cannotCall map[wire.Peer]time.Duration // until when each follower's complaint counts
	wasSilent  map[wire.Peer]bool          // since its last complaint
	giveWayAt  time.Duration
}

// StartCall reports whether the leader is to be called now. Then EndCall must follow.
func (t *Tracker) StartCall(leader wire.Peer, now time.Duration) bool {
	if t.callRunning || now < t.callAt || leader == 0 || leader == t.self {
		return false
	}
	t.callRunning = true
	return true
}

// EndCall takes the call's error, and reports whether the leader is to be sent a complaint.
func (t *Tracker) EndCall(leader wire.Peer, err error, now time.Duration) (complain bool) {
	assert.That(t.callRunning, "each call to the leader ends once")
	t.callRunning, t.callAt = false, now+callInterval
	if _, answered := errors.AsType[*wire.Failure](err); err == nil || answered {
		t.uncalled = 0
		return false
	}
	complain, t.uncalled = t.uncalled == leader, leader
	return complain
}

// discountCalls is told of a sealer that has fallen silent. Calls that fail while nothing of it arrives
// say nothing of this one's address, and the last of them may time out after it is heard again.
func (c *calling) discountCalls(silent wire.Peer) {
	delete(c.cannotCall, silent)
	c.wasSilent[silent] = true
}

// HearCannotCall takes a complaint, and reports whether this sealer is to give way. It is once every sealer that is heard has complained.
func (t *Tracker) HearCannotCall(from wire.Peer, leading bool, now time.Duration) (giveWay bool) {
	stale := t.wasSilent[from]
	if delete(t.wasSilent, from); stale || !leading || now < t.giveWayAt {
		return false
	}
	t.cannotCall[from] = now + cannotCallLife
	for p := range t.heardAt {
		if now > t.cannotCall[p] {
			return false
		}
	}
	t.giveWayAt = now + giveWayInterval
	return true
}
