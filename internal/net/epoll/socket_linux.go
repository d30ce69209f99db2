package epoll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Socket is a TCP connection that can be taken away from the runtime's poller, which would
// otherwise wake a thread for every request that a gatherer is about to read anyway.
//
// It is either bare, which is a descriptor alone, or has a stream that the runtime polls. Read and
// Write work in both states: a bare socket gets a stream as soon as it has to wait.
type Socket struct {
	net.Conn // the first stream, which still knows the addresses

	mu              sync.Mutex
	stream          stream // nil while bare
	fd              int    // while bare
	readBy, writeBy time.Time
	closed          bool
}

type stream interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// NewSocket returns c as a socket, if it has a descriptor.
func NewSocket(c net.Conn) net.Conn {
	if s, ok := c.(stream); ok {
		return &Socket{Conn: c, stream: s}
	}
	return c
}

// strip makes s bare. If it was not, last is lent the descriptor that it had. No Read or Write may be under way.
func (s *Socket) strip(last func(fd int)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream == nil {
		return nil
	}
	err := s.control(func(fd int) (err error) {
		last(fd)
		s.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err == nil {
		s.stream.Close()
		s.stream = nil
	}
	return err
}

// control lends f the descriptor. The caller holds mu.
func (s *Socket) control(f func(fd int) error) error {
	if s.closed {
		return net.ErrClosed
	} else if s.stream == nil {
		return f(s.fd)
	}
	raw, err := s.stream.SyscallConn()
	if err != nil {
		return err
	}
	failure := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(failure, err)
}

// polled returns the socket's stream, which it makes if need be.
func (s *Socket) polled() (stream, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, net.ErrClosed
	} else if s.stream != nil {
		return s.stream, nil
	}
	s.stream = os.NewFile(uintptr(s.fd), "socket")
	return s.stream, errors.Join(s.stream.SetReadDeadline(s.readBy), s.stream.SetWriteDeadline(s.writeBy))
}

// try makes one read or write of a bare socket. The socket never blocks, so the scheduler need not be told.
// The calls for sockets skip the checks that those for files make.
func (s *Socket) try(call uintptr, p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.stream != nil || len(p) == 0 {
		return 0, ErrWouldBlock
	}
	switch n, _, errno := syscall.RawSyscall6(call, uintptr(s.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), 0, 0, 0); {
	case errno == syscall.EAGAIN:
		return 0, ErrWouldBlock
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	default:
		return int(n), nil
	}
}

// Queued returns the bytes that the kernel holds, or zeros if s is closed. Those that lack an acknowledgement are unsent.
func (s *Socket) Queued() (unread, unsent int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.control(func(fd int) error {
		unread, _ = unix.IoctlGetInt(fd, unix.SIOCINQ)
		unsent, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		return nil
	})
	return unread, unsent
}

// TryRead reads from a bare socket without waiting.
func (s *Socket) TryRead(p []byte) (int, error) { return s.try(unix.SYS_RECVFROM, p) }

// TryWrite writes to a bare socket without waiting.
func (s *Socket) TryWrite(p []byte) (int, error) { return s.try(unix.SYS_SENDTO, p) }

func (s *Socket) Read(p []byte) (int, error) {
	if n, err := s.TryRead(p); !errors.Is(err, ErrWouldBlock) {
		return n, err
	}
	stream, err := s.polled()
	if err != nil {
		return 0, err
	}
	return stream.Read(p)
}

func (s *Socket) Write(p []byte) (int, error) {
	n, err := s.TryWrite(p)
	if n == len(p) {
		return n, nil
	} else if err != nil && !errors.Is(err, ErrWouldBlock) {
		return n, err
	}
	stream, err := s.polled()
	if err != nil {
		return n, err
	}
	more, err := stream.Write(p[n:])
	return n + more, err
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readBy = t; s.stream == nil {
		return nil
	}
	return s.stream.SetReadDeadline(t)
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writeBy = t; s.stream == nil {
		return nil
	}
	return s.stream.SetWriteDeadline(t)
}

// CloseWrite tells the client that no more is coming.
func (s *Socket) CloseWrite() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.control(func(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) })
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	if s.closed = true; s.stream != nil {
		return s.stream.Close()
	}
	return unix.Close(s.fd)
}
