package presence_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/presence"
)

var one, two, three = wire.Sealer(1), wire.Sealer(2), wire.Sealer(3)

// epochs has the epoch that each sealer shows.
type epochs map[wire.Peer]uint64

func (e epochs) Last(p wire.Peer) (wire.CheckIn, bool) { return wire.CheckIn{Epoch: e[p]}, true }

func tracker(e epochs) *presence.Tracker {
	t := presence.New(one, e)
	t.Seat([]wire.Peer{two, three})
	t.Hear(two, 0)
	t.Hear(three, 0)
	return t
}

func TestASealerIsCalledSilentOnceAndOnlyByOneThatHearsAMajority(t *testing.T) {
	for name, c := range map[string]struct {
		tick          time.Duration
		talking, want []wire.Peer
	}{
		"one is silent":       {100 * time.Millisecond, []wire.Peer{two}, []wire.Peer{three}},
		"this one is cut off": {100 * time.Millisecond, nil, nil},
		"this one was paused": {time.Second, []wire.Peer{two}, nil},
	} {
		tr, got := tracker(nil), []wire.Peer(nil)
		for now := c.tick; now < 3*time.Second; now += c.tick {
			for _, p := range c.talking {
				tr.Hear(p, now)
			}
			got = append(got, tr.Tick(now)...)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it calls %v silent, want %v", name, got, c.want)
		}
	}
}

func TestASealerThatAnswersButStaysAtItsEpochLags(t *testing.T) {
	shown, now := epochs{three: 1}, time.Duration(0)
	tr := tracker(shown)
	for epoch := range uint64(8) {
		shown[two], now = epoch, now+time.Second
		tr.Progress(epoch, now)
	}
	for p, want := range map[wire.Peer]bool{one: false, two: false, three: true} {
		if got := tr.Lags(p, one, now); got != want {
			t.Errorf("%v lags: %v, want %v", p, got, want)
		}
	}
}

func TestAFollowerComplainsFromTheSecondFailedCallInARow(t *testing.T) {
	tr, unreached := tracker(nil), errors.New("no route")
	for i, c := range []struct {
		err  error
		want bool
	}{{unreached, false}, {wire.Failf(wire.Unavailable, "starting"), false}, {unreached, false}, {unreached, true}} {
		now := time.Duration(i) * time.Minute
		if !tr.StartCall(two, now) || tr.StartCall(two, now) {
			t.Fatalf("call %d does not start exactly once", i)
		}
		if got := tr.EndCall(two, c.err, now); got != c.want {
			t.Errorf("call %d leads to a complaint: %v, want %v", i, got, c.want)
		}
	}
}

func TestALeaderGivesWayWhenAllComplainButNotTwiceInARow(t *testing.T) {
	tr := tracker(nil)
	for i, c := range []struct {
		from wire.Peer
		want bool
	}{{two, false}, {two, false}, {three, true}, {two, false}, {three, false}} {
		if got := tr.HearCannotCall(c.from, true, time.Second); got != c.want {
			t.Errorf("after complaint %d it gives way: %v, want %v", i, got, c.want)
		}
	}
}
