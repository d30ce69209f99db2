package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// The archive gets no time at all, which is the extreme of getting too little. A slow machine only makes the loss greater.
func TestKnownTheBackupLacksAtMostFiveSecondsOfWrites(t *testing.T) {
	t.Parallel()
	const target = 5 * time.Second
	c := Start(t, withArchives(1))
	written := func(n int) (uint64, time.Time) {
		epoch := sealOne(t, c, client.Write{Key: []byte("key"), Value: fmt.Append(nil, n)})
		return epoch, must(c.Client.Root(t.Context(), client.AtEpoch(epoch))).Time
	}
	first, _ := written(0)
	awaitBackedUp(t, c, first)
	c.Archives[0].Pause()
	defer c.Archives[0].Resume()
	_, since := written(1)
	last := since
	for n := 2; last.Sub(since) <= target; n++ {
		_, last = written(n)
	}
	base := reportOf(t, c.Run(t, "", "verify-export", "--json", filepath.Join(c.Archives[0].DataDir, "objects"))).Epoch
	var shown error
	if lost := last.Sub(must(c.Client.Root(t.Context(), client.AtEpoch(base))).Time); lost > target {
		shown = fmt.Errorf("a recovery would lose %v of acknowledged writes", lost)
	}
	known.Bug(t, "lagging-archive-widens-the-loss", shown)
}
