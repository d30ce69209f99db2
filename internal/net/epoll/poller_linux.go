package epoll

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Poller tells which sockets have had something new to read.
//
// A goroutine waits for it in the runtime's poller, and so holds no thread. The sockets' epoll is
// not in that directly, but inside a second one, the bell, which can be muted.
type Poller struct {
	sockets int
	bell    *os.File
	raw     syscall.RawConn // of the bell
	muted   atomic.Bool
}

// An Event names a socket by the number that it is watched under.
type Event unix.EpollEvent

// Number is that of the socket.
func (e *Event) Number() int32 { return e.Fd }

// Ended reports whether the client has gone, or will send no more.
func (e *Event) Ended() bool { return e.Events&^unix.EPOLLIN != 0 }

// NewPoller returns a Poller without sockets.
func NewPoller() (*Poller, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &Poller{sockets: sockets}
	runtime.AddCleanup(p, func(fd int) { unix.Close(fd) }, sockets)
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = errors.Join(unix.SetNonblock(bell, true),
		unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLIN}))
	if p.bell = os.NewFile(uintptr(bell), "epoll"); err == nil {
		p.raw, err = p.bell.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Close ends every wait.
func (p *Poller) Close() { p.bell.Close() }

// Adopt takes s from the runtime's poller. It must then be watched anew.
func (p *Poller) Adopt(s *Socket) error {
	defer runtime.KeepAlive(p)
	// A closed descriptor would stay watched for as long as its copy is open. It may never have been.
	return s.strip(func(fd int) { _ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) })
}

// Watch has p tell of all that comes to s, and once of what it has already.
func (p *Poller) Watch(s *Socket, number int32) error {
	defer runtime.KeepAlive(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.control(func(fd int) error {
		e := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: number}
		if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_MOD, fd, &e); !errors.Is(err, unix.ENOENT) {
			return err
		}
		return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &e)
	})
}

// Poll returns the events that there are now, in room.
func (p *Poller) Poll(room []Event) []Event {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets),
		uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), 0, 0, 0)
	if runtime.KeepAlive(p); errno != 0 {
		return nil
	}
	return room[:n]
}

// Wait calls done, and again whenever there may be new events, until it returns true. It is for one caller at a time.
func (p *Poller) Wait(done func(uintptr) bool) error {
	p.Mute(false)
	return p.raw.Read(done)
}

// Mute says whether events are to wake no thread. It is for the caller of wait.
func (p *Poller) Mute(muted bool) {
	if p.muted.Swap(muted) == muted {
		return
	}
	// These fail only once p is closed, which wait then reports.
	_ = p.raw.Control(func(bell uintptr) {
		e := unix.EpollEvent{Events: unix.EPOLLIN}
		if muted {
			e.Events = 0
		}
		_ = unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, p.sockets, &e)
	})
}

// Ring is called from within done, and has Wait call that again for the events that there are already.
func (p *Poller) Ring() {
	p.Mute(true)
	// The kernel rings only for what is not on the bell's list, and only a wait takes it off.
	_ = p.raw.Control(func(bell uintptr) {
		var none [1]unix.EpollEvent
		_, _ = unix.EpollWait(int(bell), none[:], 0)
	})
	p.Mute(false)
}
