package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/client"
)

const (
	// preloadGroup is how many writes of the preload are submitted together.
	preloadGroup = 512
	// preloadBytesPerCore of writes are under way at once, so a core sends that much in an epoch at most.
	// It could send twice as much, but takes over three times this in memory.
	preloadBytesPerCore, maxPreloadBytes = 256 << 20, 1 << 30
	// preloadPatience is for how long a preloaded write is sent again.
	preloadPatience = 2 * time.Minute
)

// preload makes each write when it is due and the client has room for it, and waits for the
// seals. Room comes back write by write, so a slow node holds only that of its own writes.
func (r *runner) preload(ctx context.Context, config client.Config, load Load) error {
	c, err := client.New(config, client.Options{
		WritePatience:   preloadPatience,
		MaxPendingBytes: min(int64(runtime.GOMAXPROCS(0))*preloadBytesPerCore, maxPreloadBytes),
	})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var (
		underWay sync.WaitGroup
		done     atomic.Int64
	)
	submit := func(writes []client.Write) {
		underWay.Add(len(writes))
		err := c.Submit(ctx, writes, func(i int, result client.Result) {
			defer underWay.Done()
			if result.Outcome != client.Sealed && result.Outcome != client.Superseded {
				fail(fmt.Errorf("a write ended %v: %s", result.Outcome, result.Reason))
			} else if !load.Distinct {
				r.ledger.wrote(&writes[i], result)
			}
			if n := int(done.Add(1)); n%preloadGroup == 0 || n == load.PreloadCount {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.options.Progress(n, load.PreloadCount)
			}
		})
		if err != nil {
			fail(err)
			underWay.Add(-len(writes))
		}
	}
	began := time.Now()
	eachLane(load.Preload, func(lane iter.Seq[Op]) {
		writes := make([]client.Write, 0, preloadGroup)
		for op := range lane {
			if writes = append(writes, op.write()); len(writes) == preloadGroup {
				if sleepUntil(ctx, began.Add(op.At)); ctx.Err() != nil {
					return
				}
				submit(writes)
				writes = make([]client.Write, 0, preloadGroup)
			}
		}
		submit(writes)
	})
	underWay.Wait()
	return context.Cause(ctx)
}

// lastWrites returns the last write of each lane that has any.
func lastWrites(lanes []iter.Seq[Op]) (writes []client.Write) {
	var mu sync.Mutex
	eachLane(lanes, func(lane iter.Seq[Op]) {
		var last Op
		for op := range lane {
			last = op
		}
		if last.Key != nil {
			mu.Lock()
			defer mu.Unlock()
			writes = append(writes, last.write())
		}
	})
	return writes
}

// assumePreload looks for the last writes of an earlier command's preload, since every
// missing record would count as a wrong answer. It enters a trace's preload in the ledger.
func (r *runner) assumePreload(ctx context.Context, load Load, last []client.Write, epoch uint64) error {
	for _, w := range last {
		if !bytes.Equal(r.valueOf(ctx, w.Key), w.Value) {
			return errors.New("the preload is missing or incomplete; first run this with --duration 0 and no --round")
		}
	}
	if !load.Distinct {
		eachLane(load.Preload, func(lane iter.Seq[Op]) {
			for op := range lane {
				w := op.write()
				r.ledger.add(w.Key, w.Value, !w.Delete, epoch, sealedWrite)
			}
		})
	}
	return nil
}
