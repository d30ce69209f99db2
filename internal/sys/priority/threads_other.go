//go:build !linux

package priority

import "time"

func quickenThreads() bool { return false }

func lowerThread() {}

func relaxTimers() {}

func threadID() int { return 0 }

func threadCPU(int) time.Duration { return 0 }

func (*Thread) readWaited() time.Duration { return 0 }
