package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios the check after a start takes many epochs.

const checkEpochs = 30

func (c *cluster) restartSlowToCheck(p *process) {
	p.stop()
	p.CheckTime = checkEpochs * c.interval
	p.resume()
}

func TestAStartTakesWritesAtOnceAndProvesOnlyAfterItsCheck(t *testing.T) {
	l := oneShard
	l.nodes = 5
	c := scenario(t, l)
	began, members := c.Now(), c.nodes[:3]
	for _, p := range members {
		c.restartSlowToCheck(p)
	}
	w := c.put(keyName(1))[0]
	for c.Now() < began+(checkEpochs-4)*c.interval {
		c.put(keyName(2))
		for _, p := range members {
			if c.ask(p, c.keyAt(w.answer.Epoch, w.Key)) == nil || p.node().Status().Ready() {
				t.Fatalf("%v proves or is ready before its check", p.ID)
			}
		}
		if status := c.health(); status.Shards[0].Healthy > 0 || len(c.shard().Learners) > 0 {
			t.Fatalf("the sealers count unchecked copies, or replace them: %+v\n%s", status, c.describe())
		}
	}
	if got := c.epoch() - w.answer.Epoch; got < checkEpochs*2/3 {
		t.Errorf("the first write was sealed only %d epochs before the checks ended", got)
	}
	for _, p := range members {
		c.proves(p, w)
	}
	c.finish()
}

// The third member misses writes that are sealed on the word of the damaged one, and then the primary loses its disk.
func TestAQuorumWithUndiscoveredDamageLosesNothing(t *testing.T) {
	t.Parallel()
	for _, b := range blemishes {
		for _, beside := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/writes beside the damage %v", b.name, beside), func(t *testing.T) {
				t.Parallel()
				r := tabled(t, 1)
				primary, damaged, away := r.nodes[0], r.nodes[1], r.nodes[2]
				away.stop()
				damaged.stop()
				r.mar(damaged, b, scarred(0))
				r.restartSlowToCheck(damaged)
				writes := r.put(keyName(1), keyName(keyCount/2))
				if b.ofRow && (len(damaged.ready()) > 0 || damaged.node().Status().Damaged > 0) {
					t.Fatal("the damage was found before the writes")
				}
				if beside {
					writes = append(writes, r.put(append(keyName(scarred(0)), '+'))...)
					if b.ofRow && damaged.node().Status().Damaged == 0 {
						t.Error("a replica attested a change to a page that it lacks")
					}
				}
				r.replaceDisk(primary, sim.NewFiles())
				away.resume()
				r.finish()
				r.serves(primary, r.keyAt(r.epoch(), keyName(scarred(0))))
				for _, w := range writes {
					r.serves(primary, r.keyAt(r.epoch(), w.Key))
				}
			})
		}
	}
}

// The damaged member takes a change to the page that it lacks on the primary's word, and attests it. The third
// member stops before it has stored that, and then the primary loses its disk.
func TestAidsBesideUndiscoveredDamageLoseNothing(t *testing.T) {
	t.Parallel()
	for _, b := range blemishes {
		if !b.ofRow {
			continue
		}
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			l := oneShard
			l.memoryBytes = noRoomBytes
			r := tabledIn(t, l, 1)
			primary, damaged, third := r.nodes[0], r.nodes[1], r.nodes[2]
			damaged.stop()
			r.mar(damaged, b, scarred(0))
			r.restartSlowToCheck(damaged)
			r.restartSlowToCheck(third) // Or the damaged one would stand by.
			r.await("aids", func() bool {
				return r.put(keyName(1))[0] != nil && damaged.node().Status().MultiproofBatches > 0
			})
			third.slowStore(time.Minute)
			w := r.put(append(keyName(scarred(0)), '+'))[0]
			if damaged.node().Status().Damaged > 0 {
				t.Fatal("the damage was found before the write")
			}
			third.stop()
			third.slowStore(0)
			r.replaceDisk(primary, sim.NewFiles())
			third.resume()
			r.finish()
			r.serves(primary, r.keyAt(r.epoch(), keyName(scarred(0))))
			r.serves(primary, r.keyAt(r.epoch(), w.Key))
		})
	}
}

func TestAnUncheckedBackupTriesEachBatchOnItsOwnPagesWhileTheOtherIsAway(t *testing.T) {
	c := coldScenario(t, oneShard)
	c.nodes[2].stop()
	c.restartSlowToCheck(c.nodes[1])
	for i := range 8 {
		c.put(keys(12*i, 12*i+12)...)
	}
	if n := c.nodes[1].node(); n.Status().MultiproofBatches+n.Status().StateDiffBatches > 0 || n.StoreStats().PageReads == 0 {
		t.Errorf("it read %d pages, with %+v", n.StoreStats().PageReads, n.Status().Counts)
	}
	c.nodes[2].resume()
	c.finish()
}

