//go:build !race

package conns

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// A quietConn reads and writes without telling Go's scheduler of the system call.
// That is safe because the socket never blocks. The scheduler would wake its monitor
// thread for each message of an idle process, and hand the core to yet another thread
// during a long write, which together cost more than the call (journal/fixed-costs.md).
type quietConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func quiet(c *net.TCPConn, raw syscall.RawConn) net.Conn { return &quietConn{c, raw} }

// transfer makes one read or write of p, which is not empty.
func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (c *quietConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) (done bool) {
		n, errno = transfer(syscall.SYS_READ, fd, p)
		return errno != syscall.EAGAIN
	})
	if err = c.failure("read", err, errno); err == nil && n == 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *quietConn) Write(p []byte) (written int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) (done bool) {
		for errno = 0; errno == 0 && written < len(p); {
			var n int
			n, errno = transfer(syscall.SYS_WRITE, fd, p[written:])
			written += n
		}
		return errno != syscall.EAGAIN
	})
	return written, c.failure("write", err, errno)
}

// failure returns the error that package net would, given how the wait and the call ended.
func (c *quietConn) failure(op string, waited error, errno syscall.Errno) error {
	if e, ok := waited.(*net.OpError); ok { //nolint:errorlint // It is never wrapped.
		e.Op = op
	}
	if waited != nil || errno == 0 {
		return waited
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}
