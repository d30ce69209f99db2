package daemon

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks the kernel to back the heap's first bytes with huge
// pages. A node touches a few cache lines here and there in gigabytes of pages
// and terms, so with small pages it mostly waits for address translation.
//
// Go has no switch for this. The advice is given on one large allocation that
// is never touched, and stays with its addresses when the heap reuses them.
func adviseHugePages(bytes int64) {
	// A kernel without transparent huge pages refuses, which only costs speed.
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
