package daemon

import (
	"context"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// untilChores returns how long a process is to rest for a chore to come after d at most. All its chores fall
// on the same steps, of watchInterval or else of d, so that they wake it once.
func untilChores(self wire.Peer, d time.Duration) time.Duration {
	step := min(d, watchInterval)
	offset := machine.Offset(self) + time.Duration(self.Number())*2*machine.Beat
	return d - step + machine.UntilStep(time.Now().Add(offset+d-step), step)
}

// nextChores waits for the next time of the chores, and reports whether ctx is still live.
func (p *process) nextChores(ctx context.Context) bool {
	return wait.For(ctx, untilChores(p.Self.ID, watchInterval))
}
