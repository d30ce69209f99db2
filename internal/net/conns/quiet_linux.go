//go:build !race

package conns

import (
	"io"
	"net"
	"os"
	"sync"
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

// A call is one Read or Write. Calls are reused with their functions, which would
// otherwise be allocated each time.
type call struct {
	p           []byte
	n           int
	errno       syscall.Errno
	read, write func(fd uintptr) (done bool)
}

var calls = sync.Pool{New: func() any {
	c := new(call)
	c.read = func(fd uintptr) bool {
		c.n, c.errno = transfer(syscall.SYS_READ, fd, c.p)
		return c.errno != syscall.EAGAIN
	}
	c.write = func(fd uintptr) bool {
		for c.errno = 0; c.errno == 0 && c.n < len(c.p); {
			var n int
			n, c.errno = transfer(syscall.SYS_WRITE, fd, c.p[c.n:])
			c.n += n
		}
		return c.errno != syscall.EAGAIN
	}
	return c
}}

func newCall(p []byte) *call {
	c := calls.Get().(*call)
	c.p, c.n, c.errno = p, 0, 0
	return c
}

func (c *call) release() {
	c.p = nil
	calls.Put(c)
}

func (c *quietConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	k := newCall(p)
	defer k.release()
	err := c.raw.Read(k.read)
	if err = c.failure("read", err, k.errno); err == nil && k.n == 0 {
		return 0, io.EOF
	}
	return k.n, err
}

func (c *quietConn) Write(p []byte) (int, error) {
	k := newCall(p)
	defer k.release()
	err := c.raw.Write(k.write)
	return k.n, c.failure("write", err, k.errno)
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
