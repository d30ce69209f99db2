package sim_test

import (
	"fmt"
	"testing"
	"time"
)

// Any read of any member may fail, and succeed when it is repeated. So the nodes give up bytes
// that nothing has harmed, and must find them again in the folders that they have set aside.
func TestStoresThatAreSetAsideForReadsThatComeAndGoLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/8); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFragile(t, seed)
			f.splits = f.Chance(30)
			first := f.nodes[0]
			f.failCalls([]*process{first}, lapses[0], "", 40)
			first.Kill()
			f.awaitAside(first)
			f.unharmedStoresAreWhole() // No peer has repaired it yet.
			f.failCalls(f.nodes, lapses[0], "", pick(f.cluster, []int{10, 30, 50}))
			for range 1 + f.Rand.IntN(4) {
				f.crashOf(pick(f.cluster, f.nodes))()
				f.writeFor(8*time.Second + f.UpTo(10*time.Second))
			}
			f.heal()
			f.unharmedStoresAreWhole()
			f.losesNothing()
		})
	}
}
