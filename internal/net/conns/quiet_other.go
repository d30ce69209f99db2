//go:build !linux || race

package conns

import (
	"net"
	"syscall"
)

// quiet leaves c alone. The race detector must see its calls, since they order events.
func quiet(c *net.TCPConn, _ syscall.RawConn) net.Conn { return c }
