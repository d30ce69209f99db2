package daemon

import (
	"bytes"
	"os"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file looks after the holes that the runtime makes in the heap's huge pages when it gives memory back.
//
// A hole no longer counts as resident, but the kernel keeps its page whole until it runs short. That hid 700 MB of
// a 3 GiB node (journal/memory.md), so such a page is split. Once the heap has filled it again it is joined,
// or after a few minutes under load most of the heap would be in small pages (journal/writes-in-company.md).

const (
	// The pages are looked at every holeInterval. Joining takes at most one part in joinShare of that.
	holeInterval, joinShare = 2 * time.Second, 50
	// A page is full if it lacks at most one part in fullShare.
	fullShare = 16
	// It must have been full for firstJoinLooks, and for twice as many after each time that it was joined in vain, up to mostJoinLooks.
	firstJoinLooks, mostJoinLooks = 2, 512
)

// A hugePage is what is known of one of the heap's.
type hugePage struct {
	address  uintptr
	resident int // small pages, at the last look
	// joinLooks is how many looks it must be full for, and looksLeft how many remain. That is zero unless it is split.
	joinLooks, looksLeft int
	joined               bool // by this process, since it last had a hole
}

// tendHoles runs for as long as the process.
func tendHoles(addresses []uintptr) {
	pages, released := make([]hugePage, len(addresses)), []metrics.Sample{{Name: "/memory/classes/heap/released:bytes"}}
	for i, address := range addresses {
		pages[i] = hugePage{address: address / hugePageBytes * hugePageBytes, joinLooks: firstJoinLooks}
	}
	for before, waiting := uint64(0), false; ; time.Sleep(holeInterval) {
		awaitLargeHeap()
		if metrics.Read(released); released[0].Value.Uint64() != before || waiting {
			before, waiting = released[0].Value.Uint64(), lookAt(pages, holeInterval/joinShare)
		}
	}
}

// lookAt splits the pages that have new holes, and joins full ones for some time. It changes no byte, and reports whether any
// full one still waits. Kernels before 5.4 refuse to split, and those before 6.1 to join, which they then do slowly by themselves.
func lookAt(pages []hugePage, joinTime time.Duration) (waiting bool) {
	present := make([]byte, hugePageBytes/os.Getpagesize())
	for i := range pages {
		p := &pages[i]
		if _, _, errno := unix.RawSyscall(unix.SYS_MINCORE, p.address, hugePageBytes, uintptr(unsafe.Pointer(&present[0]))); errno != 0 {
			continue
		}
		resident := len(present) - bytes.Count(present, []byte{0})
		if 0 < resident && resident < len(present) && resident != p.resident {
			p.advise(unix.MADV_COLD)
			if p.joined {
				p.joined, p.joinLooks = false, min(2*p.joinLooks, mostJoinLooks)
			}
			p.looksLeft = p.joinLooks
		}
		if p.resident = resident; p.looksLeft == 0 || resident < len(present)-len(present)/fullShare {
			continue
		}
		if p.looksLeft > 1 || joinTime <= 0 {
			p.looksLeft, waiting = max(1, p.looksLeft-1), true
			continue
		}
		began := time.Now()
		p.advise(unix.MADV_COLLAPSE)
		p.looksLeft, p.joined, joinTime = 0, true, joinTime-time.Since(began)
	}
	return waiting
}

func (p *hugePage) advise(advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, p.address, hugePageBytes, advice) // A refusal costs only memory or speed.
}
