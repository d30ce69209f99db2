package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// These stories are of primaries that live, and are judged by the work that they get sealed.

// Nothing that the client sends to node 1 arrives, and it appeals when its patience ends.
func TestAPrimaryThatOrdersOnlyAppealsLosesTheShard(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patience      time.Duration
		trickles, txn bool
		busy          bool // others have the key in every epoch
	}{
		"it says overloaded":                   {patience: 10 * time.Second},
		"it says nothing":                      {patience: 30 * time.Second},
		"it says forbidden":                    {patience: time.Second},
		"it lets a few writes by":              {patience: 10 * time.Second, trickles: true},
		"it says forbidden, and lets a few by": {patience: 3 * time.Second, trickles: true},
		"it drops only transactions":           {patience: 10 * time.Second, trickles: true, txn: true},
		"its clients appeal at once":           {trickles: true},
		"they appeal transactions at once":     {trickles: true, txn: true},
		"it drops one writer of a busy key":    {patience: 10 * time.Second, txn: true, busy: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, usualEpochs(oneShard))
			for i := time.Duration(0); test.busy && i < 180; i++ {
				c.After(i*time.Second, func() { c.submitTxn(c.newTxn(putOp(2))) })
			}
			for began := c.Now(); c.shard().Primary == 1; c.Run(time.Second) {
				if c.Now()-began > 3*time.Minute {
					t.Fatal("the censor still leads")
				}
				w, x := c.newWrite(keyName(0)), c.newTxn(putOp(2), putOp(3))
				if test.trickles {
					c.submit(1, c.newWrite(keyName(1)))
				}
				if c.Run(test.patience); test.txn {
					c.appealTxn(x)
				} else {
					c.appeal(w, 2, 3)
				}
				c.await("the appeal's end", func() bool { return w.decided() || x.answer.Outcome == wire.Sealed })
			}
			if t.Log("it lost the shard at", c.Now()); c.RunUntil(time.Minute, func() bool { return c.shard().Primary == 1 }) {
				t.Error("the censor leads again")
			}
		})
	}
}

func TestAPublisherThatAppealsWithoutCauseMovesAShardAtMostTwice(t *testing.T) {
	c := scenario(t, usualEpochs(oneShard))
	generation := c.shard().Generation
	for range 40 {
		w := c.newWrite(keyName(0))
		c.Run(10 * time.Second)
		for _, member := range c.shard().Members {
			if member != c.shard().Primary {
				c.appeal(w, member)
			}
		}
	}
	if got := c.shard().Generation - generation; got > 2 {
		t.Errorf("the shard went through %d generations", got)
	}
}

// A key takes one transaction an epoch, so each of its many writers runs out of patience.
func TestAppealsForABusyKeyMoveNoShard(t *testing.T) {
	c := scenario(t, usualEpochs(oneShard))
	generation := c.shard().Generation
	var waiting, appealed []*txn
	for i := range 90 {
		for range 3 {
			waiting = append(waiting, c.newTxn(putOp(2)))
			c.submitTxn(waiting[len(waiting)-1])
		}
		if i >= 6 && i%3 == 0 {
			lost := waiting[slices.IndexFunc(waiting, func(x *txn) bool { return x.ID.Epoch+6 >= c.epoch() && x.open[0] == 0 })]
			appealed = append(appealed, lost)
			c.appealTxn(lost)
		}
		c.Run(c.interval)
	}
	if c.shard().Generation != generation || appealed[20].answer.Outcome != wire.Sealed {
		t.Errorf("an appeal ended as %+v\n%s", appealed[20].answer, c.describe())
	}
}

// The primary refuses further writes to such a key, so no batch has them before their appeals.
func TestAppealsForACrowdedKeptKeyMoveNoShard(t *testing.T) {
	l := usualEpochs(oneShard)
	l.memoryBytes = 64 << 20
	c := withHistory(scenario(t, l))
	generation := c.shard().Generation
	for range 12 {
		var last *write
		for range wire.MaxParts/2 + 1 {
			last = c.newWrite(keyName(1))
			c.submit(1, last)
		}
		if c.Run(9 * time.Second); last.last.Reason != wire.Overloaded {
			t.Fatalf("one write too many got %+v\n%s", last.last, c.describe())
		}
		c.appeal(last, 2, 3)
	}
	if c.shard().Generation != generation {
		t.Errorf("the shard has moved\n%s", c.describe())
	}
}

