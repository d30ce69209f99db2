//go:build !linux

package http1

import (
	"net"
	"time"
)

func handshakeTime(_ net.Conn, took time.Duration) time.Duration { return took }
