package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// apart has three shards on five nodes, and node 1 leads the first.
var apart = layout{sealers: 3, nodes: 5, shards: 3, pageRecords: 8, interval: time.Second, window: 40, memoryBytes: 1 << 20}

// Of its shards, the first has the keys from 0 and is on nodes 1 to 3, and the last has those from 64, on nodes 3 to 5.
const lowKey, highKey = 1, keyCount - 1

func putOp(key int) wire.Op { return wire.Op{Key: keyName(key)} }

func (c *cluster) crossTxn() *txn { return c.newTxn(putOp(lowKey), putOp(highKey)) }

// justAfterASeal waits until the nodes have heard of a new epoch, but have yet to begin their rounds, and returns it.
func (c *cluster) justAfterASeal() uint64 {
	c.seals(1)
	c.Run(c.interval / 25)
	return c.epoch()
}

func (c *cluster) awaitAnswers(x *txn, n int) {
	c.t.Helper()
	c.await("the answers to "+x.String(), func() bool { return len(x.answers) >= n })
}

func TestATransactionTakesOneEpochAndNoReaderIsTurnedAway(t *testing.T) {
	c := scenario(t, apart)
	for _, p := range c.nodes {
		p.JobTime = 20 * time.Millisecond
	}
	for range 10 {
		sent, x := c.justAfterASeal(), c.crossTxn()
		c.submitTxn(x)
		// Each holder is asked as soon as it shows the epoch.
		waiting := slices.Clone(c.nodes[:3])
		for len(waiting) > 0 {
			var i int
			c.await("the epoch", func() bool {
				i = slices.IndexFunc(waiting, func(p *process) bool { return p.node().Reads().Newest().Epoch > sent })
				return i >= 0
			})
			if err := c.keyAt(sent+1, keyName(lowKey))(waiting[i].node().Reads()); err != nil {
				t.Fatalf("%v: %v", waiting[i].ID, err)
			}
			waiting = slices.Delete(waiting, i, i+1)
		}
		if c.awaitAnswers(x, 2); x.answer != (wire.Result{Outcome: wire.Sealed, Epoch: sent + 1}) {
			t.Fatalf("sent after epoch %d, and got %+v", sent, x.answers)
		}
	}
}

func TestADeadPartnerDelaysNoPlainWriteAndOtherTransactionsBriefly(t *testing.T) {
	c := scenario(t, apart)
	c.nodes[3].stop()
	c.nodes[4].stop()
	c.seals(4)
	var stranded, others []*txn
	for i := range 12 {
		sent := c.justAfterASeal()
		// All three write one page, and the plain write has the very key of the stranded part.
		x, y, w := c.crossTxn(), c.newTxn(wire.Op{Key: append(keyName(lowKey), byte(i))}), c.newWrite(keyName(lowKey+i%2))
		c.submitTxn(x)
		c.submitTxn(y)
		if got := c.attempt(1, w); got != (wire.Result{Outcome: wire.Sealed, Epoch: sent + 1}) {
			t.Fatalf("a write after epoch %d got %+v", sent, got)
		}
		stranded, others = append(stranded, x), append(others, y)
	}
	c.seals(5)
	for i, x := range stranded {
		if !slices.Contains(x.answers, wire.Result{Outcome: wire.Refused, Reason: wire.Conflict}) || x.epoch != 0 {
			t.Errorf("%v got %+v", x, x.answers)
		}
		if y := others[i]; y.epoch == 0 || y.epoch > y.ID.Epoch+2 {
			t.Errorf("%v was sent after epoch %d, and got %+v", y, y.ID.Epoch, y.answers)
		}
	}
	c.finish()
}

func TestOfRivalTransfersOneCommitsAndTheOthersFreeTheirKeys(t *testing.T) {
	c := scenario(t, apart)
	sent := c.justAfterASeal()
	rivals := []*txn{c.transfer(0, 11), c.transfer(0, 10), c.transfer(0, 9)}
	for _, x := range rivals {
		c.submitTxn(x)
	}
	var epochs []uint64
	for _, x := range rivals {
		c.awaitAnswers(x, 2)
		epochs = append(epochs, x.epoch)
	}
	if slices.Sort(epochs); !slices.Equal(epochs, []uint64{0, 0, sent + 1}) || c.epoch() != sent+2 {
		t.Errorf("sent after epoch %d, applied in %v, and all answered in %d", sent, epochs, c.epoch())
	}
}

