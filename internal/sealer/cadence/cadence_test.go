package cadence_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/cadence"
)

const interval, tick = 2 * time.Second, 20 * time.Millisecond

// lead makes every seal that is due from one time to another, and counts them by kind. It calls each at every tick.
func lead(c *cadence.Cadence, from, to time.Duration, each func(now time.Duration)) map[cadence.Kind]int {
	made := map[cadence.Kind]int{}
	for now := from; now < to; now += tick {
		each(now)
		if kind := c.Outlook(false, now).Due; kind != cadence.None {
			made[kind]++
			c.Tried(kind, true, now)
			c.Sealed(kind != cadence.Regular, true, now)
		}
	}
	return made
}

func TestFaultsAddABoundedNumberOfSealsAndMoveNoRegularOne(t *testing.T) {
	report := func(r wire.Report, nodes int) func(*cadence.Cadence, time.Duration) {
		return func(c *cadence.Cadence, now time.Duration) { c.Hear(wire.Node(1+int(now/tick)%nodes), &r, now) }
	}
	for name, test := range map[string]struct {
		event  func(*cadence.Cadence, time.Duration)
		epochs int // of ten, that are hurried
	}{
		"calm":                  {report(wire.Report{}, 1), 0},
		"faults without end":    {(*cadence.Cadence).Fault, 4},
		"a backup relieves":     {report(wire.Report{Relieves: true}, 1), 1},
		"one slow disk":         {report(wire.Report{SlowDisk: true}, 1), 4},
		"slow disks under load": {report(wire.Report{SlowDisk: true}, 2), 1},
	} {
		c := cadence.New(interval)
		c.Start(interval)
		made := lead(c, interval, 11*interval, func(now time.Duration) { test.event(c, now) })
		if got := made[cadence.Hurried]; made[cadence.Regular] != 10 || got < 3*test.epochs || got > 4*test.epochs {
			t.Errorf("%s: %d regular and %d hurried seals, want 10, and three or four in each of %d epochs", name, made[cadence.Regular], got, test.epochs)
		}
	}
}

func TestOnlyAVeryLateSealMovesTheRhythm(t *testing.T) {
	for late, want := range map[time.Duration]struct{ backdate, next time.Duration }{
		interval / 8: {interval / 8, 2 * interval},
		interval / 2: {0, 2*interval + interval/2},
	} {
		c, now := cadence.New(interval), interval+late
		c.Start(interval)
		backdate := c.Outlook(false, now).Backdate
		c.Tried(cadence.Regular, true, now)
		c.Sealed(false, true, now+tick)
		if next := c.Outlook(false, now).RegularAt; backdate != want.backdate || next != want.next {
			t.Errorf("a seal %v late is dated back by %v, and the next is due at %v, want %v", late, backdate, next, want)
		}
	}
}

func TestANewLeaderKeepsTheRhythmButFirstHearsTheHomes(t *testing.T) {
	c := cadence.New(interval)
	c.Sealed(false, false, interval)
	if got := c.Outlook(true, interval+interval/2); got.Due != cadence.Half || got.RegularAt != 2*interval {
		t.Errorf("half way through a halved epoch, the outlook is %+v", got)
	}
	c.TookOver(2 * interval)
	if at, after := c.Outlook(false, 2*interval).Due, c.Outlook(false, 2*interval+5*tick).Due; at != cadence.None || after != cadence.Regular {
		t.Errorf("kind %d is due at a takeover, and %d soon after, want none and a regular one", at, after)
	}
}
