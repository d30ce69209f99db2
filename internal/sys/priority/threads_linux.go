package priority

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shardroot/shardroot/internal/sys/ownprogram"
)

const (
	// From Linux 6.12, a thread that wakes interrupts one with a longer time slice.
	shortSlice = 300 * time.Microsecond
	longSlice  = time.Millisecond
	// With yieldNice, a thread gets a sixth of a core that a read wants too.
	yieldNice  = 7
	maxNice    = 19
	timerSlack = time.Millisecond
)

// processNice is the nice value with which the process was started.
var processNice int32

// quickenThreads shortens every thread's time slice, which new threads inherit.
// It leaves a process alone whose operator chose another policy for it.
func quickenThreads() bool {
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil || attr.Policy != unix.SCHED_NORMAL {
		return false
	}
	processNice, attr.Runtime = attr.Nice, uint64(shortSlice)
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
	return true
}

func lowerThread() {
	nice := min(processNice+yieldNice, maxNice)
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: nice, Runtime: uint64(longSlice)}, 0)
}

// ReadClock reads one of the kernel's clocks, and returns zero if there is no such. That never waits, so it does not
// tell the runtime of the call, which would wake its monitor thread.
func ReadClock(clock int32) time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

func threadID() int { return unix.Gettid() }

// threadCPU names the clock as pthread_getcpuclockid does.
func threadCPU(id int) time.Duration {
	const perThreadRuntime = 6
	return ReadClock(int32(^id<<3 | perThreadRuntime))
}

// readWaited returns zero if the kernel does not tell. To open the file costs several times as much as to read it.
func (t *Thread) readWaited() time.Duration {
	if t.stat == nil {
		t.stat, _ = os.Open("/proc/self/task/" + strconv.Itoa(t.id) + "/schedstat")
	}
	var text [64]byte
	n, _ := unix.Pread(int(t.stat.Fd()), text[:], 0)
	_, rest, _ := bytes.Cut(text[:max(n, 0)], []byte(" "))
	field, _, _ := bytes.Cut(rest, []byte(" "))
	waited, _ := strconv.ParseInt(string(field), 10, 64)
	return time.Duration(waited)
}

// relaxTimers lets the kernel wake the process's threads a millisecond late. Go's monitor
// thread otherwise takes a core every 70 microseconds while there is any work, and idle
// threads poll as often (journal/fixed-costs.md). No timer of a server needs to be more
// exact.
func relaxTimers() {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0); errno != syscall.ENOTSUP {
		return
	}
	// With cgo a thread can ask only for itself. But all the threads of a program that it starts inherit that.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	relaxed := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && slack >= int(timerSlack)
	}
	if !relaxed() && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && relaxed() {
		startAgain()
	}
}

// orphanSignal is what the process gets when its parent dies. Only the first thread, which initializes packages, has it.
var orphanSignal = func() (signal int32) {
	_, _, _ = syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// startAgain runs the program anew, with the caller's locked thread as its first. If it fails, only speed is lost.
func startAgain() {
	if program, err := os.Executable(); err == nil && unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(orphanSignal), 0, 0, 0) == nil {
		_ = syscall.Exec(ownprogram.Path(program), os.Args, os.Environ())
	}
}