func TestAPartForAnotherRangeIsRefused(t *testing.T) {
	c, split := splitting(t)
	x := c.newTxn(wire.Op{Kind: wire.OpDelete, Key: keyName(lowKey)}, wire.Op{Kind: wire.OpDelete, Key: keyName(highKey)})
	split()
	c.seals(1)
	c.submitPart(c.shard().Primary, x, x.Part(nil, nil))
	if c.awaitAnswers(x, 1); x.answer != (wire.Result{Outcome: wire.Refused, Reason: wire.NotPrimary}) {
		t.Errorf("got %+v", x.answer)
	}
}

func TestAShardThatOffersInEveryEpochSplitsWithoutDelay(t *testing.T) {
	c, split := splittingOf(t, usualEpochs(oneShard), 3)
	var transact func()
	transact = func() {
		c.submitTxn(c.newTxn(putOp(c.Rand.IntN(keyCount))))
		c.After(c.interval/4, transact)
	}
	transact()
	c.seals(2)
	before := c.Now()
	if split(); c.Now() > before+2*c.interval+c.interval/20 {
		t.Errorf("the split took %v", c.Now()-before)
	}
}

func TestT8NoBackupAttestsATransactionThatItsParentTook(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){
		"at once":           func(*cluster) {},
		"after a restart":   func(c *cluster) { c.nodes[1].CutPower() },
		"after a lost disk": func(c *cluster) { c.replaceDisk(c.harm(c.nodes[1]), sim.NewFiles()) },
	} {
		for kind, replay := range map[string]bool{"replay": true, "first": false} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				c, split := splittingWithWindow(t, oneShard.window)
				x := c.crossTxn()
				if replay {
					x = c.commit(c.crossTxn)
				}
				split()
				for range c.genesis.JudgedLag() + 4 {
					c.commit(c.crossTxn)
				}
				meanwhile(c)
				c.seals(3)
				c.everyReplicaServes()
				forged := c.replayPart(shardOf(c.current, keyName(highKey)), x)
				if c.seals(6); replay && len(forged.attested) > 0 || !replay && len(forged.attested) != 2 {
					t.Errorf("%d backups attested it", len(forged.attested))
				}
			})
		}
	}
}

// Node 2 attests the offers and hears of no seal, and in the end only its WAL has them (R9, R16).
func TestT7ANodeThatMissedASealGetsItsCommitBatchFromTheSealers(t *testing.T) {
	c, _ := splittingWithWindow(t, 150)
	c.nodes[2].stop()
	c.seals(2)
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && from == 2 && len(r.Attestations) > 0 {
			c.onSend = nil
			c.After(c.MaxDelay, c.nodes[1].stop)
		}
	}
	x := c.commit(c.crossTxn)
	c.nodes[2].resume()
	for range 2 {
		c.put(keyName(lowKey))
	}
	c.wipeNodes(1, 3)
	c.heal()
	c.serves(c.nodes[1], c.keyAt(x.epoch, keyName(lowKey)))
}

func TestT7ATransactionOutlastsAPowerCutBeforeAnyNodeHearsOfIt(t *testing.T) {
	c := scenario(t, apart)
	c.justAfterASeal()
	x := c.crossTxn()
	c.submitTxn(x)
	c.await("the seal", func() bool { return x.epoch != 0 })
	disaster(c, nil)
	c.seals(4)
	c.commit(func() *txn { return x })
	c.finish()
}

func TestT7ALearnerThatMissesNoticesNeedsNoRepair(t *testing.T) {
	l := oneShard
	l.nodes, l.planner = 4, func(*cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, _ *health.Tracker) []ledger.Change {
			return []ledger.Change{{Kind: ledger.AddLearner, Generation: s.Shard(0).Generation, Node: 4}}
		})
	}
	c := scenario(t, l)
	c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		notice, ok := m.(*wire.Notice)
		return ok && to == 4 && notice.Epoch%2 == 0
	}
	before := c.nodes[3].node().Status().Repairs
	for range 8 {
		c.commit(c.crossTxn)
	}
	if c.finish(); c.nodes[3].node().Status().Repairs != before || len(c.shard().Learners) != 1 {
		t.Errorf("it was repaired %d times", c.nodes[3].node().Status().Repairs-before)
	}
}

