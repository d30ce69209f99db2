//go:build !linux

package priority

import (
	"time"

	"golang.org/x/sys/unix"
)

func quickenThreads() bool { return false }

func lowerThread() {}

func relaxTimers() {}

// ReadClock reads one of the kernel's clocks, and returns zero if there is no such.
func ReadClock(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t)
	return time.Duration(t.Nano())
}

func threadID() int { return 0 }

func threadCPU(int) time.Duration { return 0 }

func (*Thread) readWaited() time.Duration { return 0 }
