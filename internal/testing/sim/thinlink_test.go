package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Node 3 loses every batch, and each repair is overtaken before it ends. It is idle, and nothing fails.
func TestAMemberBehindAThinLinkIsRelieved(t *testing.T) {
	c := scenario(t, churnLayout(5, 1))
	c.startWriting(c.interval / 4)
	c.everyReplicaServes()
	c.seals(2)
	c.Narrow, c.QueueBytes = map[[2]wire.Peer]int{{1, 3}: 100, {2, 3}: 100}, 1<<10
	c.SlowCalls = func(from wire.Peer, _ wire.Message) time.Duration {
		if from == 3 {
			return c.interval
		}
		return 0
	}
	if c.Run(25 * time.Second); len(c.shard().Learners)+len(c.shard().Leaving) > 0 {
		t.Fatalf("a copy began early\n%s", c.describe())
	}
	if c.Run(50 * time.Second); slices.Contains(c.shard().Members, 3) {
		t.Fatalf("it is still a member\n%s", c.describe())
	}
	c.wholeAmongTheLiving(3)
}
