package priority

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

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

func TestOnlyAPoolsThreadsAreLowered(t *testing.T) {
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
	pool := NewPool(2)
	ended.Add(goroutines)
	for range goroutines {
		pool.Go(func() {
			defer ended.Done()
			if got := policy(t); got != unix.SCHED_BATCH {
				t.Errorf("a lowered goroutine has policy %d", got)
			}
			ended.Go(ordinary)
		})
	}
	ended.Wait()
}

func TestAProgramThatStartsAgainStillDiesWithItsParent(t *testing.T) {
	const stage = "PRIORITY_TEST_STAGE"
	switch os.Getenv(stage) {
	case "":
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		cmd.Env, cmd.SysProcAttr = []string{stage + "=first"}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGWINCH}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	case "first":
		t.Setenv(stage, "again")
		offFirstThread(startAgain)
		t.Error("the program did not start again")
	default:
		if got := syscall.Signal(orphanSignal); got != syscall.SIGWINCH {
			t.Errorf("its parent's death would send it %v", got)
		}
	}
}

func offFirstThread(run func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if unix.Gettid() != os.Getpid() {
		run()
		return
	}
	var other sync.WaitGroup
	other.Go(func() { offFirstThread(run) })
	other.Wait()
}

func TestAPoolCountsWorkAndNotWaits(t *testing.T) {
	const work = 5 * time.Millisecond
	pool := NewPool(0)
	pool.Go(func() {
		time.Sleep(40 * work)
		for end := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) + work; cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) < end; {
			continue
		}
	})
	for pool.CPU() == 0 {
		time.Sleep(work)
	}
	if got := pool.CPU(); got < work || got > 40*work || got > ProcessCPU() {
		t.Errorf("got %v of the process's %v, want about %v", got, ProcessCPU(), work)
	}
}
