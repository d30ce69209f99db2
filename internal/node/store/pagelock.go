package store

import "sync"

// A pageLock guards one shard's cached pages. Readers share it, or a hot shard could use only a few cores.
//
// Each side holds it for a microsecond or two, so the other tries again before it sleeps. A job that
// slept would keep all readers out until the kernel ran it again, behind them (journal/hot-start.md).
type pageLock struct{ sync.RWMutex }

// These take some tens of microseconds for a writer, and a few for a reader.
const writerTries, readerTries = 5_000, 3_000

// Lock is for changing the pages.
func (l *pageLock) Lock() {
	for range writerTries {
		if l.TryLock() {
			return
		}
	}
	l.RWMutex.Lock()
}

// TryRLock gives up on a writer that is not about to finish.
func (l *pageLock) TryRLock() bool {
	for range readerTries {
		if l.RWMutex.TryRLock() {
			return true
		}
	}
	return false
}
