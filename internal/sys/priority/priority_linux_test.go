package priority

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func policy(t *testing.T) uint32 {
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Error(err)
		return 0
	}
	return attr.Policy
}

func TestOnlyTheCallerIsLowered(t *testing.T) {
	if Enable(); !enabled.Load() {
		t.Skip("this process's scheduling policy is not the default one")
	}
	const goroutines = 64
	var started, ended sync.WaitGroup
	started.Add(goroutines)
	// Each holds a thread, so the runtime reuses those it has and makes new ones.
	ordinary := func() {
		runtime.LockOSThread()
		if got := policy(t); got != unix.SCHED_NORMAL {
			t.Errorf("an ordinary goroutine has policy %d", got)
		}
		started.Done()
		started.Wait()
	}
	for range goroutines {
		ended.Go(func() {
			Lower(Awaited)
			if got := policy(t); got != unix.SCHED_BATCH {
				t.Errorf("a lowered goroutine has policy %d", got)
			}
			ended.Go(ordinary)
		})
	}
	ended.Wait()
}
