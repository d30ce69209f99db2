package chaos

import (
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/internal/testing/e2e"
)

var (
	failoverShards = flag.Int("shards", 1024, "shards in BenchmarkFailover")
	failoverRate   = flag.Int("rate", 5000, "writes a second of the registry load in BenchmarkFailover")
)

const (
	outageTime    = 10 * time.Second
	probeInterval = 100 * time.Millisecond
	probedShards  = 32
)

// BenchmarkFailover stops processes under the registry load, at a random moment of
// an epoch. A crash closes their connections, and a machine that dies only falls
// silent. It reports the worst of all iterations; use -benchtime 5x.
func BenchmarkFailover(b *testing.B) {
	c := e2e.Start(b, func(o *devcluster.Options) {
		o.Nodes, o.Sealers, o.Resources = 6, 5, daemon.Resources{MemoryBytes: 1 << 30, Cores: 2}
		o.Spec.Shards, o.Spec.EpochInterval = *failoverShards, registry.DefaultSpec().EpochInterval
	})
	node := func() process { return c.Nodes[rand.N(len(c.Nodes))] }
	follower := func() process {
		leading := leader(b, c)
		others := slices.DeleteFunc(slices.Clone(c.Sealers), func(p process) bool { return p == leading })
		return others[rand.N(len(others))]
	}
	for _, victims := range []struct {
		name   string
		choose func() []process
	}{
		{"node", func() []process { return []process{node()} }},
		{"node+follower", func() []process { return []process{node(), follower()} }},
		{"leader", func() []process { return []process{leader(b, c)} }},
		{"node+leader", func() []process { return []process{node(), leader(b, c)} }},
	} {
		for i, stop := range []func(process){process.Kill, process.Pause} {
			b.Run(victims.name+"/"+[]string{"crash", "silence"}[i], func(b *testing.B) {
				ctx, cancel := context.WithCancel(b.Context())
				load := daemon.Child(ctx, []string{e2e.Binary(b), "bench", "--config", c.ConfigPath(),
					"--records", "10000", "--duration", "10m", "--rate", fmt.Sprint(*failoverRate)}, io.Discard)
				e2e.Check(b, load.Start())
				ended := make(chan error, 1)
				go func() { ended <- load.Wait() }()
				defer func() {
					early := len(ended) > 0
					if cancel(); early {
						b.Errorf("the load ended early: %v", <-ended)
					} else {
						<-ended
					}
				}()
				var gaps, waits []time.Duration
				for b.Loop() {
					time.Sleep(outageTime/2 + rand.N(c.Spec.EpochInterval))
					chosen := victims.choose()
					gap, waited := measureOutage(b, c, func() {
						for _, p := range chosen {
							stop(p)
						}
					})
					gaps, waits = append(gaps, gap.Round(probeInterval)), append(waits, waited.Round(probeInterval))
					for _, p := range chosen {
						p.Kill()
					}
					c.Restart(b, chosen...)
				}
				b.Logf("root gaps %v; writable after %v", gaps, waits)
				b.ReportMetric(slices.Max(gaps).Seconds(), "s-root-gap")
				b.ReportMetric(slices.Max(waits).Seconds(), "s-until-writable")
			})
		}
	}
}

// measureOutage returns the longest time between two roots reaching a client, and
// the time until the last probed shard acknowledged a write sent after the fault.
func measureOutage(b *testing.B, c *e2e.Cluster, inject func()) (gap, waited time.Duration) {
	ctx, cancel := context.WithTimeout(b.Context(), outageTime+2*c.Spec.EpochInterval)
	defer cancel()
	var mu sync.Mutex
	var probing sync.WaitGroup
	// Every node is asked, so that the gap is the registry's and not one connection's.
	arrived := map[uint64]time.Time{}
	for _, p := range c.Nodes {
		probing.Go(func() {
			for next := uint64(0); ctx.Err() == nil; {
				root, err := c.Client.Root(ctx, client.FromNode(p.URL), client.MinEpoch(next))
				if err != nil {
					wait.For(ctx, probeInterval)
					continue
				}
				mu.Lock()
				if next = root.Epoch + 1; arrived[root.Epoch].IsZero() {
					arrived[root.Epoch] = time.Now()
				}
				mu.Unlock()
			}
		})
	}
	time.Sleep(c.Spec.EpochInterval)
	inject()
	stopped := time.Now()
	waits := slices.Repeat([]time.Duration{e2e.Patience}, probedShards)
	for n := 0; wait.For(ctx, probeInterval); n++ {
		writes := make([]client.Write, probedShards)
		for i := range writes {
			writes[i].Key = fmt.Append([]byte{byte(i * 256 / probedShards)}, "probe", n)
		}
		probing.Go(func() {
			_ = c.Client.Submit(ctx, writes, func(i int, r client.Result) {
				mu.Lock()
				defer mu.Unlock()
				if r.Outcome == client.Sealed {
					waits[i] = min(waits[i], time.Since(stopped))
				}
			})
		})
	}
	probing.Wait()
	mu.Lock()
	defer mu.Unlock()
	times := append(slices.SortedFunc(maps.Values(arrived), time.Time.Compare), time.Now())
	for i := 1; i < len(times); i++ {
		gap = max(gap, times[i].Sub(times[i-1]))
	}
	return gap, slices.Max(waits)
}
