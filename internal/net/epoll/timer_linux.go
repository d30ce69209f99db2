package epoll

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Timer is the kernel's, and one goroutine at a time waits for it in the runtime's poller. Setting it wakes no thread,
// and its end only one. The runtime's own timers wake two, and its monitor (journal/read-floor.md).
type Timer struct {
	file *os.File
	raw  syscall.RawConn
}

// NewTimer returns a Timer that is not set.
func NewTimer() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timer")}
	t.raw, err = t.file.SyscallConn()
	return t, err
}

// Close ends every wait.
func (t *Timer) Close() { t.file.Close() }

// Set has t end after d, and forgets any earlier end. Any goroutine may call it.
func (t *Timer) Set(d time.Duration) {
	_ = t.raw.Control(func(fd uintptr) { setTimer(fd, d) }) // It fails only once t is closed.
}

// Stop forgets any end.
func (t *Timer) Stop() {
	_ = t.raw.Control(func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{}, nil) })
}

func setTimer(fd uintptr, d time.Duration) {
	_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(d)))}, nil)
}

// Wait returns nil once t has ended since the last Wait.
func (t *Timer) Wait() error { return t.raw.Read(hasEnded) }

func hasEnded(fd uintptr) bool {
	var count uint64
	_, _, errno := syscall.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno == 0
}

// Sleep is Set and Wait in one system call. It ends early if t is closed.
func (t *Timer) Sleep(d time.Duration) {
	set := false
	_ = t.raw.Read(func(fd uintptr) (over bool) {
		if over, set = set, true; !over {
			setTimer(fd, d)
		}
		return over
	})
}
