package reads_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestRegistryTimeFollowsNoticesButNotTheirDelays(t *testing.T) {
	const epoch, day = 2 * time.Second, 24 * time.Hour
	type notices struct {
		count        int
		uptime, root time.Duration // since the notice before
		age          time.Duration
		want         time.Duration // the last root's age by RegistryTime
	}
	for name, steps := range map[string][]notices{
		"one is late":           {{count: 1, uptime: time.Hour, root: epoch, want: time.Hour - epoch}},
		"many are late":         {{count: 5, uptime: epoch, root: epoch}, {count: 1, uptime: time.Hour, root: epoch, want: time.Hour - epoch}, {count: 20, root: epoch, want: time.Hour - 21*epoch}},
		"the roots step back":   {{count: 1, uptime: epoch, root: day}, {count: 1, uptime: epoch, root: -day}},
		"an age is wrong":       {{count: 1, uptime: epoch, root: epoch, age: day, want: day}, {count: 6, uptime: epoch, root: epoch}},
		"the uptime runs ahead": {{count: 5, uptime: 2 * epoch, root: epoch, want: 5 * epoch}, {count: 6, uptime: epoch, root: epoch}},
	} {
		t.Run(name, func(t *testing.T) {
			c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}})
			c.RootTime = c.Nodes[0].Reads.Newest().Time
			for i, step := range steps {
				c.Tamper = func(n *wire.Notice) { n.Age = step.age }
				for range step.count {
					c.Wait(step.uptime)
					c.RootTime = c.RootTime.Add(step.root)
					c.Seal()
				}
				if got := c.Nodes[0].Reads.RegistryTime().Sub(c.RootTime); got != step.want {
					t.Fatalf("after step %d the root is %v old, want %v", i, got, step.want)
				}
			}
		})
	}
}
