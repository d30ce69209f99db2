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
			_, got = y.Pace(step.sign, now)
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
		sign.ReadsPerSecond, _ = y.Pace(sign, 0)
	}
	if sign.ReadsPerSecond != 10_000 {
		t.Errorf("got a pace of %v", sign.ReadsPerSecond)
	}
	if sign.Copying = false; !isZero(y.Pace(sign, 0)) {
		t.Error("the pace outlasts the copy")
	}
}

func isZero(a, b float64) bool { return a == 0 && b == 0 }
