package commitment

import "testing"

// A sum of errors vanishes for one value of any bad point's weight at most, so
// the commonest weight bounds the chance of a miss. docs/commitment.md states it.
func TestFaultChecksMissAtMostOnceIn2048(t *testing.T) {
	const draws = 1 << 16
	times := map[int64]int{}
	for random := range uint32(draws) {
		times[shortWeight(random)]++
	}
	for weight, got := range times {
		if want := draws / 2048; weight == 0 || got > want {
			t.Errorf("the weight %d comes %d times in %d, want a nonzero one at most %d times", weight, got, draws, want)
		}
	}
}
