package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/ids"
	"github.com/shardroot/shardroot/internal/testing/sim"
	"github.com/shardroot/shardroot/verify"
)

// refusalTime is how long after a write was signed its refusal must be provable.
const refusalTime = 20 * time.Second

// eachKind runs a test with a plain write, a write that keeps history and a transaction, all first for shard 0.
func eachKind(t *testing.T, test func(t *testing.T, c *cluster, next func() *claim)) {
	t.Parallel()
	for _, kind := range []string{"write", "kept", "txn"} {
		t.Run(kind, func(t *testing.T) {
			c := scenario(t, usualEpochs(apart))
			if kind == "kept" {
				withHistory(c)
			}
			c.justAfterASeal()
			test(t, c, func() *claim {
				if kind == "txn" {
					return c.claimTxn(c.crossTxn())
				}
				return c.claimWrite(c.newWrite(keyName(lowKey)))
			})
		})
	}
}

func (c *cluster) wantVerdict(k *claim, want verify.Outcome, from ...*process) {
	c.t.Helper()
	clear(k.verdicts)
	if got := c.awaitVerdict(k, from...); got.Outcome != want {
		c.t.Errorf("%v is proven %v, want %v", k, got.Outcome, want)
	}
}

func (c *cluster) sealProving(k *claim) *claim {
	c.t.Helper()
	var answered *verify.Verdict
	c.sendProving(k, func(v verify.Verdict) { answered = &v })
	if c.await("an answer", func() bool { return answered != nil }); !answered.Final() {
		c.t.Fatalf("the answer to %v proves only that it is %v", k, answered.Outcome)
	}
	return k
}

func TestAnAnswerCarriesItsProof(t *testing.T) {
	eachKind(t, func(t *testing.T, c *cluster, next func() *claim) {
		if got := c.sealProving(next()).verdict(); got.Outcome != verify.Sealed {
			t.Errorf("got %v", got)
		}
	})
}

func TestEachOutcomeOfOneCutIsProven(t *testing.T) {
	c := scenario(t, oneShard)
	c.justAfterASeal()
	failing := c.newWrite(keyName(0), func(w *wire.Write) { w.Condition = wire.IfAbsent })
	claims := []*claim{c.claimWrite(failing), c.claimWrite(c.newWrite(keyName(0))), c.claimWrite(c.newWrite(keyName(0)))}
	for _, k := range claims {
		c.sendProving(k, func(verify.Verdict) {})
		c.Run(c.interval / 20)
	}
	c.seals(3)
	for i, want := range []verify.Outcome{verify.ConditionFailed, verify.Superseded, verify.Sealed} {
		if got := claims[i].verdict(); got.Outcome != want {
			t.Errorf("write %d: got %v, want %v", i, got, want)
		}
	}
}

// A primary says that it refuses a write, and keeps it. Its word settles nothing, and once the refusal is proven it is too late.
func TestAWriteThatAPrimaryCalledRefusedIsNeverSealed(t *testing.T) {
	eachKind(t, func(t *testing.T, c *cluster, next func() *claim) {
		genuine, kept, began := c.lateGroups(), next(), c.Now()
		if c.wantVerdict(kept, verify.Expired, c.nodes[1]); c.Now()-began > refusalTime {
			t.Errorf("the refusal took %v", c.Now()-began)
		}
		c.sendLate(kept, genuine)
		c.awaitPrimary(2, 3)
		c.seals(12)
		c.checkVerdict(kept)
		c.Run(0)
	})
}

