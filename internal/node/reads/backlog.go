package reads

import (
	"sync/atomic"
	"time"
)

// longBacklog is how long a port must have been behind for that to be more than a burst.
const longBacklog = 10 * time.Millisecond

// A backlog counts the requests that are gathered. They wait in their sockets, where no line sees them.
type backlog struct{ all, late atomic.Int64 }

// NoteBacklog is told of some requests, and for how long their port had been behind when it took them.
func (s *Service) NoteBacklog(requests int, behind time.Duration) {
	if s.backlog.all.Add(int64(requests)); behind > longBacklog {
		s.backlog.late.Add(int64(requests))
	}
}

// Backlogged reports whether most such requests since the last call have waited for the cores.
func (s *Service) Backlogged() bool { return 2*s.backlog.late.Swap(0) > s.backlog.all.Swap(0) }
