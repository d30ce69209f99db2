package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps a caller who follows the roots from holding up its own reads. An epoch reaches the nodes up to half a
// second apart, and once the caller has its root, each read waits for its node to get it too. So the one call waits
// in their place, for as long as reads are still answered at the epoch before (journal/late-reads.md).

// An epoch has arrived once no answer has been of the one before for arrivalGap.
const arrivalGap = 40 * time.Millisecond

// arrivals has the time of the last answer at each recent epoch, or zero. It is safe for concurrent use.
type arrivals [8]atomic.Int64

func (a *arrivals) of(epoch uint64) *atomic.Int64 { return &a[epoch%uint64(len(a))] }

// note takes an answer to a read of the latest epoch.
func (a *arrivals) note(epoch uint64) { a.of(epoch).Store(int64(remote.Now())) }

// await returns once epoch has arrived, and after settleTime at most. A client that is not reading does not wait.
func (a *arrivals) await(ctx context.Context, epoch uint64) {
	for until := remote.Now() + settleTime; ctx.Err() == nil; {
		last := time.Duration(a.of(epoch - 1).Load())
		left := min(last+arrivalGap, until) - remote.Now()
		if last == 0 || left <= 0 {
			return
		}
		wait.For(ctx, left)
	}
}
