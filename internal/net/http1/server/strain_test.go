package server

import (
	"testing"
	"time"
)

func TestAPortIsStrainedOnlyWhileRoundsFillItsCores(t *testing.T) {
	var s strain
	now := time.Unix(0, 0)
	for _, c := range []struct {
		round    time.Duration // one begins each millisecond
		cores    int
		strained bool
	}{{500 * time.Microsecond, 1, false}, {900 * time.Microsecond, 1, true}, {900 * time.Microsecond, 2, false}} {
		for range 250 {
			now = now.Add(time.Millisecond)
			s.note(now, now.Add(c.round), c.cores)
		}
		if got := s.lasted(); got > 0 != c.strained {
			t.Errorf("%+v: the strain has lasted %v", c, got)
		}
	}
}
