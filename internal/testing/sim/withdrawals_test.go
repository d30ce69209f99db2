package sim_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// applyWithdrawal is the model's rule for a withdrawal in a sealed cut.
func (c *cluster) applyWithdrawal(e *sealing, of wire.Fingerprint) {
	switch w, x := c.writes[of], c.txns[of]; {
	case w != nil && w.fate.Epoch == 0:
		w.fate = wire.Result{Epoch: e.header.Epoch, Outcome: wire.Refused, Reason: wire.Withdrawn}
	case x != nil && x.epoch == 0:
		x.withdrawnIn = e.header.Epoch
	default:
		c.Failf("R23: epoch %d withdraws %x, which is decided or was never made", e.header.Epoch, of)
	}
}

// withdraw sends a withdrawal to the members of its shard, as the clients do, until two give the same decision.
func (c *cluster) withdraw(w wire.Write) (agreed wire.Result) {
	c.t.Helper()
	c.sign(&w)
	var nextTry time.Duration
	first := map[wire.Result]wire.Peer{}
	c.await("two members' word on a withdrawal", func() bool {
		if c.Now() < nextTry {
			return agreed.Epoch != 0
		}
		nextTry = c.Now() + c.interval/2
		for _, id := range shardOf(c.current, w.Key).Members {
			if p := c.Find(id); p != nil {
				(&process{Process: p}).node().Submit([]wire.Write{w}, func(_ int, r wire.Result) {
					if other, said := first[r]; !said {
						first[r] = id
					} else if other != id && r.Epoch != 0 {
						agreed = r
					}
				})
			}
		}
		return false
	})
	return agreed
}

func (c *cluster) wantWithdrawn(got wire.Result) {
	c.t.Helper()
	if got.Reason != wire.Withdrawn {
		c.t.Fatalf("got %v/%v, want refused/withdrawn", got.Outcome, got.Reason)
	}
}

// A primary says that it refuses a write, and keeps it. Its publisher withdraws the write before it believes that.
func TestAWriteThatAPrimaryCalledRefusedIsNeverSealed(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(c *cluster, split func()){
		"100 s later":       func(c *cluster, _ func()) { c.Run(100 * time.Second) },
		"after a restart":   func(c *cluster, _ func()) { c.nodes[1].CutPower() },
		"after a lost disk": func(c *cluster, _ func()) { c.replaceDisk(c.harm(c.nodes[1]), sim.NewFiles()) },
		"after a split":     func(_ *cluster, split func()) { split() },
	} {
		t.Run(name, func(t *testing.T) {
			c, split := splittingWithWindow(t, oneShard.window)
			kept := c.newWrite(keyName(keyCount - 1))
			c.wantWithdrawn(c.withdraw(kept.Withdrawal()))
			meanwhile(c, split)
			c.seals(3)
			c.everyReplicaServes()
			c.wantWithdrawn(c.attempt(shardOf(c.current, kept.Key).Primary, kept))
			forged := c.sendAsPrimary(kept)
			if c.seals(4); len(forged.attested) > 0 {
				t.Errorf("%v attested the write", forged.attested)
			}
		})
	}
}

func TestR23ABackupThatMissedAWithdrawalHoldsToIt(t *testing.T) {
	c := scenario(t, oneShard)
	c.nodes[2].stop()
	kept := c.newWrite(keyName(0))
	c.wantWithdrawn(c.withdraw(kept.Withdrawal()))
	c.nodes[2].Start()
	c.seals(3)
	c.everyReplicaServes()
	forged := c.sendAsPrimary(kept)
	if c.seals(4); len(forged.attested) > 0 {
		t.Errorf("%v attested the write", forged.attested)
	}
}

// Whichever comes first wins, and an honest primary is never taken to have replayed the other.
func TestR23AWithdrawalRacesWhatItTakesBack(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"write", "kept write", "transaction"} {
		t.Run(kind, func(t *testing.T) {
			c := scenario(t, fiveByFive)
			if kind == "kept write" {
				c.keepHistory(string(keyName(1)), 0)
				c.awaitKept(string(keyName(1)))
			}
			generation, won := shardOf(c.current, keyName(1)).Generation, map[bool]int{}
			for round := range time.Duration(24) {
				w := c.newWrite(keyName(1))
				send := func() { c.submit(shardOf(c.current, w.Key).Primary, w) }
				withdrawal, applied := w.Withdrawal(), func() bool { return w.fate.Outcome == wire.Sealed }
				if kind == "transaction" {
					x := c.newTxn(wire.Op{Key: w.Key}, wire.Op{Key: keyName(keyCount - 1)})
					send, withdrawal, applied = func() { c.submitTxn(x) }, x.Withdrawal(w.Key), func() bool { return x.epoch != 0 }
				}
				c.justAfterASeal()
				c.After(c.interval/2, send)
				c.Run(c.interval * round / 20)
				got := c.withdraw(withdrawal)
				if c.seals(2); applied() != (got.Outcome == wire.Sealed) {
					t.Fatalf("round %d: two members said %+v, and applied is %v", round, got, applied())
				}
				won[applied()]++
			}
			if now := shardOf(c.current, keyName(1)).Generation; len(won) < 2 || now != generation {
				t.Errorf("the outcomes are %v, and the generation went from %d to %d", won, generation, now)
			}
		})
	}
}
