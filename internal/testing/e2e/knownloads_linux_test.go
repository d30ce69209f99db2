package e2e

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// This file shows the known bugs that take a load. How far each shows depends on the machine.

// missedLimit runs a load of 20 s, and returns how a figure of its report is over a limit, or nil.
func missedLimit(t *testing.T, c *Cluster, figure string, limit float64, flags ...string) error {
	out := Run(t, "", append([]string{"bench", "--json", "--config", c.ConfigPath(), "--duration=20s"}, flags...)...)
	reports := objectsIn(t, out.Stdout)
	if len(reports) == 0 {
		t.Skipf("the machine is too busy for the load to begin: %s", out.Stderr)
	}
	report := reports[len(reports)-1]
	report.want(t, "wrong_answers", 0)
	if got, err := strconv.ParseFloat(report.text(figure), 64); err != nil || got > limit {
		return fmt.Errorf("%s is %s, and the limit is %v", figure, report.text(figure), limit)
	}
	return nil
}

func smallMachines(o *devcluster.Options) {
	o.Nodes, o.Cores, o.MemoryBytes, o.Spec.Shards = 6, 1, 1<<30, 64
}

// These take turns, since each wants many cores.
func TestKnownOneLoadMakesNoOtherLate(t *testing.T) {
	onlyIfAsked(t)
	lateWrites := func(t *testing.T, c *Cluster, flags ...string) error {
		return missedLimit(t, c, "ack_max_ms", 3000, append([]string{"--rate=15000", "--batched"}, flags...)...)
	}
	t.Run("a hot shard", func(t *testing.T) {
		c := Start(t, usualEpochs, smallMachines)
		defer Spawn(t, "bench", "--config", c.ConfigPath(), "--load=hot-shard", "--records=15000", "--rate=50000", "--batched", "--duration=1m")()
		known.BugAtTimes(t, "hot-shard-delays-other-writes", lateWrites(t, c, "--load=overwrite", "--reads-per-write=0"))
	})
	t.Run("a flood of reads", func(t *testing.T) {
		c := Start(t, usualEpochs, smallMachines)
		known.BugAtTimes(t, "hot-shard-starts-cold", missedLimit(t, c, "refused_reads", 0, "--load=hot-shard", "--records=15000", "--rate=150000"))
	})
}
