package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
)

// A core computes about 50,000 sorted inserts a second, as their primary and for two others.
func TestAmpleMemoryLetsACoreTakeAnEpochOfSortedInserts(t *testing.T) {
	const epochBytes = 2 * 50_000 * 256
	a := allowance{limitBytes: unsealedLimit(1, 1<<30), short: new(atomic.Bool), speed: pace.NewSpeed(2*time.Second, 1), finishedBytes: epochBytes}
	if a.sizeWindow(0); a.windowBytes.Load() <= epochBytes {
		t.Errorf("the window is %d bytes, want room beyond the %d that wait for their seal", a.windowBytes.Load(), epochBytes)
	}
}
