package conns

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds what waits in the kernel. There nothing can overtake it,
// and no budget counts it.
const maxUnsentBytes = 256 << 10

// Tune returns c as a server uses it. Its writes wait once the kernel holds
// maxUnsentBytes that it could not send, and its calls wake no other thread.
func Tune(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	// Errors are ignored, since a kernel without the option only holds more.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	return quiet(tcp, raw)
}