// The primary orders the write by its deadline's last epoch, and holds its own attestation back for as long as it likes.
func TestAWriteThatIsHeldBackIsRefusedOnlyOnceItCannotBeSealed(t *testing.T) {
	t.Parallel()
	got := map[verify.Outcome]int{}
	for held := range uint64(8) {
		c := seededScenario(t, *firstSeed, usualEpochs(oneShard))
		c.justAfterASeal()
		k := c.claimWrite(c.newWrite(keyName(0)))
		for c.beat() < k.deadline {
			c.justAfterASeal()
		}
		until := c.epoch() + held
		c.onSend = func(from, _ wire.Peer, m wire.Message) {
			if r, ok := m.(*wire.Report); ok {
				if r.Complaints = nil; from == 1 && c.epoch() < until {
					r.Attestations = nil
				}
			}
		}
		c.submit(1, k.w)
		got[c.awaitVerdict(k, c.nodes[1]).Outcome]++
		c.seals(8)
		c.checkVerdict(k)
		c.Run(0)
	}
	if got[verify.Sealed] != 5 || got[verify.Expired] != 3 {
		t.Errorf("got %v, want it sealed unless it was held for over four epochs", got)
	}
}

// Such a primary has nothing but earlier proofs to show. So its publishers appeal, and it loses the shard.
func TestAPrimaryThatFalselyCallsWritesDecidedLosesTheShard(t *testing.T) {
	eachKind(t, func(t *testing.T, c *cluster, next func() *claim) {
		liar := c.nodes[0]
		for began := c.Now(); c.shard().Primary == liar.ID; {
			if c.Now()-began > 3*time.Minute {
				t.Fatal("the censor still leads")
			}
			other, dropped := c.claimWrite(c.newWrite(keyName(lowKey+1))), next()
			c.sendProving(other, func(verify.Verdict) {})
			c.seals(2)
			for _, shown := range []*claim{other, dropped} {
				if got := c.believe(dropped, liar.node().Outcomes().ProveDecided(shown.items(), c.epoch())); got.Final() {
					t.Fatalf("a write that was dropped is proven %v", got.Outcome)
				}
			}
			c.Run(5 * time.Second)
			c.appealProving(dropped)
		}
	})
}

func (c *cluster) appealProving(k *claim) {
	c.t.Helper()
	if c.signFor(k, verify.AppealBeats); k.w != nil {
		c.appeal(k.w, 2, 3)
	} else {
		c.appealTxn(k.x)
	}
	c.wantVerdict(k, verify.Sealed, c.nodes[1])
}

func TestAnAppealsDeadlineOutlastsACensor(t *testing.T) {
	eachKind(t, func(_ *testing.T, c *cluster, next func() *claim) {
		c.censor(1)
		c.appealProving(next())
	})
}

func TestAppealsThatExpireUnseatNoHonestPrimary(t *testing.T) {
	eachKind(t, func(t *testing.T, c *cluster, next func() *claim) {
		generation := c.shard().Generation
		for age := range 2 * uint64(verify.DeadlineBeats+2) {
			k := next()
			c.seals(age / 2)
			if c.Run(time.Duration(age%2) * c.interval * 19 / 20); k.w != nil {
				c.appeal(k.w, 2, 3)
			} else {
				c.appealTxn(k.x)
			}
			// Backups rightly count appeals that come so often without cause, so each waits until the last is forgotten.
			c.awaitVerdict(k, c.nodes[1])
			c.Run(time.Minute)
		}
		if c.shard().Generation != generation {
			t.Errorf("the shard failed over, and is in generation %d", c.shard().Generation)
		}
	})
}

func TestAShardWithoutAQuorumProvesItsRefusals(t *testing.T) {
	eachKind(t, func(t *testing.T, c *cluster, next func() *claim) {
		sealed := c.sealProving(next())
		c.seals(1)
		c.nodes[0].stop()
		c.nodes[2].stop()
		k, began := next(), c.Now()
		c.sendProving(k, func(verify.Verdict) {})
		if c.wantVerdict(k, verify.Expired, c.nodes[1]); c.Now()-began > refusalTime {
			t.Errorf("the refusal took %v", c.Now()-began)
		}
		c.nodes[1].CutPower()
		c.wantVerdict(sealed, verify.Sealed, c.nodes[1])
		c.heal()
		c.sendProving(k, func(verify.Verdict) {})
		c.seals(8)
		c.checkVerdict(k)
		c.Run(0)
	})
}

