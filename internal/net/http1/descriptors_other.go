//go:build !linux

package http1

// ExpectConnections is needed only on Linux.
func ExpectConnections(int) {}
