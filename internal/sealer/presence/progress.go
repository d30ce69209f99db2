package presence

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/clock"
)

// This file follows each sealer's progress, and not just its replies, since heartbeats are answered without the disk.

const (
	// maxLag is how long a sealer may lack an epoch that another has.
	maxLag = 4 * time.Second
	// A sealer trails if it lags by an epoch, and at least by minTrail.
	minTrail = time.Second
)

type goal struct {
	epoch uint64
	since time.Duration
	took  time.Duration // to reach the one before
}

// Progress gives each sealer that has reached its goal the newest epoch as its next.
func (t *Tracker) Progress(ownEpoch uint64, now time.Duration) {
	newest := ownEpoch
	for _, p := range t.others {
		c, _ := t.checkIns.Last(p)
		newest = max(newest, c.Epoch)
	}
	reached := func(p wire.Peer, epoch uint64) {
		if _, begun := t.goals[p]; !begun {
			t.goals[p] = goal{since: now}
		}
		if epoch >= min(t.goals[p].epoch, newest) {
			t.goals[p] = goal{newest, now, now - t.goals[p].since}
		}
	}
	reached(t.self, ownEpoch)
	for _, p := range t.others {
		c, _ := t.checkIns.Last(p)
		reached(p, c.Epoch)
	}
}

// lag returns how long after the first sealer p gets each epoch. Word of later epochs may itself
// be late, so this one also counts how long ago it asked for the leader's last answer.
func (t *Tracker) lag(p, leader wire.Peer, now time.Duration) time.Duration {
	lag := max(t.goals[p].took, now-t.goals[p].since)
	if p == t.self && leader != 0 && leader != t.self {
		c, _ := t.checkIns.Last(leader)
		lag = max(lag, now-c.Asked-clock.CheckInInterval)
	}
	return lag
}

// Lags reports whether p, which may be this sealer, is too late to stand in for another.
func (t *Tracker) Lags(p, leader wire.Peer, now time.Duration) bool {
	return t.lag(p, leader, now) > maxLag
}

// Trails reports whether this sealer is too late to be a home. It then gives no notices, and its nodes
// go to another. They would not notice a delay that grows slowly, though their writes miss their seals.
func (t *Tracker) Trails(leader wire.Peer, epochInterval, now time.Duration) bool {
	return leader != 0 && leader != t.self && t.lag(t.self, leader, now) > max(epochInterval, minTrail)
}
