package pace

import (
	"testing"
	"time"
)

func TestReadersYieldFromLateBatchesUntilTheFloodEnds(t *testing.T) {
	var y Yield
	var now time.Duration
	for i, step := range []struct {
		sign    HotSign
		seconds int
		yields  bool
	}{
		{HotSign{ReadsPerSecond: 9000, Busy: 1}, 10, false},
		{HotSign{ReadsPerSecond: 9000, Busy: 0.5, Late: true}, 1, true},
		{HotSign{ReadsPerSecond: 5000, Busy: 1}, 60, true},
		{HotSign{ReadsPerSecond: 5000, Busy: 0.7}, 3, false},
		{HotSign{ReadsPerSecond: 9000, Busy: 1, Late: true}, 1, true},
		{HotSign{ReadsPerSecond: 300, Busy: 1}, 5, false}, // The cores are busy with something else.
	} {
		var got float64
		for step.sign.Cores = 1; step.seconds > 0; step.seconds-- {
			now += time.Second
			y.Pulse(step.sign, now)
			got = y.Pace(1)
		}
		if got > 0 != step.yields {
			t.Errorf("step %d: got a pace of %v", i, got)
		}
	}
}

func TestACopyHalvesTheReadsAndNoMore(t *testing.T) {
	var y Yield
	sign := HotSign{ReadsPerSecond: 20_000, Cores: 2, Copying: true}
	for range 10 {
		y.Pulse(sign, 0)
		sign.ReadsPerSecond = y.Pace(0)
	}
	if sign.ReadsPerSecond != 10_000 {
		t.Errorf("got a pace of %v", sign.ReadsPerSecond)
	}
	sign.Copying = false
	if y.Pulse(sign, 0); y.Holds() || y.Pace(1) != 0 {
		t.Error("the pace outlasts the copy")
	}
}

func TestReadersKeepTheCoresThatHaveNoJob(t *testing.T) {
	var y Yield
	y.Pulse(HotSign{ReadsPerSecond: 80_000, Cores: 4, Late: true}, 0)
	for jobs, want := range map[int]float64{0: 0, 1: 60_000, 3: 20_000, 4: 8000, 9: 8000} {
		if got := y.Pace(jobs); got != want {
			t.Errorf("with %d jobs: got a pace of %v, want %v", jobs, got, want)
		}
	}
}
