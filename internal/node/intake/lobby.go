package intake

import "sync"

// lobbyWrites is how many writes are checked together. Their signatures then take
// under half the time, and the loop is woken once for all of them.
const lobbyWrites = 64

// crowdArrivals between two ticks make a crowd. Fewer would save less than the ticks cost that they then need.
const crowdArrivals = 6

// crowdedTicks outlasts a few ticks in quick succession, between which little can come.
const crowdedTicks = 4

// A lobby holds small requests until enough have come, or until the node's next tick.
// That delays no write, since only a tick starts a round. It is safe for concurrent use.
type lobby struct {
	mu       sync.Mutex
	requests []*request
	writes   int
	bytes    int64
	// crowded counts down from when several requests came between two ticks. A quiet node
	// takes each at once, so that it refuses as quickly as it can.
	crowded  int
	arrivals int
}

// enter adds a request, and returns those that are to be checked now.
func (l *lobby) enter(r *request) (company []*request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests, l.writes, l.arrivals = append(l.requests, r), l.writes+r.count(), l.arrivals+1
	if l.bytes += r.bytes; l.writes >= lobbyWrites || l.bytes >= checkBytesPerCore || l.crowded == 0 {
		company, l.requests, l.writes, l.bytes = l.requests, nil, 0, 0
	}
	return company
}

// tick returns all the requests that wait.
func (l *lobby) tick() (company []*request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if company, l.crowded = l.requests, max(0, l.crowded-1); l.arrivals >= crowdArrivals {
		l.crowded = crowdedTicks
	}
	l.requests, l.writes, l.bytes, l.arrivals = nil, 0, 0, 0
	return company
}

// Idle reports whether no request waits for a tick, or would.
func (in *Intake) Idle() bool {
	in.lobby.mu.Lock()
	defer in.lobby.mu.Unlock()
	return in.lobby.crowded == 0
}
