// Package priority has the kernel run a process's short tasks, such as reads,
// ahead of its long computations. Go's scheduler has no priorities.
//
// Long computations get a smaller share of a busy core, not what is left over:
// they hold locks that reads need, and a flood of reads must not stop writes.
// All of it is advice, which needs no privilege and only Linux takes.
package priority

import (
	"runtime"
	"sync/atomic"
)

// A Level is how far a thread yields, in steps of the kernel's nice value.
type Level int32

const (
	// Awaited work has a deadline. It gets a quarter of a core that a read wants too.
	Awaited Level = 5
	// Upkeep has none. It gets a sixth of a core that awaited work wants too.
	Upkeep Level = 12
)

var enabled atomic.Bool

// Enable lets the process's threads, present and future, interrupt those that
// Lower was called on. Until then Lower does nothing. It also keeps the runtime's
// short sleeps from interrupting anything.
func Enable() {
	relaxTimers()
	enabled.Store(quickenThreads())
}

// Lower gives the calling goroutine a thread of its own, which yields to the
// process's others. A priority cannot be raised again, so the thread ends with
// the goroutine.
func Lower(to Level) {
	if enabled.Load() {
		runtime.LockOSThread()
		lowerThread(to)
	}
}
