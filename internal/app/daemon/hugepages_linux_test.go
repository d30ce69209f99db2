package daemon

import (
	"encoding/binary"
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestAdviceOnHugePagesDoesNotTouchTheBudget(t *testing.T) {
	const budgetBytes = 2 << 30
	peakBytes := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss << 10
	}
	// The end of the heap has been used, and is free again.
	runtime.KeepAlive(make([]byte, 64<<20))
	runtime.GC()
	before := peakBytes()
	if adviseHugePages(budgetBytes); peakBytes()-before > budgetBytes/2 {
		t.Errorf("the peak of memory grew by %d MiB", (peakBytes()-before)>>20)
	}
}

func TestPagesThatTheRuntimeTakesForReleasedAreCounted(t *testing.T) {
	const filled = 64
	r := Resources{MemoryBytes: 1 << 40}
	pages := adviseHugePages(4 * filled * hugePageBytes)
	// With this, the count does not stop at zero for memory that the runtime has never touched.
	const offsetBytes = -1 << 30
	before := r.hiddenBytes(offsetBytes)
	for _, page := range pages[len(pages)-filled:] {
		if !readyPage(page) {
			t.Skip("the kernel is too old")
		}
	}
	if got := r.hiddenBytes(offsetBytes) - before; got < filled*hugePageBytes*3/4 {
		t.Errorf("%d huge pages count as %d MiB", filled, got>>20)
	}
}

// inHugePage asks the kernel about the memory behind an address, which only root may.
func inHugePage(t *testing.T, address uintptr) bool {
	entry := func(path string, i uint64) uint64 {
		var b [8]byte
		f, err := os.Open(path)
		if err == nil {
			defer f.Close()
			_, err = f.ReadAt(b[:], int64(8*i))
		}
		if err != nil {
			t.Skip(err)
		}
		return binary.NativeEndian.Uint64(b[:])
	}
	const frameMask, hugeFlag = 1<<55 - 1, 1 << 22
	return entry("/proc/kpageflags", entry("/proc/self/pagemap", uint64(address)/uint64(os.Getpagesize()))&frameMask)&hugeFlag != 0
}

func TestAHugePageIsSplitOnlyWhileItHasAHole(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	two := memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageBytes:][:2*hugePageBytes]
	holed, whole := uintptr(unsafe.Pointer(&two[0])), uintptr(unsafe.Pointer(&two[hugePageBytes]))
	_ = unix.Madvise(two, unix.MADV_HUGEPAGE)
	two[0], two[hugePageBytes] = 1, 2
	_ = unix.Madvise(two, unix.MADV_NOHUGEPAGE) // The kernel is not to join it again.
	_ = unix.Madvise(two[hugePageBytes/2:hugePageBytes], unix.MADV_DONTNEED)
	if !inHugePage(t, holed) || !inHugePage(t, whole) {
		t.Skip("the kernel keeps no huge pages here")
	}
	pages := []hugePage{{address: holed, joinLooks: firstJoinLooks}, {address: whole, joinLooks: firstJoinLooks}}
	lookAt(pages, time.Hour)
	if inHugePage(t, holed) || !inHugePage(t, whole) || two[0] != 1 || two[hugePageBytes] != 2 {
		t.Errorf("the page with a hole is huge: %v; the whole one: %v", inHugePage(t, holed), inHugePage(t, whole))
	}
	if lookAt(pages, time.Hour) || pages[0].joined {
		t.Error("a page that is half empty was joined, or is waited for")
	}
	for i := hugePageBytes / 2; i < hugePageBytes; i++ {
		two[i] = 3
	}
	_ = unix.Madvise(two, unix.MADV_HUGEPAGE)
	for range firstJoinLooks {
		if !lookAt(pages, 0) || pages[0].joined {
			t.Fatal("a full page does not wait for time to join it")
		}
	}
	// Whether the kernel has a huge page to spare is not up to the test.
	if lookAt(pages, time.Hour) || !pages[0].joined || pages[1].joined || two[0] != 1 || two[hugePageBytes-1] != 3 {
		t.Errorf("after the hole was filled: %+v", pages)
	}
}
