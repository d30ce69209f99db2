package openfiles

import (
	"math"
	"reflect"
	"testing"
)

func TestSharesLeaveAnEighthOfTheLimit(t *testing.T) {
	for role, divide := range map[string]func(int) Shares{"node": nodeShares, "sealer": sealerShares} {
		for _, files := range []int{16, 256, 1000, 1024, 4096, 20_000, 65_536, 100_000, 1 << 20, math.MaxInt32} {
			sum := 0
			for _, share := range reflect.ValueOf(divide(files)).Fields() {
				sum += int(share.Int())
			}
			if want := files - files/8; sum > want {
				t.Errorf("a %s shares out %d of %d files, want at most %d", role, sum, files, want)
			}
		}
	}
}

// The figures are those of docs/sizing.md.
func TestOneSealerCanHoldEveryNodeOfThePlan(t *testing.T) {
	const files, nodes, connectionsEach = 100_000, 30_000, 2
	if got, want := sealerShares(files).Nodes, nodes*connectionsEach; got < want {
		t.Errorf("got room for %d connections, want %d", got, want)
	}
}
