package pipeline

import (
	"testing"

	"github.com/shardroot/shardroot/internal/node/recovery"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

func TestTheWALAwaitsTheCutsThatAreNotWithdrawn(t *testing.T) {
	for _, tc := range []struct {
		queue         string // the shard of each cut
		awaited, want int
	}{
		{"gk", 2, 1}, {"kg", 1, 1}, {"gk", 1, 0}, {"gkgkg", 4, 2}, {"kgg", 0, 0}, {"kkgg", 2, 2},
	} {
		gone, kept := &shards.Shard{Copy: new(recovery.Copy)}, &shards.Shard{Copy: new(recovery.Copy)}
		c := Committer{awaited: tc.awaited, outstanding: len(tc.queue), bytes: int64(len(tc.queue))}
		for _, name := range tc.queue {
			s := map[rune]*shards.Shard{'g': gone, 'k': kept}[name]
			s.Commits++
			c.queue = append(c.queue, retired{Retirement: &replica.Retirement{Bytes: 1}, shard: s})
		}
		left := kept.Commits
		if c.Withdraw(gone); c.awaited != tc.want || len(c.queue) != left || c.outstanding != left || c.bytes != int64(left) || kept.Commits != left {
			t.Errorf("%+v: got %d awaited of %d cuts, %d outstanding and %d bytes", tc, c.awaited, len(c.queue), c.outstanding, c.bytes)
		}
	}
}
