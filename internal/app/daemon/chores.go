package daemon

import (
	"context"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// untilChores returns how long to rest for a chore to come after about d. All a process's chores fall
// on the multiples of watchInterval, so that they wake it once.
func untilChores(d time.Duration) time.Duration {
	d = max(0, d-watchInterval)
	return d + machine.UntilStep(time.Now().Add(d), watchInterval)
}

// nextChores waits for the next time of the chores, and reports whether ctx is still live.
func nextChores(ctx context.Context) bool { return wait.For(ctx, untilChores(watchInterval)) }
