package daemon

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

const (
	// maxDefaultMemoryBytes is where larger caches stop paying for themselves.
	maxDefaultMemoryBytes = 8 << 30
	// gcPercent keeps the heap near twice its live size. Collections are cheap, since
	// little of it has pointers, and fresh memory is not.
	gcPercent = 100
	// minHugePageBytes is the budget from which rounding up to huge pages is worth it.
	minHugePageBytes = 1 << 30
	// minSealerCores keeps sealing quick on a crowded machine, since every node waits for it.
	minSealerCores = 4
)

// Resources are what one process may use. A zero field takes its default.
type Resources struct {
	MemoryBytes int64
	Cores       int
	// DiskBytes is the most that a node's data may take. By default it has all of its disk.
	DiskBytes int64
}

// orShare fills r's zero fields with p's part of this machine, when it runs so
// many processes in all. Half of the memory is left to the rest of the machine. Cores
// are given out twice over, since processes are seldom busy at the same moment.
func (r Resources) orShare(p *registry.Process, processes int) Resources {
	machineCores := runtime.GOMAXPROCS(0)
	cores := (2*machineCores + processes - 1) / processes
	if p.Self.ID.IsSealer() {
		cores = max(cores, minSealerCores)
	}
	r.MemoryBytes = cmp.Or(r.MemoryBytes, min(max(machineMemoryBytes()/2/int64(processes), MinMemoryBytes), maxDefaultMemoryBytes))
	r.Cores = cmp.Or(r.Cores, min(cores, machineCores))
	if !p.Self.ID.IsSealer() {
		r.Cores = min(r.Cores, int(r.MemoryBytes/coreBytes))
	}
	return r
}

// machineMemoryBytes returns the machine's memory, or the limit of the process's
// container or systemd unit if that is less. It is zero if neither is known.
func machineMemoryBytes() int64 {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(total)
}

// threads returns how many threads may run Go code at once.
//
// A job that yields keeps its thread while it waits for a core. The runtime has more than those, so a
// read never waits out a job's time slice in Go's scheduler: the kernel runs the thread that has just woken.
func (r Resources) threads(sealer bool) int {
	if sealer {
		return r.Cores + 1 + r.Cores/4 + 2*lookupTurns(r.Cores) + 1 // The last checks the opening key.
	}
	// The loop, reads and connections need some too, and the collector takes a quarter (journal/tails.md).
	return (r.Cores + sched.ExtraThreads + 1 + r.Cores/2) * 4 / 3
}

// apply tunes the Go runtime, except where GOMEMLIMIT or GOGC already has.
func (r Resources) apply(sealer bool) {
	priority.Enable()
	if r.MemoryBytes >= minHugePageBytes {
		pages := adviseHugePages(r.MemoryBytes)
		go tendHoles(pages)
		if !sealer {
			priority.NewPool(0).Go(func() { readyPages(pages) })
		}
	}
	threads := r.threads(sealer)
	// Threads beyond a container's CPU limit would only get the whole process throttled.
	// The runtime follows that limit as it changes, unless it is given a number.
	if allowed := runtime.GOMAXPROCS(0); allowed == runtime.NumCPU() || threads < allowed {
		runtime.GOMAXPROCS(threads)
	}
	if !sealer {
		curve.LimitLongSums(int(r.MemoryBytes / coreBytes))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(r.runtimeBytes())
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
