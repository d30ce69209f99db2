package commitment

import "testing"

// A sum of errors vanishes for one value of any bad point's weight at most. So a peer that
// chooses its errors passes as often as it guesses a weight.
func TestTheWeightsOfANodesChecksCannotBeGuessed(t *testing.T) {
	const draws = 1 << 14
	seen, ones := map[int64]bool{}, [62]int{}
	for range draws {
		weight := checkWeight()
		if weight == 0 || seen[weight] {
			t.Fatalf("the weight %d is zero or came twice, after %d draws", weight, len(seen))
		}
		seen[weight] = true
		for bit := range ones {
			ones[bit] += int(weight >> bit & 1)
		}
	}
	for bit, got := range ones {
		if got < draws*2/5 || got > draws*3/5 {
			t.Errorf("bit %d is set in %d of %d weights, want about half", bit, got, draws)
		}
	}
}
