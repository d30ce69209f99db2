package asking

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// The last node's failure comes only once the deadline has passed, so that no
// node is blamed. A nil error would make Get return an unproven absence.
func TestRunningOutOfTimeIsAnError(t *testing.T) {
	c := New(Config{Lifetime: t.Context(), Timeout: 50 * time.Millisecond})
	err := Ask[int]{
		Pace:  newPace(time.Second, time.Second),
		Nodes: func(int) []*remote.Node { return []*remote.Node{{}} },
		Start: func(_ context.Context, n *remote.Node, _ bool, deliver func(remote.Reply[int])) *remote.Ticket {
			deliver(remote.Reply[int]{From: n})
			return nil
		},
		Accept: func(ctx context.Context, _ *remote.Node, _ *int) error {
			<-ctx.Done()
			return ctx.Err()
		},
	}.Run(t.Context(), c)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want the deadline's error", err)
	}
}

// A node that starts knows the shard map long before it has the shard.
func TestOnlyAnAnswerAboutAShardEndsANodesRecovery(t *testing.T) {
	for _, ofShard := range []bool{false, true} {
		c, n := New(Config{Lifetime: t.Context(), Timeout: time.Minute}), new(remote.Node)
		n.NoteCopying()
		time.Sleep(time.Second)
		n.MayAsk(int64(remote.Now() + 1))
		err := Ask[int]{
			Pace: newPace(firstLatency, MaxHedgeDelay), Only: n, OfShard: ofShard,
			Fetch:  func(context.Context, *remote.Node) (*int, error) { return new(int), nil },
			Accept: func(context.Context, *remote.Node, *int) error { return nil },
		}.Run(t.Context(), c)
		if err != nil || n.Copying() == ofShard {
			t.Errorf("about a shard: %v: got %v, and copying: %v", ofShard, err, n.Copying())
		}
	}
}
