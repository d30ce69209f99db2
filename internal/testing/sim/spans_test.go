package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file requires that an id's two minutes and the window's time are what they are said to be.

const idLife = 2 * time.Minute

func (c *cluster) seenAt(epoch uint64) time.Time { return c.epochs[epoch].seenAt }

// Shard 0 has no fault. The nodes that crash are those of the others.
func TestInterimSealsShortenNeitherAnIDsLifeNorTheWindow(t *testing.T) {
	l := oneShard
	l.nodes, l.shards, l.interval, l.window = 5, 4, 2*time.Second, 60
	c := scenario(t, l)
	late := c.newWrite(keyName(0))
	sealed := c.put(keyName(1))[0]
	began := c.seenAt(late.ID.Epoch)
	c.startWriting(c.interval / 8)
	for turn := 0; c.TrueTime().Sub(began) < idLife-8*c.interval; turn++ {
		c.nodes[3+turn%2].Kill()
		c.seals(4)
	}
	c.writeGap = 0
	if passed := c.epoch() - sealed.answer.Epoch; passed <= l.window {
		t.Fatalf("only %d epochs have passed", passed)
	}
	for _, w := range []*write{sealed, late} {
		// One of the last writes in the background may have the same key.
		if got := c.attempt(c.shard().Primary, w); got.Outcome != wire.Sealed && (w != late || got.Outcome != wire.Superseded) {
			t.Errorf("%v got %v/%v after %v", w, got.Outcome, got.Reason, c.TrueTime().Sub(began))
		}
	}
	if err := c.ask(c.nodes[0], c.keyAt(sealed.answer.Epoch, sealed.Key)); err != nil {
		t.Errorf("after %v: %v", c.TrueTime().Sub(began), err)
	}

	// Writes on either side of the limit get no honest primary accused.
	c.Run(idLife - c.TrueTime().Sub(began))
	var outcomes []wire.Outcome
	for range 12 {
		w := c.newWrite(keyName(2), func(w *wire.Write) { w.ID.Epoch = late.ID.Epoch + 6 })
		outcomes = append(outcomes, c.attempt(c.shard().Primary, w).Outcome)
		c.seals(1)
	}
	if faults := c.sealers[0].sealer().State().Faults; len(faults) > 0 || outcomes[0] != wire.Sealed || outcomes[11] != wire.Unknown {
		t.Errorf("the outcomes are %v, and the faults %v", outcomes, faults)
	}
	if c.ask(c.nodes[0], c.keyAt(sealed.answer.Epoch, sealed.Key)) == nil {
		t.Error("the window does not move")
	}
	c.finish()
}

func TestIDsOutlastAShortWindow(t *testing.T) {
	l := oneShard
	l.window = 3
	c := scenario(t, l)
	late := c.newWrite(keyName(0))
	sealed := c.put(keyName(1))[0]
	for c.TrueTime().Sub(c.seenAt(late.ID.Epoch)) < idLife*3/4 {
		c.put(keys(2, 12)...)
	}
	for _, p := range c.nodes {
		p.CutPower()
	}
	c.put(keyName(2))
	for _, w := range []*write{sealed, late} {
		if got := c.attempt(c.shard().Primary, w); got.Outcome != wire.Sealed {
			t.Errorf("%v got %v/%v", w, got.Outcome, got.Reason)
		}
	}
	c.finish()
}

// The primary knows that the old write was never sealed, but cannot show that to its only backup.
func TestAWriteThatNoBackupCanVetHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"it missed notices", "its source has died"} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.window = 150
			c := scenario(t, l)
			c.cutFrom(1, true)
			var old *write
			for range 3 * wire.MaxEarlier {
				old = c.newWrite(keyName(0))
				c.put(keyName(2))
			}
			c.put(keyName(2))
			c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
				_, ids := m.(*wire.IDs)
				return ids && name == "it missed notices"
			}
			c.everyReplicaServes()
			c.awaitPrimary(1)
			if name == "its source has died" {
				c.attempt(1, c.newWrite(keyName(3), func(w *wire.Write) { w.ID.Epoch = old.ID.Epoch }))
			}
			c.nodes[2].stop()
			c.replaceDisk(c.harm(c.nodes[1]), sim.NewFiles())
			c.Blocked = nil
			c.await("node 2 to recover", func() bool { return c.caughtUp(c.nodes[1]) })
			c.put(keyName(2))

			var waits []time.Duration
			for range 20 {
				c.submit(c.shard().Primary, old)
				c.Run(c.interval / 4)
				began := c.Now()
				c.put(keyName(1))
				waits = append(waits, c.Now()-began)
			}
			stalls := slices.DeleteFunc(slices.Clone(waits), func(d time.Duration) bool { return d < 3*c.interval })
			if len(stalls) > 0 {
				t.Errorf("other writes took %v", waits)
			}
			c.finish()
		})
	}
}
