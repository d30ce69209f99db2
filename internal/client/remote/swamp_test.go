package remote

import (
	"testing"
	"time"
)

func TestOnlyCallersWhoOutrunFullNodesSwampAClient(t *testing.T) {
	const tick, length = time.Millisecond, 30 * time.Second
	// Each of these says how many reads begin or end in a tick, with so many under way.
	type flow func(at time.Duration, pile int) int
	steady := func(n int) flow { return func(time.Duration, int) int { return n } }
	until := func(end time.Duration, before, after int) flow {
		return func(at time.Duration, _ int) int {
			if at < end {
				return before
			}
			return after
		}
	}
	waves := func(_ time.Duration, pile int) int { return 2100 * max(0, 1-pile) }
	for name, test := range map[string]struct {
		begin, end     flow
		fullFrom       time.Duration // nodes refuse some reads from then on
		from, to       time.Duration // it is swamped no later, and for no longer
		by             time.Duration // how much sooner than that it may end, beyond two seconds
		neverIsSwamped bool
	}{
		"three times too many": {begin: steady(30), end: steady(10), from: 1500 * time.Millisecond, to: length},
		"and then few":         {begin: until(10*time.Second, 30, 5), end: steady(10), from: 1500 * time.Millisecond, to: 12 * time.Second},
		"a few too many":       {begin: steady(33), end: steady(32), from: 5 * time.Second, to: length, by: 5 * time.Second},
		"nodes that keep up":   {begin: steady(10), end: steady(10), neverIsSwamped: true},
		"nodes with no writes": {begin: steady(30), end: steady(10), fullFrom: length, neverIsSwamped: true},
		"a stall":              {begin: steady(10), end: until(3*time.Second, 0, 12), fullFrom: 3 * time.Second, neverIsSwamped: true},
		"a burst":              {begin: until(300*time.Millisecond, 1000, 0), end: steady(10), neverIsSwamped: true},
		"a crowd of workers":   {begin: func(_ time.Duration, pile int) int { return 100_000 - pile }, end: steady(10), neverIsSwamped: true},
		"waves":                {begin: waves, end: steady(10), neverIsSwamped: true},
	} {
		var s Swamp
		var first, last time.Duration
		for at, pile := tick, 0; at < length; at += tick {
			if at >= test.fullFrom {
				s.refusedAt.Store(int64(at))
			}
			for range test.begin(at, pile) {
				if s.Begin(pile, at); !s.On(at) || pile < test.end(at, pile) {
					pile++
				} else {
					s.Shed()
				}
			}
			if pile = max(0, pile-test.end(at, pile)); s.On(at) {
				if last = at; first == 0 {
					first = at
				}
			}
		}
		if test.neverIsSwamped != (first == 0) || first > test.from || last > test.to || last < test.to-test.by-2*time.Second {
			t.Errorf("%s: it was swamped from %v to %v", name, first, last)
		}
	}
}
