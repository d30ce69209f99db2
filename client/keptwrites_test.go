package client

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
)

// The TypeScript client has the same cases, in js/test/patience.test.js.
func TestAKeptWriteThatQueuedBehindDecidedOnesIsSentAgain(t *testing.T) {
	const each, waited = time.Hour, 4 * time.Hour
	for _, failure := range []verdict{{outcome: Refused, reason: Overloaded}, {outcome: Unknown, reason: "timed_out"}} {
		for _, first := range []verdict{{outcome: Sealed, proven: true, epoch: 1}, failure} {
			turns, sentAt := new(shardTurns), remote.Now()-waited
			turns.decidedAt.Store(int64(sentAt))
			ahead, behind := pending{turns: turns, patience: patience{startedAt: sentAt}, queuedAt: sentAt}, pending{turns: turns, patience: patience{startedAt: sentAt}, queuedAt: sentAt}
			ahead.record(first, each, outcomes.Date{})
			if got, want := behind.record(failure, each, outcomes.Date{}), first.proven; got != want {
				t.Errorf("%s behind a write that ended %v: sent again: %v, want %v", failure.reason, first.outcome, got, want)
			}
		}
	}
}
