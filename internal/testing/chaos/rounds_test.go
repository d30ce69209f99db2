package chaos

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRoundsOverlapFaultsWithinThePromises(t *testing.T) {
	companions := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !f.is(companion) })
	random := rand.New(rand.NewPCG(1, 0))
	for _, lead := range faults {
		sizes := map[int]bool{}
		for range 100 {
			round := accompany(random, lead, companions)
			sizes[len(round)] = true
			if losses := slices.DeleteFunc(slices.Clone(round), func(f fault) bool { return !f.is(lossy) }); len(losses) > 1 {
				t.Errorf("%s may destroy two disks", names(round))
			}
			if slices.ContainsFunc(round[1:], func(f fault) bool { return f.is(fussy) }) {
				t.Errorf("in %s a fault lacks the whole cluster that it needs", names(round))
			}
		}
		if !sizes[1] || !sizes[2] {
			t.Errorf("%s: got rounds of the sizes %v, want it both alone and overlapped", lead.name, sizes)
		}
	}
}
