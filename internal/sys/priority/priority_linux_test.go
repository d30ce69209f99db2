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

func TestAThreadsClockCountsWorkAndNotWaits(t *testing.T) {
	const work = 5 * time.Millisecond
	worked, read := make(chan *Thread), make(chan struct{})
	defer close(read)
	NewPool(0).Go(func() {
		time.Sleep(40 * work)
		for end := ReadClock(unix.CLOCK_THREAD_CPUTIME_ID) + work; ReadClock(unix.CLOCK_THREAD_CPUTIME_ID) < end; {
			continue
		}
		worked <- CurrentThread()
		<-read
	})
	if got := (<-worked).CPU(); got < work || got > 40*work || got > ProcessCPU() {
		t.Errorf("got %v of the process's %v, want about %v", got, ProcessCPU(), work)
	}
}

func TestThreadsThatShareACoreWaitForIt(t *testing.T) {
	const work, threads = 20 * time.Millisecond, 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads + 1))
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	var pinned sync.WaitGroup
	pinned.Add(threads)
	waits := make(chan time.Duration)
	for range threads {
		NewPool(0).Go(func() {
			if err := unix.SchedSetaffinity(0, &one); err != nil {
				t.Error(err)
			}
			pinned.Done()
			pinned.Wait()
			thread := CurrentThread()
			thread.Waited()
			for end := thread.CPU() + work; thread.CPU() < end; {
				continue
			}
			waits <- thread.Waited()
		})
	}
	if got := <-waits + <-waits + <-waits; got < work || CurrentThread() != nil {
		t.Errorf("they waited for %v in all, want at least %v", got, work)
	}
}
