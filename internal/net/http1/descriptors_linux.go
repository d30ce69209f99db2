package http1

import "golang.org/x/sys/unix"

// ExpectConnections has the kernel make the process's table of descriptors long enough for so many. Each doubling
// of that table takes tens of milliseconds, and would stall all new connections just as a flood begins (journal/hot-start.md).
// A failure costs only that.
func ExpectConnections(count int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	low, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return
	}
	defer unix.Close(low)
	if high, err := unix.FcntlInt(uintptr(low), unix.F_DUPFD_CLOEXEC, int(min(uint64(count), limit.Cur))-1); err == nil {
		unix.Close(high)
	}
}
