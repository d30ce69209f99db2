package client

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A dishonest primary may apply a write that it says it refused. With another id it
// could then apply the retry too.
func TestNoRefusalGivesAWriteAnotherID(t *testing.T) {
	for reason := range wire.TimedOut + 1 {
		for _, outcome := range []Outcome{Refused, Unknown} {
			p := &pending{Write: wire.Write{ID: wire.RequestID{Epoch: 7}}, startedAt: remote.Now()}
			before := p.Digest()
			if p.record(verdict{outcome: outcome, reason: reasonOf(reason)}, time.Minute, false); p.Digest() != before || p.attempts == 0 {
				t.Errorf("after %v/%v the write has the id %v and %d attempts", outcome, reason, p.ID, p.attempts)
			}
		}
	}
}

func TestAWriteThatWaitedItsTurnOutlastsAChangeOfPrimary(t *testing.T) {
	for _, reason := range []Reason{notPrimary, NoQuorum, Unreachable} {
		p := &pending{startedAt: remote.Now()}
		p.record(verdict{outcome: Refused, reason: Overloaded}, time.Minute, false)
		p.startedAt -= time.Hour
		for attempt := range 2 * maxDetours {
			if !p.record(verdict{outcome: Refused, reason: reason}, time.Minute, false) {
				t.Fatalf("it gave up after %d refusals as %s", attempt+1, reason)
			}
		}
		if p.startedAt -= time.Hour; reason != Unreachable && p.record(verdict{outcome: Refused, reason: reason}, time.Minute, false) {
			t.Errorf("%s gave it its patience a third time", reason)
		}
	}
}

// The TypeScript client has the same case, in js/test/transactions.test.js.
func TestAPartOutlastsAnotherShardsChangeOfPrimary(t *testing.T) {
	const patience = time.Hour
	of, startedAt := new(transaction), remote.Now()-2*patience
	moved, sound := pending{part: &part{of: of}, startedAt: startedAt}, pending{part: &part{of: of}, startedAt: startedAt}
	moved.record(verdict{outcome: Refused, reason: notPrimary}, patience, false)
	if !sound.record(verdict{outcome: Refused, reason: Conflict}, patience, false) {
		t.Error("it gave up the transaction, whose other part had just got time for a failover")
	}
}
