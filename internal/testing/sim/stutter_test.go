package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/testing/known"
)

// stutter pauses some nodes once, and then lets another run for only 30 ms in every 3 s, as one that swaps might.
// It returns an error if a write waits for much longer than the 8 s after which any member may take a shard.
func stutter(t *testing.T, pausedOnce int) error {
	t.Helper()
	const stop, run, patience = 3 * time.Second, 30 * time.Millisecond, 15 * time.Second
	c := newCostly(t)
	c.loadFactor = 0
	c.Run(10 * time.Second)
	for i := range pausedOnce {
		c.nodes[3*i].Pause(stop)
	}
	c.Run(stop + c.interval)
	first := len(c.sent)
	for range 12 {
		c.nodes[1].Pause(stop)
		c.Run(stop + run)
	}
	judged, slowest := c.sent[first:], time.Duration(0)
	c.Run(patience)
	for _, w := range judged {
		end := c.Now()
		if w.decided() {
			end = w.answeredAt
		}
		slowest = max(slowest, end-w.bornAt)
	}
	t.Logf("the slowest of %d writes took %v", len(judged), slowest)
	if slowest > patience {
		return fmt.Errorf("a write waited for %v", slowest)
	}
	return nil
}

func TestAStutteringPrimaryLosesItsShards(t *testing.T) {
	t.Parallel()
	t.Run("within the budget", func(t *testing.T) {
		if err := stutter(t, 0); err != nil {
			t.Error(err)
		}
	})
	t.Run("with the budget spent", func(t *testing.T) {
		known.Bug(t, "stuttering-primary-keeps-its-shards", stutter(t, 3))
	})
}
