package priority

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// A Thread is one of a [Pool]'s. A nil one has used nothing.
type Thread struct {
	id     int
	stat   *os.File      // the kernel's counts, once they have been asked for
	waited time.Duration // in all, at the last call of Waited
}

// poolThreads has each *Thread by its id.
var poolThreads sync.Map

// CurrentThread returns the caller's, or nil unless the caller is a Pool's work and the system tells threads apart.
func CurrentThread() *Thread {
	t, _ := poolThreads.Load(threadID())
	thread, _ := t.(*Thread)
	return thread
}

// enrol makes the caller's locked thread known, until the function that it returns is called.
func enrol() (forget func()) {
	id := threadID()
	t := &Thread{id: id}
	if id != 0 {
		poolThreads.Store(id, t)
	}
	return func() {
		poolThreads.Delete(id)
		_ = t.stat.Close() // It was only read, if at all.
	}
}

// CPU returns the CPU time that a living thread has used.
func (t *Thread) CPU() time.Duration {
	if t == nil {
		return 0
	}
	return threadCPU(t.id)
}

// Waited returns for how long a living thread has waited for a core since the last call. Calls must not overlap.
func (t *Thread) Waited() time.Duration {
	if t == nil {
		return 0
	}
	before := t.waited
	t.waited = max(before, t.readWaited())
	return t.waited - before
}

// Waited does some work, and returns for how long it waited for a core meanwhile. That is zero if the system does not tell.
func Waited(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	t := &Thread{id: threadID()}
	t.Waited()
	defer t.stat.Close() // It was only read, if at all.
	work()
	return t.Waited()
}
