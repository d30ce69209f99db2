package sim_test

import (
	"fmt"
	"testing"
	"time"
)

// A rhythm is that of a process that runs only now and then, as one that swaps might.
type rhythm struct{ stop, run time.Duration }

// stutter keeps some nodes to a rhythm for 40 s, and returns how long the slowest write of that time took.
func (c *costly) stutter(r rhythm, nodes ...*process) (slowest time.Duration) {
	first := len(c.sent)
	for range 40 * time.Second / (r.stop + r.run) {
		for _, p := range nodes {
			p.Pause(r.stop)
		}
		c.Run(r.stop + r.run)
	}
	judged := c.sent[first:]
	c.Run(15 * time.Second)
	for _, w := range judged {
		end := c.Now()
		if w.decided() {
			end = w.answeredAt
		}
		slowest = max(slowest, end-w.bornAt)
	}
	return slowest
}

// No write may wait much longer than the 8 s after which any member may take a shard. Three nodes that pause once spend the budget.
func TestAStutteringPrimaryLosesItsShards(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, tc := range []struct {
		rhythm
		pausedOnce int
	}{
		{rhythm{3000 * ms, 30 * ms}, 0},
		{rhythm{3000 * ms, 30 * ms}, 3},
		{rhythm{5000 * ms, 100 * ms}, 3},
		{rhythm{2500 * ms, 300 * ms}, 3},
		{rhythm{3000 * ms, 1000 * ms}, 3},
		{rhythm{600 * ms, 10 * ms}, 3},
	} {
		t.Run(fmt.Sprintf("for %v after each %v, when %d have paused", tc.run, tc.stop, tc.pausedOnce), func(t *testing.T) {
			c := newCostly(t)
			c.loadFactor = 0
			c.Run(10 * time.Second)
			for i := range tc.pausedOnce {
				c.nodes[3*i].Pause(3 * time.Second)
			}
			c.Run(3*time.Second + c.interval)
			slowest := c.stutter(tc.rhythm, c.nodes[1])
			if t.Logf("the slowest write took %v", slowest); slowest > 15*time.Second {
				t.Fail()
			}
		})
	}
}

func TestNodesThatStutterTogetherDoNotPassShardsAround(t *testing.T) {
	c := newCostly(t)
	c.loadFactor = 0
	c.Run(10 * time.Second)
	slowest := c.stutter(rhythm{900 * time.Millisecond, 100 * time.Millisecond}, c.nodes...)
	if c.moves > 0 || slowest > 15*time.Second {
		t.Errorf("%d shards moved, and the slowest write took %v", c.moves, slowest)
	}
}
