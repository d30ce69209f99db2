package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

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

// A primary says that it refuses a write, and keeps it. Nothing that the publisher can send to others makes that refusal true.
func TestAWriteThatAPrimaryCalledRefusedIsNeverSealed(t *testing.T) {
	c := scenario(t, oneShard)
	kept := c.newWrite(keyName(0))
	for _, backup := range []wire.Peer{2, 3} {
		if got := c.attempt(backup, kept); got.Outcome != wire.Refused {
			t.Fatalf("%v answered %v", backup, got.Outcome)
		}
	}
	// The publisher tries to spend the id on a write that changes nothing, and the primary even lets it.
	spender := c.newWrite(kept.Key, func(w *wire.Write) { w.ID, w.Condition = kept.ID, wire.IfValueHash })
	if got := c.attempt(1, spender); got.Reason != wire.ConditionFailed {
		t.Fatalf("the second write got %v/%v", got.Outcome, got.Reason)
	}
	c.Run(100 * time.Second)
	var shown error
	if c.attempt(1, kept).Outcome == wire.Sealed {
		shown = errors.New("it is sealed 100 s after both backups refused it too, and after another write had its id")
	}
	known.Bug(t, "refused-write-is-applied-later", shown)
}

func TestTheFirstPlainWritesDelayNoOtherTransaction(t *testing.T) {
	t.Parallel()
	var shown error
	for seed := *firstSeed + 1; seed <= *firstSeed+8 && shown == nil; seed++ {
		shown = delayOfUntouchedTransactions(t, seed)
	}
	known.Bug(t, "plain-writes-slow-all-transactions", shown)
}

func TestEveryShardIsServedWhileNoSealerIsUp(t *testing.T) {
	t.Parallel()
	const seed = 902417
	var shown error
	l := mergingLayout(seed)
	l.unserved = func(shard uint32) { shown = fmt.Errorf("no member serves shard %d", shard) }
	runLayout(t, seed, l)
	known.Bug(t, "shard-unserved-without-sealers", shown)
}
