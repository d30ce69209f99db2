package daemon

import (
	"runtime"
	"testing"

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
