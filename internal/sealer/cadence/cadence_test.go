package cadence_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/cadence"
)

const interval, tick = 2 * time.Second, 20 * time.Millisecond

func started(interval time.Duration) *cadence.Cadence {
	c := cadence.New(&wire.Settings{EpochInterval: interval})
	c.Start(interval)
	return c
}

func TestSealsAreDueOnlyOnBeatsAndOffbeats(t *testing.T) {
	for name, test := range map[string]struct {
		interval        time.Duration
		waiting         bool
		offbeatsOffered int
	}{
		"cuts wait":     {interval, true, 10},
		"none waits":    {interval, false, 10},
		"a short epoch": {10 * tick, true, 0},
	} {
		c, due := started(test.interval), map[cadence.Kind]int{}
		for now := test.interval; now < 11*test.interval; now += tick {
			kind := c.Outlook(now).Due
			if kind == cadence.None {
				continue
			}
			if due[kind]++; kind == cadence.Beat && now%test.interval != 0 || kind == cadence.Offbeat && now%test.interval != test.interval/2 {
				t.Errorf("%s: kind %d is due at %v", name, kind, now)
			}
			made := kind == cadence.Beat || test.waiting
			if c.Tried(kind, made, now); made {
				c.Sealed(kind == cadence.Offbeat, true, now)
			}
		}
		if due[cadence.Beat] != 10 || due[cadence.Offbeat] != test.offbeatsOffered {
			t.Errorf("%s: %d beats and %d offbeats were due, want 10 and %d", name, due[cadence.Beat], due[cadence.Offbeat], test.offbeatsOffered)
		}
	}
}

func TestOnlyAVeryLateSealMovesTheRhythm(t *testing.T) {
	for late, want := range map[time.Duration]struct{ backdate, next time.Duration }{
		interval / 8: {interval / 8, 2 * interval},
		interval / 2: {0, 2*interval + interval/2},
	} {
		c, now := started(interval), interval+late
		backdate := c.Outlook(now).Backdate
		c.Tried(cadence.Beat, true, now)
		c.Sealed(false, true, now+tick)
		if next := c.Outlook(now).BeatAt; backdate != want.backdate || next != want.next {
			t.Errorf("a seal %v late is dated back by %v, and the next is due at %v, want %v", late, backdate, next, want)
		}
	}
}

func TestANewLeaderKeepsTheRhythmButFirstHearsTheHomes(t *testing.T) {
	c := started(interval)
	c.Sealed(false, false, interval)
	if got := c.Outlook(interval + interval/2); got.Due != cadence.Offbeat || got.BeatAt != 2*interval {
		t.Errorf("half way between two beats, the outlook is %+v", got)
	}
	if got := c.Outlook(2*interval - 5*tick); got.Due != cadence.None {
		t.Errorf("just before the beat, the outlook is %+v", got)
	}
	c.Sealed(true, false, interval+interval/2)
	if got := c.Outlook(interval + interval/2); got.Due != cadence.None {
		t.Errorf("after another leader's offbeat, the outlook is %+v", got)
	}
	c.TookOver(2 * interval)
	if at, after := c.Outlook(2*interval).Due, c.Outlook(2*interval+5*tick).Due; at != cadence.None || after != cadence.Beat {
		t.Errorf("kind %d is due at a takeover, and %d soon after, want none and a beat", at, after)
	}
}