// The sealers can show that the shard has had no cut since a write was made. What a cut had, only its holders know.
func TestWithNoMemberUpOnlyAWriteAfterTheLastCutIsRefused(t *testing.T) {
	c := scenario(t, usualEpochs(apart))
	c.justAfterASeal()
	before := c.claimWrite(c.newWrite(keyName(lowKey)))
	c.put(keyName(lowKey))
	for _, p := range c.nodes[:3] {
		p.stop()
	}
	after, began, other := c.claimWrite(c.newWrite(keyName(lowKey))), c.Now(), c.nodes[4]
	if c.wantVerdict(after, verify.Expired, other); c.Now()-began > refusalTime {
		t.Errorf("the refusal took %v", c.Now()-began)
	}
	if err := c.ask(other, c.inquiry(other, before)); !errors.Is(err, ids.ErrNotHeld) || before.verdict().Outcome != verify.Unproven {
		t.Errorf("the write from before the last cut: got %v, %v", before.verdict(), err)
	}
}

func TestInquiriesAboutOthersShardsSeldomReachTheSealers(t *testing.T) {
	c := scenario(t, usualEpochs(apart))
	asked, other := 0, c.nodes[4]
	c.Replied = func(m wire.Message) {
		if stated, ok := m.(*wire.Stated); ok && len(stated.Shards) > 0 {
			asked++
		}
	}
	first := c.justAfterASeal()
	for range 200 {
		c.must(c.ask(other, c.inquiry(other, c.claimWrite(c.newWrite(keyName(lowKey))))))
	}
	if epochs := int(c.epoch()-first) + 1; asked == 0 || asked > epochs {
		t.Errorf("the sealers were asked %d times in %d epochs", asked, epochs)
	}
}

func TestOutcomesAreProvenFromTheDiskUntilTheirIDsExpire(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){
		"out of memory":     func(*cluster) {},
		"after a restart":   func(c *cluster) { c.nodes[1].CutPower() },
		"after a lost disk": func(c *cluster) { c.replaceDisk(c.harm(c.nodes[1]), sim.NewFiles()) },
		"after a failover":  func(c *cluster) { c.nodes[0].stop(); c.awaitPrimary(2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			c, split := splittingWithWindow(t, 3)
			sealed, dropped := c.sealProving(c.claimWrite(c.newWrite(upperKey))), c.claimWrite(c.newWrite(upperKey))
			taken := c.sealProving(c.claimTxn(c.crossTxn()))
			split()
			for range 30 {
				c.put(upperKey)
			}
			meanwhile(c)
			c.put(upperKey)
			c.wantVerdict(sealed, verify.Sealed, c.nodes[1])
			c.wantVerdict(taken, verify.Sealed, c.nodes[1])
			c.wantVerdict(dropped, verify.Expired, c.nodes[1])
			if _, err := c.nodes[1].node().Outcomes().Inquire(dropped.items(), func() error { return errNoTurn }); !errors.Is(err, errNoTurn) {
				t.Errorf("without a turn at the disk: got %v", err)
			}
		})
	}
}

var errNoTurn = errors.New("no turn")

// The merged shard's chain lacks the write, which its neighbour had sealed.
func TestAMergeMakesNoSealedWriteLookRefused(t *testing.T) {
	c := reshaping(t, 40*time.Second)
	sealed := c.sealProving(c.claimWrite(c.newWrite(upperKey)))
	var dropped *claim
	for c.want = 1; len(c.current) > 1; c.seals(1) {
		dropped = c.claimWrite(c.newWrite(upperKey))
	}
	c.wantVerdict(dropped, verify.Expired, c.nodes[0])
	clear(sealed.verdicts)
	if err := c.ask(c.nodes[0], c.inquiry(c.nodes[0], sealed)); err != nil || sealed.verdict().Outcome != verify.Unproven {
		t.Errorf("got %v, %v; want a proof that shows nothing", sealed.verdict(), err)
	}
}
