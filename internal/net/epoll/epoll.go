// Package epoll takes sockets away from Go's poller, which wakes a thread for each message,
// so that a busy server can look at many of them at once. Only Linux has it.
package epoll

import "errors"

// ErrWouldBlock means that a socket is not ready for TryRead or TryWrite.
var ErrWouldBlock = errors.New("the socket is not ready")
