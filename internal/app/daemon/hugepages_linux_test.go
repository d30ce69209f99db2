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
