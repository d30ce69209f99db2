package client

import (
	"testing"
	"time"
)

func never([]*pending) bool { return false }

func TestABacklogGoesBackToAnOverloadedNodeInTurn(t *testing.T) {
	// Each retry weighs a tenth of a second, and they come youngest first.
	var rs retries
	const count, patience = 40, 2050 * time.Millisecond
	for i := count - 1; i >= 0; i-- {
		rs.add(retry{
			writes: []*pending{{index: i}}, weight: retryBytesPerSecond / 10,
			deadline: patience + time.Duration(i), url: "busy",
		}, 0)
	}
	sent, ended := 0, 0
	for at := time.Duration(0); at <= patience+writerTick; at += writerTick {
		due, expired := rs.take(at, never)
		for _, p := range due {
			if p.index != sent {
				t.Fatalf("at %v write %d was sent before write %d", at, p.index, sent)
			}
			sent++
		}
		if ended += len(expired); ended > 0 && at < patience {
			t.Fatalf("a write expired at %v", at)
		}
	}
	if sent != 21 || ended != count-sent || len(rs.waiting) != 0 {
		t.Errorf("%d were sent, %d expired and %d wait; want 21, %d and 0", sent, ended, len(rs.waiting), count-21)
	}
}

func TestOtherRetriesDoNotWaitForAnOverloadedNode(t *testing.T) {
	var rs retries
	for _, url := range []string{"busy", "busy", "another", "", ""} {
		rs.add(retry{writes: []*pending{{}}, weight: retryBytesPerSecond, deadline: time.Minute, url: url}, 0)
	}
	if due, _ := rs.take(0, never); len(due) != 4 || len(rs.waiting) != 1 || rs.waiting[0].url != "busy" {
		t.Fatalf("%d were sent and %v wait; want only the second for the busy node to wait", len(due), rs.waiting)
	}
	if due, _ := rs.take(0, func([]*pending) bool { return true }); len(due) != 1 {
		t.Error("an abandoned write waited for its turn")
	}
}

func TestRetriesYieldToNewWritesThatAlreadyOverloadANode(t *testing.T) {
	for _, c := range []struct {
		refusedPerSecond int64
		wantSent         bool
	}{{fullBytesPerSecond / 2, true}, {2 * fullBytesPerSecond, false}} {
		var rs retries
		sent, weight := false, c.refusedPerSecond/int64(time.Second/writerTick)
		for at := time.Duration(0); at < time.Second; at += writerTick {
			rs.add(retry{writes: []*pending{{}}, weight: weight, due: at + firstRetryDelay, deadline: time.Minute, url: "busy", full: true}, at)
			due, _ := rs.take(at, never)
			sent = sent || len(due) > 0
		}
		if sent != c.wantSent {
			t.Errorf("with %d bytes refused a second: got sent %v, want %v", c.refusedPerSecond, sent, c.wantSent)
		}
		if due, _ := rs.take(time.Second+maxRetryDelay, never); len(due) == 0 {
			t.Errorf("with %d bytes refused a second: nothing was sent once the refusals ended", c.refusedPerSecond)
		}
	}
}