// The other shard gets each part only with the appeal, as when its key is busy.
func TestAppealsOfPartsThatAPrimaryHasOfferedDoNotCountAgainstIt(t *testing.T) {
	l := usualEpochs(oneShard)
	l.shards = 2
	c := scenario(t, l)
	generation := c.current[0].Generation
	for range 12 {
		x := c.crossTxn()
		c.submitTxn(x, c.current[1].Shard)
		c.Run(10 * time.Second)
		c.appealTxn(x)
		c.seals(2)
	}
	if c.current[0].Generation != generation {
		t.Errorf("the shard has moved\n%s", c.describe())
	}
}

func TestANewLeadingSealerRemembersACensor(t *testing.T) {
	c := scenario(t, oneShard)
	c.censor(1)
	w := c.newWrite(keyName(0))
	c.Run(c.interval)
	c.appeal(w, 2, 3)
	c.awaitPrimary(2, 3)
	for _, p := range c.sealers {
		p.Kill()
	}
	if c.seals(20); c.shard().Primary == 1 {
		t.Fatal("the censor leads again")
	}
	c.leadingSealer().sealer().Amend(wire.Amendment{Undrain: 1})
	c.awaitPrimary(1)
}

// Its link from the backups loses the appeals, as a full queue does. It has sealed nothing meanwhile.
func TestAPrimaryThatSealedNoLaterWorkKeepsItsOtherShards(t *testing.T) {
	l := oneShard
	l.shards = 4
	c := scenario(t, l)
	c.censor(1)
	w := c.newWrite(keyName(0))
	c.Run(c.interval)
	c.appeal(w, 2, 3)
	if c.Run(appealWait); w.answer.Outcome != wire.Sealed {
		t.Errorf("the write ended as %+v", w.answer)
	}
	c.nodes[0].Pause(5 * time.Second)
	if c.seals(30); c.shard().Primary == 1 || c.current[3].Primary != 1 {
		t.Errorf("node 1 should lead shard 3, and not shard 0\n%s", c.describe())
	}
}

// The check of a large appeal must not wait behind other jobs, or later writes would overtake it.
func TestABusyPrimaryOrdersAnAppealBeforeLaterWrites(t *testing.T) {
	l := oneShard
	l.memoryBytes = 32 << 20
	c := scenario(t, l)
	c.nodes[0].UpkeepTime = 5 * time.Second
	w := c.newWrite(keyName(0), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, 256<<10)...) })
	c.Run(c.interval)
	c.appeal(w, 2, 3)
	c.Run(2 * c.interval)
	later := c.newWrite(keyName(0))
	c.submit(1, later)
	if c.await("both writes", func() bool { return w.decided() && later.decided() }); later.answer.Outcome != wire.Sealed || w.answer.Epoch > later.answer.Epoch {
		t.Errorf("the appeal ended as %+v, and a later write as %+v", w.answer, later.answer)
	}
}

func TestNoPrimaryIsBannedForOffersThatAllAreTooSlowToMake(t *testing.T) {
	c := scenario(t, usualEpochs(oneShard))
	x := c.newTxn(putOp(2), putOp(3))
	for _, p := range c.nodes {
		p.BatchTime = 12 * time.Second
	}
	c.Run(c.interval)
	c.appealTxn(x)
	c.Run(30 * time.Second)
	for _, p := range c.nodes {
		p.BatchTime = 0
	}
	c.Run(20 * time.Second)
	c.awaitPrimary(1)
}

// clogStores has some nodes' stores hang beside working logs, under a load that fills their queues.
func clogStores(t *testing.T, nodes int) *cluster {
	l := oneShard
	l.shards, l.planner = 6, newPlanner
	c := scenario(t, l)
	for _, p := range c.nodes[:nodes] {
		p.slowStore(time.Hour)
	}
	for range 40 {
		for _, s := range c.current {
			c.submit(s.Primary, c.newWrite(c.keyIn(s, '#'), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, 128<<10)...) }))
		}
		c.Run(c.interval)
	}
	return c
}

func TestPrimariesLeaveANodeWhoseStoreHangs(t *testing.T) {
	if c := clogStores(t, 1); c.nodes[0].node().Status().Primaries > 0 {
		t.Errorf("it still leads\n%s", c.describe())
	}
}

func TestPrimariesStayWhenEveryStoreHangs(t *testing.T) {
	c := clogStores(t, 3)
	before := c.current
	c.Run(2 * time.Minute)
	for i, s := range c.current {
		if s.Primary != before[i].Primary {
			t.Errorf("shard %d went from %v to %v", s.Shard, before[i].Primary, s.Primary)
		}
	}
}
