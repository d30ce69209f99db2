package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// sendAsPrimary sends the backups of w's shard its next batch, in the primary's name. It
// returns the batch, whose attestations the model notes.
func (c *cluster) sendAsPrimary(w *write) *batch {
	s := shardOf(c.current, w.Key)
	return c.sendForged(s, s.Cut, &wire.Requests{Writes: []wire.Write{w.Write}}, w.Proof)
}

// TestR17NoBackupAttestsAReplayAfterASplit has the upper half's primary repeat a write that
// was sealed in the parent. A write as old that was never sealed shows that the backups can
// tell the two apart, and do not merely wait.
func TestR17NoBackupAttestsAReplayAfterASplit(t *testing.T) {
	t.Parallel()
	forget := func(c *cluster) {
		for range c.genesis.JudgedLag() + 4 {
			c.put(keyName(keyCount - 1))
		}
	}
	for name, meanwhile := range map[string]func(*cluster){
		"at once":           func(*cluster) {},
		"out of memory":     forget,
		"after a restart":   func(c *cluster) { forget(c); c.nodes[1].CutPower() },
		"after a lost disk": func(c *cluster) { forget(c); c.replaceDisk(c.harm(c.nodes[1]), sim.NewFiles()) },
	} {
		for kind, replay := range map[string]bool{"replay": true, "first": false} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				c, split := splittingWithWindow(t, oneShard.window)
				w := c.newWrite(keyName(keyCount - 1))
				if replay {
					w = c.put(w.Key)[0]
				}
				split()
				meanwhile(c)
				c.seals(3)
				c.everyReplicaServes()
				half := shardOf(c.current, w.Key)
				forged := c.sendAsPrimary(w)
				c.seals(6)
				if n := len(forged.attested); half.Shard == 0 || replay && n > 0 || !replay && n != 2 {
					t.Errorf("%d backups of shard %d attested it", n, half.Shard)
				}
				if blamed := c.sealers[0].sealer().State().IsFaulty(half.Primary); blamed != replay {
					t.Errorf("the primary is called faulty: %v", blamed)
				}
			})
		}
	}
}
