package sim_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// TestOldIDsAreRecalled sends writes whose ids have left every replica's memory. The
// model fails the test if one is applied twice, or gets another answer than its first.
func TestOldIDsAreRecalled(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){
		"from the store": func(*cluster) {},
		"from a peer": func(c *cluster) {
			// The primary has lost its notes, and one backup's word is all that it can get.
			c.nodes[0].CutPower()
			c.replaceDisk(c.harm(c.nodes[0]), sim.NewFiles())
			c.awaitPrimary(2, 3)
			c.awaitPrimary(1)
			c.nodes[2].Pause(patience)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			late := c.newWrite(keyName(0))
			sealed := c.put(keyName(1))[0]
			for range c.genesis.JudgedLag() + 4 {
				c.put(keyName(2))
			}
			meanwhile(c)
			for _, w := range []*write{sealed, late} {
				if got := c.attempt(1, w); got.Outcome != wire.Sealed {
					t.Errorf("%v got %v/%v", w, got.Outcome, got.Reason)
				}
			}
			c.finish()
		})
	}
}

// TestOldIDsOutliveTheirReplicas has a write sealed and another held back, lets their ids
// leave memory, and sends both once every replica has had a gap or a new disk.
func TestOldIDsOutliveTheirReplicas(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster, *process){
		"each is wiped in turn": func(c *cluster, p *process) { c.replaceDisk(p, sim.NewFiles()) },
		"each misses cuts in turn": func(c *cluster, p *process) {
			p.stop()
			for range 3 {
				c.put(keyName(2))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.window = 150
			c := scenario(t, l)
			late := c.newWrite(keyName(0))
			sealed := c.put(keyName(1))[0]
			for range c.genesis.JudgedLag() + 4 {
				c.put(keyName(2))
			}
			for _, p := range c.nodes {
				fault(c, p)
				p.resume()
				c.everyReplicaServes()
				for range 20 {
					c.put(keyName(2))
				}
			}
			c.awaitPrimary(1)
			for _, w := range []*write{sealed, late} {
				if got := c.attempt(1, w); got.Outcome != wire.Sealed {
					t.Errorf("%v got %v/%v", w, got.Outcome, got.Reason)
				}
			}
			c.finish()
		})
	}
}

func TestAnIDIsNotTooOldWhileItsOnlyHolderIsDown(t *testing.T) {
	l := oneShard
	l.window = 150
	c := scenario(t, l)
	sealed := c.put(keyName(1))[0]
	for range c.genesis.JudgedLag() + 4 {
		c.put(keyName(2))
	}
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, ids := m.(*wire.IDs)
		return ids
	}
	for _, p := range c.nodes[:2] {
		c.replaceDisk(p, sim.NewFiles())
		c.everyReplicaServes()
	}
	c.awaitPrimary(1)
	c.nodes[2].stop()
	c.Blocked = nil
	for range 10 {
		if got := c.attempt(1, sealed); got.Reason != wire.Recovering {
			t.Fatalf("%v got %v/%v", sealed, got.Outcome, got.Reason)
		}
		c.seals(2)
	}
	c.nodes[2].resume()
	c.everyReplicaServes()
	got := c.attempt(1, sealed)
	if got.Reason == wire.Recovering { // The primary rests between recalls, and holds back no write that has waited so long.
		c.seals(1)
		got = c.attempt(1, sealed)
	}
	if got.Outcome != wire.Sealed {
		t.Errorf("%v got %v/%v", sealed, got.Outcome, got.Reason)
	}
}

// A backup that cannot recall the ids which its primary went by attests nothing, for as long as they last.
func TestTheIDsOfAFirstCutThatWasReplayedAreRecalled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, *firstSeed, oneShard)
	late := c.newWrite(keyName(0))
	c.put(keyName(1))
	// No store has the cut yet.
	for _, p := range c.nodes {
		p.CutPower()
	}
	c.replaceDisk(c.harm(c.nodes[2]), sim.NewFiles())
	c.heal()
	c.everyReplicaServes()
	c.awaitPrimary(1)
	c.nodes[1].stop()
	if got := c.attempt(1, late); got.Outcome != wire.Sealed {
		t.Errorf("%v got %v/%v", late, got.Outcome, got.Reason)
	}
	c.finish()
}
