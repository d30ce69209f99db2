//go:build !linux

package server

import (
	"errors"
	"net"
)

// Only Linux gathers requests. Elsewhere there is no poller, so nothing else here is used.

func newPoller() (*poller, error) { return nil, errors.ErrUnsupported }

type poller struct{ polling }

type polling interface {
	close()
	adopt(s *socket) error
	watch(s *socket, number int32) error
	poll(room []event) []event
	wait(done func(uintptr) bool) error
	mute(muted bool)
}

type event interface {
	number() int32
	ended() bool
}

type socket struct{ trying }

type trying interface {
	net.Conn
	tryRead(p []byte) (int, error)
	tryWrite(p []byte) (int, error)
}

func newSocket(c net.Conn) net.Conn { return c }
