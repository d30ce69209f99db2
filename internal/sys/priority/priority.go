// Package priority has the kernel run a process's short tasks, such as reads,
// ahead of its long computations. Go's scheduler has no priorities.
//
// Long computations get a smaller share of a busy core, not what is left over:
// they hold locks that reads need, and a flood of reads must not stop writes.
// All of it is advice, which needs no privilege and only Linux takes.
package priority

import "sync/atomic"

var enabled atomic.Bool

// Enable lets the process's threads, present and future, interrupt those of
// a [Pool]. Until then a Pool's are like any other.
func Enable() { enabled.Store(quickenThreads()) }

// RelaxTimers keeps the runtime's short sleeps from interrupting anything. A program that
// is built with cgo starts over for that, so it must not have done anything yet.
func RelaxTimers() { relaxTimers() }
