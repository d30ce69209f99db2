package pace

import (
	"testing"
	"time"
)

func TestOnlyAFloodOfReadsBesideWaitingWritersIsPaced(t *testing.T) {
	const pulse = 250 * time.Millisecond
	flood := Sign{ReadsPerSecond: 30_000, Cores: 2, Crowded: true, WritersWait: true}
	flooded := func(s Sign, at time.Duration) Sign {
		s.CPU = CPU{Process: 2 * at, Jobs: at / 5}
		return s
	}
	for name, test := range map[string]struct {
		change func(*Sign, int)
		want   float64
	}{
		"a flood":                   {func(*Sign, int) {}, 10_000},
		"the window fills at times": {func(s *Sign, i int) { s.WritersWait = i == 0 }, 10_000},
		"no writer waits":           {func(s *Sign, _ int) { s.WritersWait = false }, 0},
		"the reads are served":      {func(s *Sign, _ int) { s.Crowded = false }, 0},
		"a few costly readers":      {func(s *Sign, _ int) { s.Crowded, s.Busy = false, 1 }, 10_000},
		"cores to spare":            {func(s *Sign, _ int) { s.Crowded, s.Busy = false, 0.9 }, 0},
		"writes fill the cores":     {func(s *Sign, _ int) { s.CPU.Jobs = s.CPU.Process / 3 }, 0},
		"brief stalls":              {func(s *Sign, i int) { s.Crowded = i%floodPulses > 0 }, 0},
		"few reads":                 {func(s *Sign, _ int) { s.ReadsPerSecond = 4000 }, 0},
		"more writes than reads":    {func(s *Sign, _ int) { s.WritesPerSecond = 40_000 }, 0},
		"fewer writes than reads":   {func(s *Sign, _ int) { s.WritesPerSecond = 10_000 }, 10_000},
		"slow cores":                {func(s *Sign, _ int) { s.ReadsPerSecond = 7000 }, 4000},
	} {
		var f Flood
		var got float64
		for i := range 8 {
			s := flooded(flood, time.Duration(i)*pulse)
			test.change(&s, i)
			got = f.Pace(s, time.Duration(i)*pulse)
		}
		if got != test.want {
			t.Errorf("%s: got a pace of %v, want %v", name, got, test.want)
		}
	}

	// What a pace lets through must not lower it again, and it ends with either cause.
	for _, writersWait := range []bool{true, false} {
		var f Flood
		at, s := time.Duration(0), flood
		for f.Pace(flooded(s, at), at) == 0 {
			at += pulse
		}
		began, want := at, map[bool]time.Duration{true: floodMemory, false: yieldTime}[writersWait]
		s.ReadsPerSecond, s.WritersWait = 10_000, writersWait
		for f.Pace(flooded(s, at), at) == 10_000 {
			at += pulse
		}
		if at-began != want || f.perSecond != 0 {
			t.Errorf("with writers waiting %v: the pace became %v after %v, want none after %v", writersWait, f.perSecond, at-began, want)
		}
	}
}
