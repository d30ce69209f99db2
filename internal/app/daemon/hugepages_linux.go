package daemon

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks the kernel to back the heap's first bytes with huge
// pages. A node touches a few cache lines here and there in gigabytes of pages
// and terms, so with small pages it mostly waits for address translation.
//
// Go has no switch for this. The advice is given on allocations that are never
// touched, and stays with their addresses when the heap reuses them. They are small,
// since Go clears the whole of one that has any memory which was used before.
func adviseHugePages(bytes int64) {
	const pieceBytes = 8 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
	}
	for _, piece := range pieces {
		// A kernel without transparent huge pages refuses, which only costs speed.
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE)
	}
	debug.FreeOSMemory()
}