func TestAfterAPowerCutAShardWaitsForItsPreferredMember(t *testing.T) {
	for name, test := range map[string]struct {
		delay time.Duration
		leads bool
	}{"that is slower": {time.Second, true}, "but not for ever": {time.Minute, false}} {
		t.Run(name, func(t *testing.T) {
			l := oneShard
			l.nodes = 5
			c := scenario(t, l)
			c.put(keyName(1))
			generation := c.shard().Generation
			c.nodes[0].UpkeepTime = test.delay // So it takes that long to load its list of pages.
			for _, p := range c.nodes[:3] {
				p.stop()
			}
			for _, p := range c.nodes[:3] {
				c.restartSlowToCheck(p)
			}
			c.await("a grant", func() bool { return c.shard().Generation > generation })
			if leads := c.shard().Primary == c.nodes[0].ID; leads != test.leads {
				t.Errorf("the first grant went to %v", c.shard().Primary)
			}
			for _, p := range c.nodes[:3] {
				p.stop()
				p.UpkeepTime, p.CheckTime = 0, 0
				p.resume()
			}
			c.put(keyName(2))
			c.finish()
		})
	}
}

// Checks that get only what a load leaves take several times as long, and its writes are late until they have ended.
func TestAfterAPowerCutALoadedNodeLeadsOnlyWhenItsRushIsOver(t *testing.T) {
	const checkTime = 4 * time.Second
	for offered, waits := range map[int]bool{10: false, 2000: true} {
		t.Run(fmt.Sprint(offered), func(t *testing.T) {
			l := oneShard
			l.nodes = 5
			c := oneCoreNodes(t, l)
			c.put(keyName(1))
			generation, first := c.shard().Generation, c.nodes[0]
			for _, p := range c.nodes[:3] {
				p.stop()
			}
			first.CheckTime = checkTime
			first.resume()
			c.Run(checkTime / 8)
			for range offered {
				c.submit(first.ID, c.randomWrite())
			}
			c.Run(checkTime / 8)
			c.nodes[1].resume()
			c.nodes[2].resume()
			c.await("a grant", func() bool { return c.shard().Generation > generation })
			if checked := len(first.ready()) > 0; checked != waits || c.shard().Primary != first.ID {
				t.Errorf("%v got the grant, and the preferred member had checked its copy: %v", c.shard().Primary, checked)
			}
			c.put(keyName(2))
			c.finish()
		})
	}
}

// Publishers of 150 writes a second have gathered those of 20 s, and send each only once.
func TestKnownAfterAPowerCutALightlyLoadedNodeLeadsAtOnce(t *testing.T) {
	const gathered, limit = 150 * 20, 6 * time.Second
	l := oneShard
	l.nodes = 5
	c := oneCoreNodes(t, l)
	c.put(keyName(1))
	generation, first := c.shard().Generation, c.nodes[0]
	for _, p := range c.nodes[:3] {
		p.stop()
	}
	first.CheckTime = 30 * time.Second
	first.resume()
	began := c.Now()
	c.Run(time.Second / 2)
	for range gathered {
		c.submit(first.ID, c.randomWrite())
	}
	c.Run(time.Second / 2)
	c.nodes[1].resume()
	c.nodes[2].resume()
	c.await("a grant", func() bool { return c.shard().Generation > generation })
	var shown error
	if took := c.Now() - began; took > limit {
		shown = fmt.Errorf("the shard had no primary for %v", took)
	}
	known.Bug(t, "light-load-waits-for-the-rush", shown)
}

func TestAShardIsHandedBackOnlyAfterItsCheck(t *testing.T) {
	c := scenario(t, oneShard)
	c.startWriting(c.interval / 4)
	c.nodes[0].stop()
	c.awaitPrimary(2, 3)
	c.restartSlowToCheck(c.nodes[0])
	if c.awaitPrimary(1); len(c.nodes[0].ready()) == 0 {
		t.Error("the new primary cannot prove")
	}
	c.writeGap = 0
	c.finish()
}

func TestBackupsHaveTermsFromTheFirstSealAfterAPowerCut(t *testing.T) {
	c := scenario(t, oneShard)
	for _, p := range c.nodes {
		p.slowStore(time.Minute) // So the start has a sealed batch to replay.
	}
	c.put(keyName(1))
	for _, p := range c.nodes {
		p.stop()
		p.slowStore(0)
		p.resume()
	}
	c.startWriting(c.interval / 8)
	c.put(keyName(1))
	w := c.put(keyName(1))[0]
	for _, p := range c.nodes {
		if c.proves(p, w); p.node().Reads().Counts().SlowOpenings > 0 {
			t.Errorf("%v derived the terms", p.ID)
		}
	}
}
