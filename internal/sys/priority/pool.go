package priority

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A Pool runs work on threads of its own, which yield to the process's others. It is safe for concurrent use.
type Pool struct {
	maxIdle int
	yields  bool

	mu   sync.Mutex
	idle []chan func() // the last has the warmest cache
}

// NewPool returns a Pool in which so many threads stay for later work, since they could serve nothing else.
func NewPool(maxIdle int) *Pool { return &Pool{maxIdle: maxIdle, yields: true} }

// NewPlainPool is NewPool for threads that do not yield.
func NewPlainPool(maxIdle int) *Pool { return &Pool{maxIdle: maxIdle} }

// Go starts work at once.
func (p *Pool) Go(work func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- work
		p.idle = p.idle[:last]
	} else {
		go p.serve(work)
	}
}

// serve takes a thread for good. A priority cannot be raised again, so the thread ends with it.
func (p *Pool) serve(work func()) {
	if runtime.LockOSThread(); p.yields && enabled.Load() {
		lowerThread()
	}
	defer enrol()()
	for next := make(chan func(), 1); ; work = <-next {
		if work(); !p.keep(next) {
			return
		}
	}
}

func (p *Pool) keep(thread chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == p.maxIdle {
		return false
	}
	p.idle = append(p.idle, thread)
	return true
}

// ProcessCPU returns the CPU time of all the process's threads.
func ProcessCPU() time.Duration { return ReadClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// OwnCPU returns that of the caller's thread.
func OwnCPU() time.Duration { return ReadClock(unix.CLOCK_THREAD_CPUTIME_ID) }
