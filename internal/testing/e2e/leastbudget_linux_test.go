package e2e

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

var leastBudget = flag.Bool("least-budget", false, "run the long test of resident sizes with thousands of shards")

// Five nodes have too little memory for their replicas, and refuse puts. Eight have about the least.
// It is for a few cores, since only processes that are short of them have passed their budgets.
func TestThousandsOfReplicasKeepToTheBudget(t *testing.T) {
	if !*leastBudget {
		t.Skip("runs only with -least-budget")
	}
	const budgetBytes, shards = 256 << 20, 8192
	for _, nodes := range []int{5, 8} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := Start(t, usualEpochs, func(o *devcluster.Options) {
				o.Nodes, o.Cores, o.MemoryBytes, o.Spec.Shards, o.Spec.Slots = nodes, 1, budgetBytes, shards, 8
			})
			defer Spawn(t, "bench", "--config", c.ConfigPath(), "--load=steady", "--records=50000", "--rate=500", "--duration=5m")()
			wait.For(t.Context(), 3*time.Minute)
			for _, p := range c.Processes() {
				peak := peakBytes(t, p)
				if t.Logf("%s peaked at %d MiB", p.Name, peak>>20); peak > budgetBytes {
					t.Errorf("%s is over its budget of %d MiB", p.Name, budgetBytes>>20)
				}
			}
			if s := must(c.Client.Status(t.Context())); nodes == 8 && s.Records < 50_000 {
				t.Errorf("only %d records were taken", s.Records)
			}
		})
	}
}
