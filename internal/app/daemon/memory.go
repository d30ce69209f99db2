package daemon

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file divides a process's memory budget, and holds it to that.

const (
	// MinMemoryBytes is the smallest budget in which a process works.
	MinMemoryBytes = 128 << 20
	// fixedBytes of the budget are never for caches and queues.
	fixedBytes = 28 << 20
	// The runtime does not count the program's own pages, nor threadBytes for its threads. Its limit is soft,
	// and is passed by up to one part in overshootShare.
	threadBytes    = 3 << 20
	overshootShare = 16
	// Caches give way to keep one part in garbageShare of that limit for garbage, since the collector
	// runs each time that fills. Writes give way to keep one in minGarbageShare, or minGarbageBytes.
	// With less, the collector runs all the time and then gives up the limit.
	garbageShare, minGarbageShare = 4, 8
	minGarbageBytes               = 12 << 20
	// Those are parts of the heap. However much lies outside it, caches keep one in wholeGarbageShare of both.
	wholeGarbageShare = 6
	// A node computes on one core for each coreBytes at most, since each has its scratch memory.
	// Its reads and repairs compute beside those, so the same limit holds for all long sums together.
	coreBytes = 64 << 20
	// What a node has queued for one peer takes at most one part in queueShare of its budget.
	queueShare = 16
	// shortRetry is how often a process that is short of memory collects to see if it still is.
	shortRetry = 500 * time.Millisecond
	// What huge pages hide is measured at each collection, or after hiddenInterval. It counts as up to one
	// part in hiddenShare of the budget. More than that has another cause, such as the race detector.
	hiddenInterval = 5 * time.Second
	hiddenShare    = 4
)

// runtimeBytes is the part of the budget that the program may allocate.
func (r Resources) runtimeBytes() int64 {
	return r.MemoryBytes - programBytes() - threadBytes - r.MemoryBytes/overshootShare
}

// programBytes returns the size of the files that the process has mapped. A kernel may make all of that resident, used or not.
func programBytes() (sum int64) {
	self, err := procfs.Self()
	if err != nil {
		return fixedBytes // Other systems do not tell.
	}
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.Inode != 0 {
			sum += int64(m.EndAddr - m.StartAddr)
		}
	}
	return min(max(sum, fixedBytes), MinMemoryBytes/3) // More has another cause, such as the race detector.
}

// liveBytes is the part of the budget for caches and queues. The rest is room for garbage.
func (r Resources) liveBytes() int64 { return r.MemoryBytes/4*3 - fixedBytes }

// shardBytes is the part of the budget that a node's shards may take from its caches.
func (r Resources) shardBytes() int64 { return r.liveBytes() / 2 }

// withAdvice adds to err the least budget that holds the node's shards and some more pages.
func withAdvice(err *node.OutgrownError) error {
	return withLeastBudget(err, Resources.shardBytes, err.ShardBytes+err.ShardBytes/32)
}

// withLeastBudget adds to err the least budget of which a part has so many bytes.
func withLeastBudget(err error, part func(Resources) int64, bytes int64) error {
	const stepBytes = 16 << 20
	least := Resources{MemoryBytes: MinMemoryBytes}
	for part(least) < bytes {
		least.MemoryBytes += stepBytes
	}
	return fmt.Errorf("%w: they need --memory %dMiB at least", err, least.MemoryBytes>>20)
}

func (p *process) logOutgrown(err *node.OutgrownError) {
	if err != nil {
		p.Log.Error("short of memory, and refusing puts", "err", withAdvice(err))
	} else {
		p.Log.Info("the shards fit the memory budget again")
	}
}

// A signal wakes one goroutine, however often it is raised meanwhile.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// A role is a process's machine, as a user of memory. See node.Node.
type role interface {
	OutsideBytes() int64
	LeapBytes() int64
	Squeeze(overBytes, slackBytes int64) (spareBytes int64)
}

// withoutCaches is a role that gives nothing up, and holds so many bytes outside the heap.
type withoutCaches int64

func (w withoutCaches) OutsideBytes() int64    { return int64(w) }
func (withoutCaches) LeapBytes() int64         { return 0 }
func (withoutCaches) Squeeze(_, _ int64) int64 { return 0 }

// governMemory measures the process after each collection, until ctx ends. It has the caches give way, and settles the account.
// What the role holds outside the heap comes out of the runtime's limit, as soon as it has grown.
func (p *process) governMemory(ctx context.Context, n role, grown signal) {
	limitBytes := debug.SetMemoryLimit(-1)
	var hidden int64
	mostHeapBytes := func() int64 { return limitBytes - n.OutsideBytes() - n.LeapBytes() - hidden }
	for {
		var retry <-chan time.Time
		hidden = p.hiddenBytes(n.OutsideBytes())
		held, heapBytes, collected := heldBytes(), mostHeapBytes(), nextCollection()
		bestBytes := max(heapBytes/garbageShare, limitBytes/wholeGarbageShare, minGarbageBytes)
		leastBytes := max(heapBytes/minGarbageShare, minGarbageBytes)
		roomBytes := heapBytes - leastBytes - held + n.Squeeze(held+bestBytes-heapBytes, bestBytes-leastBytes)
		p.claims.account.Collected(roomBytes)
		short := roomBytes < 0
		if short {
			retry = time.After(shortRetry) // It takes few writes, so it may make little garbage.
		}
		if short || held > heapBytes {
			spare.Shed()
		}
		for waiting := true; waiting; {
			// At its limit the runtime collects without a pause, and a node that lags would never catch up
			// and free what it holds. So the collector may always use the margin below the budget.
			debug.SetMemoryLimit(max(mostHeapBytes(), held+limitBytes/overshootShare))
			select {
			case <-ctx.Done():
				return
			case <-grown:
			case <-time.After(untilChores(p.Self.ID, hiddenInterval)):
				hidden = p.hiddenBytes(n.OutsideBytes())
			case <-collected:
				waiting = false
			case <-retry:
				runtime.GC()
				waiting = false
			}
		}
	}
}

// hiddenBytes returns the resident memory that neither the runtime nor the node knows of. The kernel
// fills the holes that the runtime has left in huge pages, and readyPages touches some ahead of the heap.
func (r Resources) hiddenBytes(outsideBytes int64) int64 {
	if r.MemoryBytes < minHugePageBytes {
		return 0
	}
	s := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(s)
	return min(max(residentBytes()-outsideBytes-int64(s[0].Value.Uint64()-s[1].Value.Uint64()), 0), r.MemoryBytes/hiddenShare)
}

// nextCollection returns a channel that is closed after the next collection.
func nextCollection() <-chan struct{} {
	done := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(done chan struct{}) { close(done) }, done)
	return done
}

// heldBytes returns what the runtime would hold if it had no garbage and no free pages.
func heldBytes() int64 {
	s := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(s)
	return int64(s[0].Value.Uint64() + s[1].Value.Uint64() - s[2].Value.Uint64() - s[3].Value.Uint64() - s[4].Value.Uint64())
}
