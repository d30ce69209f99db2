//go:build !linux

package watchlog

import "golang.org/x/sys/unix"

// unread returns how much of what was written to a pipe has not been taken, which macOS and the BSDs give as its size.
func unread(fd int) int64 {
	var info unix.Stat_t
	_ = unix.Fstat(fd, &info) // The descriptor is open.
	return info.Size
}
