package http1

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// handshakeTime returns the round trip of a new connection. The kernel's figure leaves out this process's wait for a core.
func handshakeTime(c net.Conn, took time.Duration) time.Duration {
	if socket, err := c.(*net.TCPConn).SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { // If it fails, so will the request.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > 0 {
				took = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return took
}
