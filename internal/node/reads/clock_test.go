package reads_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestRegistryTimeFollowsNoticesButNotTheirDelays(t *testing.T) {
	const epoch, hour, day = 2 * time.Second, time.Hour, 24 * time.Hour
	type notices struct {
		count int
		// Since the notice before: when each is read, when it was sent, and its root's date.
		uptime, sent, root time.Duration
		age                time.Duration
		unsure             bool          // the sealer has never known the time
		want               time.Duration // the last root's age by RegistryTime
	}
	usual := notices{count: 1, uptime: epoch, sent: epoch, root: epoch}
	late := notices{count: 1, uptime: hour, sent: epoch, root: epoch, want: hour - epoch}
	for name, steps := range map[string][]notices{
		"one is late":                 {late},
		"many are late":               {usual, late, {count: 20, sent: epoch, root: epoch, want: hour - 21*epoch}},
		"the roots step back":         {{count: 1, uptime: epoch, sent: epoch, root: day}, {count: 1, uptime: epoch, sent: epoch, root: -day}},
		"a step back is heard late":   {usual, {count: 1, uptime: hour, sent: epoch, root: -day, want: hour - epoch}},
		"a step forth is heard late":  {usual, {count: 1, uptime: hour, sent: epoch, root: day, want: hour - epoch}},
		"an outage hides a step back": {usual, {count: 1, uptime: hour, sent: hour, root: epoch}},
		"a report was late":           {usual, {count: 1, uptime: hour, sent: epoch, root: hour}},
		"an age is too high":          {{count: 1, uptime: epoch, sent: epoch, root: epoch, age: day, want: day}, usual},
		"an unsure age is too low":    {usual, {count: 1, uptime: hour, sent: hour, root: epoch, unsure: true, want: hour - epoch}},
		"the uptime runs ahead":       {{count: 5, uptime: 2 * epoch, sent: 2 * epoch, root: epoch}},
	} {
		t.Run(name, func(t *testing.T) {
			c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}})
			c.RootTime = c.Nodes[0].Reads.Newest().Time
			var sentAt time.Duration
			for i, step := range steps {
				c.Tamper = func(n *wire.Notice) {
					if n.Age = step.age; !step.unsure {
						n.SentAfter = sentAt
					}
				}
				for range step.count {
					c.Wait(step.uptime)
					c.RootTime, sentAt = c.RootTime.Add(step.root), sentAt+step.sent
					c.Seal()
				}
				if got := c.Nodes[0].Reads.RegistryTime().Sub(c.RootTime); got != step.want {
					t.Fatalf("after step %d the root is %v old, want %v", i, got, step.want)
				}
			}
		})
	}
}
