package sim_test

import (
	"bytes"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// These scenarios check that an epoch of the window which is down to one copy gets another (R16).

// writeEpochs returns some epochs, with and without writes.
func (c *cluster) writeEpochs(n int) (epochs []uint64) {
	first := c.epoch()
	for i := range n {
		c.put(keys(7*i, 7*i+20)...)
		c.seals(uint64(i % 3))
	}
	for epoch := first; epoch <= c.epoch(); epoch++ {
		epochs = append(epochs, epoch)
	}
	return epochs
}

// blockScarceCopies is for tests of the count, whose scarce epochs would otherwise be copied before they look.
func (c *cluster) blockScarceCopies() {
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, asks := m.(*wire.ScarceRequest)
		return asks
	}
}

// twoProve requires that two running nodes have all the records of each shard at the epochs.
func (c *cluster) twoProve(epochs ...uint64) {
	c.t.Helper()
	for _, epoch := range epochs {
		for _, then := range c.epochs[epoch].shards {
			if provers := c.provers(epoch, then); provers < 2 {
				c.t.Fatalf("%d nodes prove shard %d at epoch %d", provers, then.Shard, epoch)
			}
		}
	}
}

func (c *cluster) provers(epoch uint64, then *ledger.Shard) (count int) {
	for _, p := range c.nodes {
		if p.node() != nil && c.ask(p, c.recount(epoch, then)) == nil {
			count++
		}
	}
	return count
}

func TestTheWindowSurvivesDisksReplacedInTurn(t *testing.T) {
	l := oneShard
	l.shards, l.window = 2, 500
	c := scenario(t, l)
	epochs := c.writeEpochs(10)
	for _, p := range c.nodes {
		c.wipeNodes(p.ID)
		if c.seals(16); len(c.health().Awaited) > 0 {
			t.Fatalf("after the new disk of %v, %+v are awaited", p.ID, c.health().Awaited)
		}
	}
	// A start forgets what was copied, and must find it again.
	c.nodes[0].stop()
	c.nodes[0].resume()
	c.wipeNodes(2)
	c.seals(32)
	c.twoProve(epochs...)
}

func TestEpochsThatAMemberSkippedAreCopiedWhenAnotherIsCutOff(t *testing.T) {
	l := oneShard
	l.window = 500
	c := scenario(t, l)
	c.nodes[2].stop()
	epochs := c.writeEpochs(10)
	c.nodes[2].resume()
	c.everyReplicaServes()
	c.isolate(2)
	c.seals(20)
	c.nodes[0].stop()
	for _, epoch := range epochs {
		c.must(c.ask(c.nodes[2], c.recount(epoch, c.epochs[epoch].shards[0])))
	}
}

// A repair mends only the newest cut, so the value that an earlier epoch had stays spoiled.
func TestEpochsFromBeforeARepairOfDamageCountOnlyOnceChecked(t *testing.T) {
	l := oneShard
	l.window = 500
	c := scenario(t, l)
	p, old, last := c.nodes[1], c.put(keyName(2))[0], c.put(keyName(2))[0]
	c.seals(62) // The WAL lets go of the batches.
	p.stop()
	for _, w := range []*write{old, last} {
		for _, files := range []string{".rows", ".table"} {
			c.edit(p, files, func(data []byte) []byte { return bytes.ReplaceAll(data, w.Value, make([]byte, len(w.Value))) })
		}
	}
	p.resume()
	c.seals(2)
	_ = c.ask(p, c.keyAt(c.epoch()-1, last.Key))
	c.await("the damage to be found", func() bool { return p.node().Status().Damaged > 0 })
	c.everyReplicaServes()
	c.wipeNodes(3)
	c.seals(24)
	c.twoProve(old.answer.Epoch)
}

func TestTheLastCopyOfAMissedCutWaitsForSealersThatDoNotNameIt(t *testing.T) {
	c, _ := splittingWithWindow(t, 500)
	w := c.missSeal(c.nodes[1].stop)
	seq := c.epochs[w.answer.Epoch].shards[0].Cut.Seq
	c.blockRepairsTo(seq)
	c.wipeNodes(1, 3)
	c.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
		_, asks := m.(*wire.EpochRequest)
		return asks && from == 2
	}
	c.nodes[1].resume()
	c.seals(40)
	c.heal()
	c.proves(c.nodes[1], w)
}
