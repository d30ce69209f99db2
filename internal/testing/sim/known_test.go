package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// These scenarios show bugs that are still open.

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
	for seed := *firstSeed + 1; seed <= *firstSeed+200 && shown == nil; seed++ {
		shown = delayOfUntouchedTransactions(t, seed)
	}
	known.Bug(t, "plain-writes-slow-all-transactions", shown)
}

func TestABurstOfTransactionsDelaysNoOthersPlainWrite(t *testing.T) {
	s := newSharedStorm(t)
	s.justAfterASeal()
	s.run(1, 300)
	s.run(3, 0)
	var shown error
	for _, w := range s.plain {
		if w.answeredAt-w.bornAt > s.interval*3/2 {
			shown = errors.New("a plain write took over an epoch and a half")
		}
	}
	known.Bug(t, "burst-of-transactions-delays-plain-writes", shown)
}
