package server

import (
	"sync"
	"sync/atomic"
	"time"
)

// Workers that spend strainedShare of a strainWindow in rounds have all that they can take.
const strainWindow, strainedShare = 50 * time.Millisecond, 0.8

// A strain tells that a port is behind though its sockets are often empty. That is so when
// a few clients hold their other requests back until these are answered. It is safe for concurrent use.
type strain struct {
	mu     sync.Mutex
	since  time.Time
	worked time.Duration
	length atomic.Int64
}

// note is told of each round, and of how many could run at once.
func (s *strain) note(began, ended time.Time, cores int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.worked += ended.Sub(began)
	switch elapsed := ended.Sub(s.since); {
	case elapsed < strainWindow:
		return
	case s.worked.Seconds() >= strainedShare*float64(cores)*elapsed.Seconds():
		s.length.Add(int64(elapsed))
	default:
		s.length.Store(0)
	}
	s.since, s.worked = ended, 0
}

// lasted returns for how long the workers have been strained, or zero.
func (s *strain) lasted() time.Duration { return time.Duration(s.length.Load()) }
