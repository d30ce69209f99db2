package model

import (
	"fmt"
	"testing"
)

func TestAFrozenSealerForksOnlyIfARuleIsWeakened(t *testing.T) {
	for _, machines := range []int{3, 4, 5} {
		for _, flaw := range []Flaw{"", MarkRefills, LateBoots} {
			if machines == 3 && flaw == LateBoots {
				continue // The others can found no group without the frozen machine's keeper.
			}
			setup := Setup{Sealers: 3 + machines/5*2, Keepers: machines, Nodes: machines, EmptyNodes: 1<<machines - 1, Flaw: flaw}
			name := fmt.Sprintf("%d+%d, one frozen: %s", setup.Sealers, machines, flaw)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				histories := *seeds
				if flaw != "" {
					histories = 1000
				}
				for seed := range histories {
					switch failure := NewWorld(setup, uint64(seed)).FrozenHistory(); {
					case failure == "FORK" && flaw != "":
						t.Logf("%s: %s in history %d", name, failure, seed+1)
						return
					case failure != "":
						t.Fatalf("seed %d: %s", seed, failure)
					}
				}
				if flaw != "" {
					t.Error("no history failed")
				}
			})
		}
	}
}