// The upper part is never sent, so whatever makes the lower one count breaks the model.
func TestT4NoLieOfAPrimaryGetsHalfATransactionApplied(t *testing.T) {
	t.Parallel()
	lies := map[string]func(*cluster){"with a commit batch": func(c *cluster) { forgeCommits(c, c.nodes[0]) }}
	for name, lie := range offerLies {
		lies[name] = func(c *cluster) { c.misreport(1, lie, false) }
		lies[name+", and the hash"] = func(c *cluster) { c.misreport(1, lie, true) }
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, apart)
			lie(c)
			for i := range 3 {
				c.submitTxn(c.transfer(i, 11), 2)
				c.submitTxn(c.newTxn(wire.Op{Key: append(accountName(i), '+')}))
				c.submitTxn(c.crossTxn())
				c.put(keyName(0))
			}
			c.finish()
		})
	}
}

func TestShardsTooSlowForTheirMainRoundsStillCommitTransactions(t *testing.T) {
	c := scenario(t, apart)
	for _, p := range c.nodes {
		p.Disk.SyncTime = c.interval / 4
	}
	c.seals(8)
	for range 8 {
		before := c.epoch()
		if c.commitToEachShard(); c.epoch() > before+8 {
			t.Errorf("it took %d epochs", c.epoch()-before)
		}
	}
}

// The links carry a third of the backlog in a main round, and no timing of the node's own tells it that.
func TestABacklogTooLargeForOneRoundIsWorkedOff(t *testing.T) {
	l := oneShard
	l.memoryBytes, l.pageRecords = 64<<20, 128
	c := scenario(t, l)
	const rate = 256 << 10
	c.Narrow, c.QueueBytes = map[[2]wire.Peer]int{{1, 2}: rate, {1, 3}: rate}, 8<<20
	sent, txns := c.justAfterASeal(), make([]*txn, 500)
	for i := range txns {
		txns[i] = c.newTxn(wire.Op{Key: fmt.Append(nil, "t", i), Value: make([]byte, 400)})
	}
	for len(c.taken) < len(txns) {
		for _, x := range txns {
			if x.epoch == 0 && x.open[0] == 0 {
				c.submitTxn(x)
			}
		}
		if c.seals(1); c.epoch() > sent+20 {
			t.Fatalf("%d transactions have been taken", len(c.taken))
		}
	}
}

func TestT7ANodeThatMissedTheLastSealServesItsTransactionWithoutSealers(t *testing.T) {
	c := scenario(t, oneShard)
	c.justAfterASeal()
	x := c.crossTxn()
	c.submitTxn(x)
	c.await("the seal", func() bool { return x.epoch != 0 })
	c.nodes[1].stop()
	epoch := c.restEpoch()
	c.nodes[1].resume()
	if c.servesSoon(c.nodes[1], c.latest(keyName(lowKey), epoch)); c.nodes[1].node().Status().Repairs > 0 {
		t.Error("it was repaired")
	}
}

// Each shard has few pages. A third of the transactions share a key with plain writes, and the others have only new keys.
func TestPlainWritesDelayOnlyTheTransactionsThatShareTheirKeys(t *testing.T) {
	t.Parallel()
	waits := waitsOfUntouchedTransactions(t, *firstSeed, apart)
	if p90 := waits[len(waits)*9/10]; p90 > 2 {
		t.Errorf("a tenth of the transactions of new keys took %d epochs or more", p90)
	}
}

// These shards have a slot for each of an epoch's transactions, as real ones do.
func TestTheFirstPlainWritesDelayNoOtherTransaction(t *testing.T) {
	l := apart
	l.lower = []int{8, 8}
	for seed := *firstSeed + 1; seed <= *firstSeed+200; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if slowest := slices.Max(waitsOfUntouchedTransactions(t, seed, l)); slowest > 2 {
				t.Errorf("a transaction of new keys took %d epochs", slowest)
			}
		})
	}
}

// These have 16 slots, which are too few to give each favoured part a page.
func TestKnownPlainWritesDelayNoOtherTransactionInShardsOfFewSlots(t *testing.T) {
	t.Parallel()
	var shown error
	for seed := uint64(1); seed <= 200 && shown == nil; seed++ {
		if slowest := slices.Max(waitsOfUntouchedTransactions(t, seed, apart)); slowest > 2 {
			shown = fmt.Errorf("with seed %d, a transaction of new keys took %d epochs", seed, slowest)
		}
	}
	known.Bug(t, "few-slots-slow-other-transactions", shown)
}

// waitsOfUntouchedTransactions returns the epochs that each took, ascending. Without the plain writes, none takes more than two.
func waitsOfUntouchedTransactions(t *testing.T, seed uint64, l layout) []uint64 {
	l.memoryBytes, l.pageRecords = 64<<20, 128
	c := seededScenario(t, seed, l)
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
	return waits
}
