package e2e

import (
	"flag"
	"fmt"
	"strconv"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/testing/known"
)

var runKnown = flag.Bool("known", false, "run the slow tests of known bugs, which need root and an otherwise quiet machine")

func onlyIfAsked(t *testing.T) {
	if !*runKnown {
		t.Skip("runs only with -known")
	}
	t.Parallel()
}

func usualEpochs(o *devcluster.Options) { o.Spec.EpochInterval = registry.DefaultSpec().EpochInterval }

func TestKnownAHotShardIsSteadyOverEpochs(t *testing.T) {
	onlyIfAsked(t)
	c := Start(t, usualEpochs, func(o *devcluster.Options) {
		o.Nodes, o.Cores, o.MemoryBytes = 3, 1, 1<<30
		o.Spec.Shards, o.Spec.Scaling.MaxShards, o.Spec.Slots = 1, 1, 1024
	})
	sh, load := shell{config: c.ConfigPath()}, []string{"bench", "--load=hot-shard", "--records=60000", "--seed=7"}
	sh.text(t, 0, append(load, "--duration=0")...)
	report := sh.last(t, 0, append(load, "--round=1", "--rate=25000", "--write-rate=6000", "--verify=0.01", "--duration=26s", "--epochs=10")...)
	p99, err := strconv.ParseFloat(report.text("worst_2s_read_p99_ms"), 64)
	Check(t, err)
	var shown error
	if p99 > 25 {
		shown = fmt.Errorf("the worst two seconds had a p99 of %v ms, and the limit is 25", p99)
	}
	known.BugAtTimes(t, "hot-shard-unsteady-over-epochs", shown)
}
