package daemon

import "runtime"

// spareThreads lets a process on one core run Go code on a single thread, except
// while a job is yielding to reads and they need another. With an idle thread to
// spare, the scheduler wakes it for every message, only to find it no work. That was
// a quarter of what a small node spent (journal/fixed-costs.md).
//
// Its methods are for the loop alone. Those of a nil one do nothing.
type spareThreads struct {
	most     int // the runtime's number while such a job runs
	yielding int // jobs
}

// newSpareThreads returns nil for a process with several cores.
func newSpareThreads(cores int) *spareThreads {
	if cores > 1 {
		return nil
	}
	return &spareThreads{most: runtime.GOMAXPROCS(1)}
}

// lend provides threads for one more yielding job, and returns what must run when
// that has ended: done, unless it is nil, and then their return.
func (s *spareThreads) lend(done func()) func() {
	if s == nil {
		return done
	}
	if s.yielding++; s.yielding == 1 {
		runtime.GOMAXPROCS(s.most)
	}
	return func() {
		if done != nil {
			done()
		}
		if s.yielding--; s.yielding == 0 {
			runtime.GOMAXPROCS(1)
		}
	}
}
