package server

import (
	"math/rand/v2"
	"testing"
	"time"
)

// realPause is what a pause takes with the kernel's timer slack.
const realPause = pauseTime * 3 / 2

func TestIndependentReadersAreGathered(t *testing.T) {
	for _, c := range []struct{ perSecond, least, most float64 }{{300, 0, 0}, {2000, 0.6, 0.9}, {8000, 0.6, 0.9}, {50_000, 0, 0}} {
		random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(0, 0)
		gap := func() time.Duration { return time.Duration(random.ExpFloat64() / c.perSecond * 1e9) }
		var p pauser
		var paused time.Duration
		for next := now; now.Unix() < 20; {
			requests := 0
			for ; !next.After(now); next = next.Add(gap()) {
				requests++
			}
			if p.note(requests, now) {
				length := max(realPause, next.Sub(now))
				now, paused = now.Add(length), paused+length
			} else {
				now = next
			}
		}
		if share := paused.Seconds() / 20; share < c.least || share > c.most {
			t.Errorf("at %v a second the port paused for %.2f of the time, want %v to %v", c.perSecond, share, c.least, c.most)
		}
	}
}

func TestClientsThatWaitForEachReplyKeepTheirSpeed(t *testing.T) {
	for _, clients := range []int{1, 4, 30} {
		for _, roundTrip := range []time.Duration{100 * time.Microsecond, 700 * time.Microsecond} {
			var p pauser
			rounds := 0
			for now := time.Unix(0, 0); now.Unix() < 10; rounds++ {
				if p.note(clients, now) {
					now = now.Add(realPause)
				} else {
					now = now.Add(roundTrip)
				}
			}
			if share := float64(rounds) * roundTrip.Seconds() / 10; share < 0.97 {
				t.Errorf("%d clients with a round trip of %v kept %.2f of their speed, want 0.97", clients, roundTrip, share)
			}
		}
	}
}
