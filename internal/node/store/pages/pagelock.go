package pages

import (
	"sync"
	"sync/atomic"
	"time"
)

// A pageLock guards one shard's cached pages. Readers share it, or a hot shard could use only a few cores.
//
// A job takes it every few microseconds. A sync.RWMutex is handed to goroutines that are still asleep, so once
// anyone had slept, the job and the readers would wait for each other's wake-ups at every turn (journal/hot-start.md).
// This one is only ever taken by a goroutine that is running.
type pageLock struct {
	writer  sync.Mutex
	closed  atomic.Bool // to new readers
	readers atomic.Int32
}

const (
	// lockTries take some tens of microseconds, which is more than a holder needs unless it is off its core.
	lockTries = 40_000
	// A writer that has waited in vain sleeps for lockPause. It lets readers in meanwhile, but only mostLockPauses times.
	lockPause, mostLockPauses = 50 * time.Microsecond, 4
)

// Lock is for changing the pages.
func (l *pageLock) Lock() {
	l.writer.Lock()
	for pauses := 0; ; pauses++ {
		l.closed.Store(true)
		for range lockTries {
			if l.readers.Load() == 0 {
				return
			}
		}
		l.closed.Store(pauses >= mostLockPauses)
		time.Sleep(lockPause)
	}
}

// Unlock follows Lock.
func (l *pageLock) Unlock() {
	l.closed.Store(false)
	l.writer.Unlock()
}

// TryRLock is RLock, but gives up on a writer that is not about to finish.
func (l *pageLock) TryRLock() bool {
	for range lockTries {
		if l.closed.Load() {
			continue
		}
		if l.readers.Add(1); !l.closed.Load() {
			return true
		}
		l.readers.Add(-1)
	}
	return false
}

// RLock is for reading the pages.
func (l *pageLock) RLock() {
	if !l.TryRLock() {
		l.writer.Lock()
		l.readers.Add(1)
		l.writer.Unlock()
	}
}

// RUnlock follows RLock, or a TryRLock that succeeded.
func (l *pageLock) RUnlock() { l.readers.Add(-1) }
