//go:build !linux

package epoll

import (
	"errors"
	"net"
	"time"
)

// Only Linux gathers requests. Elsewhere there is no poller, so nothing else here is used.

// NewPoller fails.
func NewPoller() (*Poller, error) { return nil, errors.ErrUnsupported }

// A Poller is as on Linux.
type Poller struct{ polling }

type polling interface {
	Close()
	Adopt(s *Socket) error
	Watch(s *Socket, number int32) error
	Poll(room []Event) []Event
	Wait(done func(uintptr) bool) error
	Ring()
	Mute(muted bool)
}

// An Event is as on Linux.
type Event interface {
	Number() int32
	Ended() bool
}

// A Socket is as on Linux.
type Socket struct{ trying }

type trying interface {
	net.Conn
	TryRead(p []byte) (int, error)
	TryWrite(p []byte) (int, error)
}

// NewSocket leaves c alone.
func NewSocket(c net.Conn) net.Conn { return c }

// A Sweeper is as on Linux.
type Sweeper struct{}

// Wrap leaves c alone.
func (*Sweeper) Wrap(c net.Conn) net.Conn { return c }

// SetPatient does nothing.
func SetPatient(net.Conn, bool) {}

// A Timer is as on Linux.
type Timer struct{ timing }

type timing interface {
	Close()
	Set(d time.Duration)
	Stop()
	Wait() error
	Sleep(d time.Duration)
}

// NewTimer fails.
func NewTimer() (*Timer, error) { return nil, errors.ErrUnsupported }
