package consensus_test

import (
	"fmt"
	"testing"
	"time"
)

func TestOfASealerAndEachOfItsCopiesOneGoesOn(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3, 3, 3)
			start(w.sealers()...)
			w.applies(5, 10*time.Second)
			runs := w.sealers()[seed%3]
			copied := w.at(runs.name + twinOffset)
			for round := range 3 {
				runs.log.Resign("its twin could not reach it") // No sealer speaks to its own name.
				w.World.Run(3 * time.Second)
				copied.Disk.Files = runs.Disk.Files.Clone()
				copied.Start()
				if w.World.Run(time.Minute); runs.Down() == copied.Down() {
					t.Fatalf("round %d: the two ended with %v and %v", round, runs.failure, copied.failure)
				} else if runs.Down() {
					runs, copied = copied, runs
				}
			}
		})
	}
}
