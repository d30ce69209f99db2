package watchlog

import "golang.org/x/sys/unix"

// unread returns how much of what was written to a pipe or a socket has not been taken. A socket may count more.
func unread(fd int) int64 {
	n, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
	if err != nil {
		n, _ = unix.IoctlGetUint32(fd, unix.TIOCINQ) // Every pipe has this call.
	}
	return int64(n)
}
