// Package openfiles divides a process's file descriptors. Anyone may connect to
// its ports, and a log that cannot open its next file ends the process, so
// connections from strangers must never take them all.
package openfiles

import "syscall"

// Share returns one part in parts of the files that the process may have open,
// or most if that is less. The Go runtime has raised that limit as far as it can.
func Share(parts, most int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return most
	}
	return max(1, int(min(limit.Cur/uint64(parts), uint64(most))))
}
