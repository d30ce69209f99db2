package client

import (
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file has the rule for how long a write or a part is tried. js/src/patience.ts has the same.
//
// It has one Options.WritePatience, and time in which it only waits for its turn is not counted. It gets a new one when
// it first meets a change of primary, or another part of its transaction does. Doubt and such renewals together give it
// no more than mostPatience times the first.

const (
	// A write whose attempt is unresolved has all of mostPatience, since it may only have met a slow failover.
	mostPatience = 3
	// An appeal ends appealTime after the most patience, so an attempt that has run past that shortens it.
	// It always has leastAppealTime, or a censor could hold attempts until none was left to reach the backups.
	appealTime      = appealHeldAfter + appealTimeout
	leastAppealTime = 2 * appealHeldAfter
)

// A patience is how much of its time a write has used.
type patience struct {
	startedAt time.Duration // from which the present one runs
	renewed   time.Duration // by how much renewals have put that off
	// turnedAway is set once it has been refused as a primary that was replaced would refuse it.
	turnedAway bool
}

// excuse takes a wait that was no failure out of the count.
func (p *patience) excuse(wait time.Duration) { p.startedAt += max(0, wait) }

// renewFrom starts the patience again at that time. The first renewal is whole, however long the attempt before it took.
func (p *patience) renewFrom(at, each time.Duration) {
	gain := at - p.startedAt
	if p.renewed > 0 {
		gain = min(gain, (mostPatience-1)*each-p.renewed)
	}
	p.startedAt, p.renewed = p.startedAt+max(0, gain), p.renewed+max(0, gain)
}

// limit returns when the most patience ends.
func (p *patience) limit(each time.Duration) time.Duration {
	return p.startedAt + max(each, mostPatience*each-p.renewed)
}

// lastCall returns when an attempt that is still unanswered is left for the appeal. No node that keeps to its own time holds one so long.
func (p *patience) lastCall(each time.Duration) time.Duration {
	return p.limit(max(0, each)) + appealTime - leastAppealTime
}

// appealWait returns how long an appeal may take that starts now.
func (p *patience) appealWait(each time.Duration) time.Duration {
	return max(p.limit(each)+appealTime-remote.Now(), leastAppealTime)
}

// giveUpAt returns the time after which a failed attempt is p's last.
func (p *pending) giveUpAt(each time.Duration) time.Duration {
	if p.inDoubt {
		return p.limit(each)
	}
	return p.startedAt + each
}

// waitedBehind excuses the time from when p was queued until a write ahead of it was decided.
func (p *pending) waitedBehind(decidedAt time.Duration) {
	p.excuse(decidedAt - max(p.queuedAt, p.startedAt))
}

// reckon brings p's patience up to date with its last attempt.
func (p *pending) reckon(each time.Duration) {
	var movedAt time.Duration
	if p.last.outcome == Refused && p.mayHaveMoved() && !p.turnedAway && !p.inDoubt {
		// It may have been refused for long by a busy shard, which must not leave it without time for a split or a failover.
		if p.turnedAway = true; p.attempts > 1 || p.last.reason != Unreachable {
			movedAt = remote.Now()
		}
	}
	if p.isPart() {
		movedAt = p.part.of.lastMove(movedAt)
	}
	if movedAt != 0 {
		p.renewFrom(movedAt, each)
	}
}
