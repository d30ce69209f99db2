package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// These scenarios show bugs that are still open.

// Nodes 1 and 3 attest a write. Node 3 starts again with a damaged store, and is repaired from node 1,
// which gives no ids and then loses its disk.
func TestIDsOutliveARestartBeforeARepair(t *testing.T) {
	l := oneShard
	l.window = 150
	c := scenario(t, l)
	c.seals(62) // The WAL lets go of the batches.
	p := c.nodes[2]
	c.nodes[1].stop()
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, ids := m.(*wire.IDs)
		return ids
	}
	w, cut := c.newWrite(keyName(0)), c.shard().Cut
	c.submit(1, w)
	c.await("the seal", func() bool { return c.shard().Cut != cut })
	p.stop()
	for _, path := range p.storeFiles("") {
		c.must(p.Disk.Files.FS().Remove(path))
	}
	p.resume()
	c.serves(p, c.recount(c.epoch(), c.shard()))
	c.seals(2)
	c.replaceDisk(c.nodes[0], sim.NewFiles())
	c.Blocked = nil
	c.nodes[1].resume()
	c.everyReplicaServes()
	c.awaitPrimary(1)
	// The model would fail the test for this answer, so the retry goes past it.
	got := wire.Result{Reason: wire.Recovering}
	for got.Reason == wire.Recovering && !c.expired(w) {
		answered := false
		c.seals(1)
		c.nodes[0].node().Submit([]wire.Write{w.Write}, func(_ int, r wire.Result) { got, answered = r, true })
		c.await("the answer", func() bool { return answered })
	}
	var shown error
	if got.Reason == wire.IDTooOld && !c.expired(w) {
		shown = fmt.Errorf("its id was called too old after %v", c.Now()-w.bornAt)
	} else if got.Outcome != wire.Sealed {
		t.Errorf("%v got %v/%v", w, got.Outcome, got.Reason)
	}
	known.Bug(t, "restart-before-repair-loses-ids", shown)
}

// Each shard has few pages. A third of the transactions share a key with plain writes, and the others have only new keys.
func TestPlainWritesDelayOnlyTheTransactionsThatShareTheirKeys(t *testing.T) {
	l := apart
	l.memoryBytes, l.pageRecords = 64<<20, 128
	c := scenario(t, l)
	fresh := func(near int) wire.Op { return wire.Op{Key: fmt.Append(keyName(near), c.Rand.Uint64())} }
	var txns, untouched []*txn
	for range 12 {
		c.justAfterASeal()
		for i := range 30 {
			if i%3 == 0 {
				txns = append(txns, c.newTxn(putOp(c.Rand.IntN(8)), fresh(highKey)))
			} else {
				x := c.newTxn(fresh(lowKey), fresh(highKey))
				txns, untouched = append(txns, x), append(untouched, x)
			}
		}
		for key := range 8 {
			if c.Chance(40) {
				c.submit(c.shard().Primary, c.newWrite(keyName(key)))
			}
		}
		for _, x := range txns {
			if x.epoch == 0 && slices.Contains(x.open, 0) {
				c.submitTxn(x)
			}
		}
	}
	c.seals(4)
	var waits []uint64
	for _, x := range untouched {
		if x.epoch == 0 {
			waits = append(waits, c.epoch()+1-x.ID.Epoch)
		} else {
			waits = append(waits, x.epoch-x.ID.Epoch)
		}
	}
	slices.Sort(waits)
	var shown error
	// Without the plain writes, none takes more than two epochs.
	if p90 := waits[len(waits)*9/10]; p90 > 2 {
		shown = fmt.Errorf("a tenth of the transactions of new keys took %d epochs or more", p90)
	}
	known.Bug(t, "plain-writes-slow-all-transactions", shown)
}
