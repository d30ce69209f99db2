package daemon

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file has a node collect its garbage early in an epoch. Marking a heap of gigabytes takes
// two cores for half a second, and in the main round that makes most batches miss their seal.

// A collection is brought forward by at most earlyEpochs, and only if they come twice as far apart.
const earlyEpochs = 2

// It begins at a random time between these after the seal. The collector's threads outrank the jobs, so it must not
// meet the seal's commit, or the collections of other nodes on the machine, which fill their heaps in step.
const soonestCollection, latestCollection = 150 * time.Millisecond, 750 * time.Millisecond

// A heap is the collector's state, in bytes.
type heap struct{ allocated, used, live, goal uint64 }

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(s)
	return heap{s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64(), s[3].Value.Uint64()}
}

// collectsSoon reports whether a collection is worth bringing forward, given the heap an epoch ago.
func (h heap) collectsSoon(before heap) bool {
	coming := earlyEpochs * (h.allocated - before.allocated)
	return h.used+coming > h.goal && h.live+2*coming < h.goal
}

// collectAfterSeals runs until ctx ends.
func collectAfterSeals(ctx context.Context, sealed <-chan struct{}) {
	for last := readHeap(); ; {
		select {
		case <-ctx.Done():
			return
		case <-sealed:
		}
		now := readHeap()
		if now.collectsSoon(last) {
			if wait.For(ctx, soonestCollection+rand.N(latestCollection-soonestCollection)); readHeap().live == now.live {
				runtime.GC()
			}
		}
		last = now
	}
}
