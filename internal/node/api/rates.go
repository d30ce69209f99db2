package api

import (
	"sync"
	"time"
)

// burstTime is how much of its rate a publisher may save up.
const burstTime = 2 * time.Second

// A quota is the time that one name's writes have used up. A write at N a second uses an
// Nth of a second, so credentials of different rates share it too.
type quota struct {
	mu        sync.Mutex
	usedUntil time.Time
}

// take reports whether a write fits in the time that has passed by now. Callers read their
// clocks at different moments, and one that is late gives no time back. If it fits, the time
// of so many writes is taken, even on credit, or a large transaction would never fit a low rate.
func (q *quota) take(now time.Time, writesPerSecond uint32, writes int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if oldest := now.Add(-burstTime); q.usedUntil.Before(oldest) {
		q.usedUntil = oldest
	}
	each := time.Second / time.Duration(writesPerSecond)
	if q.usedUntil.Add(each).After(now) {
		return false
	}
	q.usedUntil = q.usedUntil.Add(each * time.Duration(writes))
	return true
}
