package daemon

import (
	"runtime"
	"sync"
	"time"
)

// The spare threads stay if jobs ran for one part in busyPart of the last spareWindow or more. Each
// change stops the world, and a process that is so busy has other long work that a read could wait behind.
const (
	busyPart    = 8
	spareWindow = 4 * time.Second
)

// spareThreads lets a quiet process on one core run Go code on a single thread, except
// while a job is yielding to reads and they need another. With an idle thread to
// spare, the scheduler wakes it for every message, only to find it no work. That was
// a quarter of what a small node spent (journal/fixed-costs.md).
//
// It is safe for concurrent use. A nil one does nothing.
type spareThreads struct {
	most int // the runtime's number while such a job runs
	now  func() time.Duration

	mu               sync.Mutex
	yielding         int // jobs
	windowAt, lentAt time.Duration
	lentFor          time.Duration // in this window
	wasBusy          bool          // in the last
}

// newSpareThreads returns nil for a process with several cores.
func newSpareThreads(cores int, now func() time.Duration) *spareThreads {
	if cores > 1 {
		return nil
	}
	return &spareThreads{most: runtime.GOMAXPROCS(1), now: now}
}

// lend provides threads for one more yielding job, and returns what must run when
// that has ended: done, unless it is nil, and then their return.
func (s *spareThreads) lend(done func()) func() {
	if s == nil {
		return done
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.yielding++; s.yielding == 1 {
		s.lentAt = s.now()
		runtime.GOMAXPROCS(s.most)
	}
	return func() {
		if done != nil {
			done()
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.yielding--; s.yielding == 0 && !s.busy() {
			runtime.GOMAXPROCS(1)
		}
	}
}

// busy counts the jobs that have just ended, and reports whether the threads should stay.
func (s *spareThreads) busy() bool {
	now := s.now()
	s.lentFor += now - s.lentAt
	busy := s.lentFor*busyPart > max(now-s.windowAt, spareWindow)
	if now-s.windowAt >= spareWindow {
		s.windowAt, s.lentFor, s.wasBusy = now, 0, busy
	}
	return busy || s.wasBusy
}
