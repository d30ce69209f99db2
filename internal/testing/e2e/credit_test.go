package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// The loader hands over many windows at once. It must wait for room, and not be refused and try again.
func TestALoaderIsSlowedAndOthersPassItsBacklog(t *testing.T) {
	t.Parallel()
	const loaded, valueBytes, others, turns = 12_000, 8 << 10, 8, 2
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.MemoryBytes = 3, 1, daemon.MinMemoryBytes })
	seal(t, c.Client, 0, 100)
	loader := Open(t, c.ConfigPath())
	writes, value := make([]client.Write, loaded), make([]byte, valueBytes)
	for i := range writes {
		writes[i] = client.Write{Key: fmt.Appendf([]byte{byte(i)}, "bulk%d", i), Value: value}
	}
	var loading sync.WaitGroup
	var sealed, failed, attempts atomic.Int64
	loading.Add(loaded)
	Check(t, loader.Submit(t.Context(), writes, func(_ int, r client.Result) {
		defer loading.Done()
		if attempts.Add(int64(r.Attempts)); r.Outcome == client.Sealed {
			sealed.Add(1)
		} else if failed.Add(1) == 1 {
			t.Errorf("a write of the loader: got %+v, want sealed", r)
		}
	}))
	var crowd sync.WaitGroup
	for i := range others {
		member := Open(t, c.ConfigPath())
		crowd.Go(func() {
			for turn := range turns {
				if r, err := member.Put(t.Context(), fmt.Appendf([]byte{byte(32 * i)}, "light%d", turn), nil); err != nil || r.Outcome != client.Sealed {
					t.Errorf("a write beside the loader: got %+v, %v, want sealed", r, err)
				}
			}
		})
	}
	if crowd.Wait(); sealed.Load() > loaded*3/4 {
		t.Errorf("the others were done only after %d of the loader's %d writes", sealed.Load(), loaded)
	}
	// A failover would add an attempt to some.
	if loading.Wait(); attempts.Load() > 2*loaded {
		t.Errorf("%d writes took %d attempts", loaded, attempts.Load())
	}
	t.Logf("%d attempts", attempts.Load())
	wantWithinBudget(t, c, daemon.MinMemoryBytes)
}
