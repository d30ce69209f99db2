// Package presence is what a sealer sees of the other sealers: which are silent, which lag, and whether
// they can call the leader. It does no I/O, and its times are those of machine.Env.Now.
package presence

import (
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

const (
	// Silence is how long another sealer may say nothing before its nodes are sent elsewhere.
	Silence = 600 * time.Millisecond
	// A gap between ticks beyond ownPause shows that this sealer was the silent one.
	ownPause = 260 * time.Millisecond
)

// CheckIns has each other sealer's last answer, which names its newest epoch. A *clock.Clock does.
type CheckIns interface {
	Last(p wire.Peer) (_ wire.CheckIn, fresh bool)
}

// A Tracker belongs to the sealer's loop.
type Tracker struct {
	self     wire.Peer
	others   []wire.Peer
	checkIns CheckIns
	heardAt  map[wire.Peer]time.Duration // the other sealers that are not silent
	lastTick time.Duration
	goals    map[wire.Peer]goal // the epoch that each sealer is to reach next
	calling
}

// New returns a Tracker that has heard nobody.
func New(self wire.Peer, checkIns CheckIns) *Tracker {
	return &Tracker{
		self: self, checkIns: checkIns, heardAt: map[wire.Peer]time.Duration{}, goals: map[wire.Peer]goal{},
		calling: calling{cannotCall: map[wire.Peer]time.Duration{}, wasSilent: map[wire.Peer]bool{}},
	}
}

// Seat names the other sealers.
func (t *Tracker) Seat(others []wire.Peer) {
	assert.That(!slices.Contains(others, t.self), "a sealer counts itself once toward a majority")
	t.others = others
}

// Hear notes any message of another sealer.
func (t *Tracker) Hear(from wire.Peer, now time.Duration) { t.heardAt[from] = now }

// Tick returns the sealers that have just fallen silent.
func (t *Tracker) Tick(now time.Duration) (silent []wire.Peer) {
	paused := now-t.lastTick > ownPause
	t.lastTick = now
	for _, p := range t.others {
		if at, heard := t.heardAt[p]; heard && paused {
			t.heardAt[p] = now
		} else if heard && now-at > Silence {
			silent = append(silent, p)
		}
	}
	// A sealer that hears no majority is more likely cut off than they are.
	if 1+len(t.heardAt)-len(silent) < t.majority() {
		return nil
	}
	for _, p := range silent {
		delete(t.heardAt, p)
		t.discountCalls(p)
	}
	return silent
}

// TickDue returns when the next sealer would count as silent.
func (t *Tracker) TickDue() time.Duration {
	due := time.Duration(math.MaxInt64)
	for _, at := range t.heardAt {
		due = min(due, at+Silence)
	}
	return due
}

// Heard returns the other sealers that are not silent.
func (t *Tracker) Heard(now time.Duration) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(t.others), func(p wire.Peer) bool {
		at, heard := t.heardAt[p]
		return !heard || now-at > Silence
	})
}

// Absent returns the sealers that have not lately shown an epoch, and by how many the rest are short of a majority.
func (t *Tracker) Absent() (absent []wire.Peer, short int) {
	absent = slices.DeleteFunc(slices.Clone(t.others), func(p wire.Peer) bool {
		c, fresh := t.checkIns.Last(p)
		return fresh && c.Epoch != 0
	})
	return absent, max(0, t.majority()-(1+len(t.others)-len(absent)))
}

func (t *Tracker) majority() int { return (1+len(t.others))/2 + 1 }
