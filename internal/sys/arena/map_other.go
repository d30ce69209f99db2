//go:build !linux

package arena

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// discard maps new pages over the old, since advice frees them here only when the system runs short.
func discard(memory []byte) bool {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&memory[0]), uintptr(len(memory)), unix.PROT_READ|unix.PROT_WRITE, mapFlags|unix.MAP_FIXED)
	return err == nil
}

func adviseHugePages([]byte, bool) {}
