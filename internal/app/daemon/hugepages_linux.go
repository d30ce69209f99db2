package daemon

import (
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks the kernel to back the heap's first bytes with huge
// pages. A node touches a few cache lines here and there in gigabytes of pages
// and terms, so with small pages it mostly waits for address translation.
//
// Go has no switch for this. The advice is given on allocations that are never
// touched, and stays with their addresses when the heap reuses them. They are small,
// since Go clears the whole of one that has any memory which was used before.
//
// It returns the address of each huge page, in the order in which the heap will take them.
func adviseHugePages(bytes int64) (pages []uintptr) {
	const pieceBytes = 8 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
	}
	for _, piece := range pieces {
		// A kernel without transparent huge pages refuses, which only costs speed.
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE)
		for page := range slices.Chunk(piece, hugePageBytes) {
			pages = append(pages, uintptr(unsafe.Pointer(&page[0])))
		}
	}
	debug.FreeOSMemory()
	slices.Sort(pages)
	return pages
}

const (
	hugePageBytes = 2 << 20
	// The pages that are ready take one part in readyShare of the budget, and at most maxReadyPages.
	readyShare, maxReadyPages = 64, 48
	readyInterval             = 200 * time.Millisecond
)

// readyPages has the kernel supply the pages that a growing heap will take next, until that
// has half of them. A virtual machine's host may take 7 ms over each, and a reader
// who met that would hold up all the others (journal/steady-hot-shard.md).
func readyPages(pages []uintptr) {
	var samples []metrics.Sample
	for _, class := range []string{"objects", "unused", "free", "stacks"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	for next := 0; next < len(pages)/2; time.Sleep(readyInterval) {
		awaitLargeHeap()
		metrics.Read(samples)
		end := min(len(pages)/readyShare, maxReadyPages)
		for _, s := range samples {
			end += int(s.Value.Uint64() / hugePageBytes)
		}
		for ; next < min(end, len(pages)/2); next++ {
			if !readyPage(pages[next]) {
				return
			}
		}
	}
}

// awaitLargeHeap sleeps for as long as the heap is that of a small node, which is not worth waking for.
func awaitLargeHeap() {
	for collected := nextCollection(); readHeap().goal < restingBytes; collected = nextCollection() {
		<-collected
	}
}

// readyPage changes no byte of a page that is in use. It fails on kernels before 5.14.
func readyPage(page uintptr) bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_POPULATE_WRITE)
	return errno == 0
}

// residentBytes returns what the kernel counts of the process's memory, without mapped files, or zero.
func residentBytes() int64 {
	var size, resident, files int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &size, &resident, &files)
	return (resident - files) * int64(os.Getpagesize())
}
