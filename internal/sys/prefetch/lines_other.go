//go:build !amd64 || purego

package prefetch

import (
	"runtime"
	"unsafe"
)

// lines uses nothing that it reads, so a race does no harm.
//
//go:norace
func lines(start unsafe.Pointer, bytes uintptr) {
	const lineBytes = 64
	var sum byte
	for at := uintptr(0); at < bytes; at += lineBytes {
		sum += *(*byte)(unsafe.Add(start, at))
	}
	runtime.KeepAlive(sum)
}
