package sim_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file holds what the directed scenarios share. The model checks them as it
// does the seeds.

// scenario returns a cluster that has sealed a write to each key, and in which
// node 1 leads shard 0.
func scenario(t *testing.T, l layout) *cluster {
	t.Parallel()
	return seededScenario(t, *firstSeed, l)
}

func seededScenario(t *testing.T, seed uint64, l layout) *cluster {
	c := newCluster(t, seed, l)
	c.put(keys(0, keyCount)...)
	c.awaitPrimary(1)
	c.everyReplicaServes()
	return c
}

// finish heals the cluster and requires that it settles.
func (c *cluster) finish() {
	c.t.Helper()
	c.heal()
	c.settle()
}

func keys(from, to int) (list [][]byte) {
	for i := from; i < to; i++ {
		list = append(list, keyName(i))
	}
	return list
}

func (c *cluster) shard() *ledger.Shard { return c.current[0] }

// awaitPrimary waits until one of the given nodes leads shard 0, and knows it.
func (c *cluster) awaitPrimary(candidates ...wire.Peer) {
	c.t.Helper()
	c.await(fmt.Sprint("one of ", candidates, " to lead"), func() bool {
		id := c.shard().Primary
		return slices.Contains(candidates, id) && c.process(id).node() != nil && c.process(id).node().Status().Primaries > 0
	})
}

// attempt sends a write to one node, and waits for the answer.
func (c *cluster) attempt(to wire.Peer, w *write) wire.Result {
	c.t.Helper()
	before := w.answers
	c.submit(to, w)
	c.await(fmt.Sprint("an answer to ", w), func() bool { return w.answers > before })
	return w.last
}

func (c *cluster) refuses(to wire.Peer, want wire.Reason) {
	c.t.Helper()
	if got := c.attempt(to, c.newWrite(keyName(0))); got.Outcome != wire.Refused || got.Reason != want {
		c.t.Errorf("%v answered %v/%v, want refused/%v", to, got.Outcome, got.Reason, want)
	}
}

// proves requires that p comes to prove an acknowledged write at its epoch.
func (c *cluster) proves(p *process, w *write) {
	c.t.Helper()
	if !bytes.Equal(c.epochs[w.answer.Epoch].records[string(w.Key)], w.Value) {
		c.t.Fatalf("%v is not in epoch %d", w, w.answer.Epoch)
	}
	c.serves(p, c.keyAt(w.answer.Epoch, w.Key))
}

func (c *cluster) serves(p *process, r reading) {
	c.t.Helper()
	deadline := c.Now() + patience
	for err := c.ask(p, r); err != nil; err = c.ask(p, r) {
		if c.Run(c.interval / 4); c.Now() > deadline {
			c.t.Fatalf("%v still refuses: %v\n%s", p.ID, err, c.describe())
		}
	}
}

// standsStill requires that roots keep coming, and that shard 0 does not move.
func (c *cluster) standsStill() {
	c.t.Helper()
	c.seals(2)
	cut := c.shard().Cut
	if c.rootsKeepTime(12); c.shard().Cut != cut {
		c.t.Errorf("the shard went from batch %d to %d without a quorum", cut.Seq, c.shard().Cut.Seq)
	}
}

// rootsKeepTime requires that each of the next epochs comes on time (R3).
func (c *cluster) rootsKeepTime(epochs int) {
	c.t.Helper()
	for range epochs {
		start := c.Now()
		if c.seals(1); c.Now()-start > c.interval+100*time.Millisecond {
			c.t.Fatalf("epoch %d took %v of simulated time", c.epoch(), c.Now()-start)
		}
	}
}
