package daemon

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/shardroot/shardroot/internal/sys/spare"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps a node's collections rare. Marking a heap of gigabytes takes two cores for half a second, and makes batches miss their seal.

// The heap grows to hold garbagePercent of a beat's garbage, up to maxGCPercent and within the memory limit.
const garbagePercent, maxGCPercent = 320, 200

// A node that has come to rest collects at a random time between these after the seal. The collector's threads outrank
// the jobs, so it must not meet the seal's commit, or the collections of other nodes on the machine.
const soonestCollection, latestCollection = 150 * time.Millisecond, 750 * time.Millisecond

// A heap is the collector's state, in bytes.
type heap struct{ allocated, live, goal, held uint64 }

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(s)
	used := s[1].Value.Uint64()
	return heap{s[0].Value.Uint64(), s[2].Value.Uint64(), s[3].Value.Uint64(), used + s[4].Value.Uint64() + s[5].Value.Uint64()}
}

// percent returns the collector's setting for the garbage of the last epoch. It goes in steps, since a change stops the world.
// The inertBytes make no garbage and take no time to mark, so they earn no room.
func (h heap) percent(before heap, inertBytes uint64) int {
	const step = 25
	wanted := max(garbagePercent*(h.allocated-before.allocated), gcPercent*(h.live-min(inertBytes, h.live))) / max(h.live, 1)
	return int(min(max((wanted+step-1)/step*step, step), maxGCPercent))
}

// A node is at rest if its heap is under restingBytes, and has had under restingGarbageBytes in each of restingEpochs. It then gives its
// scratch memory and its free pages back, and does so again once it holds regrownBytes more. Its garbage gets restingPercent.
const (
	restingBytes, restingGarbageBytes, regrownBytes = 64 << 20, 128 << 10, 2 << 20
	restingEpochs, restingPercent                   = 4, 25
)

// A repose notices that a node is at rest.
type repose struct {
	quiet     int    // epochs
	heldBytes uint64 // after it last gave memory back
}

// review follows an epoch, and reports whether the node is at rest, and whether it has memory to give back.
func (r *repose) review(now, before heap) (rests, gives bool) {
	if garbage := now.allocated - before.allocated; now.live < restingBytes && garbage < restingGarbageBytes {
		r.quiet++
	} else if now.live >= restingBytes || garbage > now.live/4 || r.quiet <= restingEpochs {
		r.quiet = 0
	} else {
		r.quiet = restingEpochs // One chore does not end a rest.
	}
	return r.quiet >= restingEpochs, r.quiet > restingEpochs && now.held > r.heldBytes+regrownBytes
}

// collectAfterSeals runs until ctx ends.
func collectAfterSeals(ctx context.Context, sealed <-chan struct{}, inertBytes func() int64) {
	var repose repose
	for last, percent := readHeap(), gcPercent; ; {
		select {
		case <-ctx.Done():
			return
		case <-sealed:
		}
		now := readHeap()
		wanted := now.percent(last, uint64(inertBytes()))
		rests, gives := repose.review(now, last)
		if rests {
			wanted = restingPercent
		}
		if wanted != percent && os.Getenv("GOGC") == "" {
			percent = wanted
			debug.SetGCPercent(percent)
			now = readHeap()
		}
		if gives {
			wait.For(ctx, soonestCollection+rand.N(latestCollection-soonestCollection))
			spare.Rest()
			debug.FreeOSMemory()
			now = readHeap()
			repose.heldBytes = now.held
		}
		last = now
	}
}
