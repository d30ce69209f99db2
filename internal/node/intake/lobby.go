package intake

import (
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// lobbyRequests is how many requests are checked together. Their signatures then take under half
// the time, and the loop is woken once for all of them. One with as many writes needs no company.
const lobbyRequests = 64

// crowdArrivals between two ticks make a crowd. Fewer would save less than the ticks cost that they then need.
const crowdArrivals = 6

// crowdedTicks outlasts a few ticks in quick succession, between which little can come.
const crowdedTicks = 4

// A lobby holds small requests until enough have come, or until the node's next tick.
// That delays no write, since only a tick starts a round. It is safe for concurrent use.
type lobby struct {
	mu       sync.Mutex
	requests []*request
	bytes    int64
	// crowded counts down from when several requests came between two ticks. A quiet node
	// takes each at once, so that it refuses as quickly as it can.
	crowded  int
	arrivals int
	// A node that rests has no ticks, and a crowd comes in a burst before its round. So signers counts
	// how often the requests' signer has changed since a time, too.
	signers    int
	lastSigner [32]byte
	since      time.Duration
}

// enter adds a request, and returns those that are to be checked now.
func (l *lobby) enter(r *request, now time.Duration) (company []*request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests, l.arrivals = append(l.requests, r), l.arrivals+1
	if l.bytes += r.bytes; max(len(l.requests), r.count()) >= lobbyRequests || l.bytes >= checkBytesPerCore || l.crowded == 0 {
		company, l.requests, l.bytes = l.requests, nil, 0
	}
	l.noteSigner(r, now) // If r makes a crowd, it still goes to the loop, which then finds that it needs ticks.
	return company
}

func (l *lobby) noteSigner(r *request, now time.Duration) {
	if len(r.writes) == 0 {
		return
	}
	group := r.writes[0].Proof.Group
	if group == nil || group.Signer == nil || group.Signer.Key == l.lastSigner {
		return
	}
	if l.lastSigner = group.Signer.Key; now-l.since > machine.TickInterval {
		l.signers, l.since = 0, now
	}
	if l.signers++; l.signers >= crowdArrivals {
		l.crowded = crowdedTicks
	}
}

// tick returns all the requests that wait.
func (l *lobby) tick() (company []*request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if company, l.crowded = l.requests, max(0, l.crowded-1); l.arrivals >= crowdArrivals {
		l.crowded = crowdedTicks
	}
	l.requests, l.bytes, l.arrivals = nil, 0, 0
	return company
}

// Idle reports whether no request waits for a tick, or would.
func (in *Intake) Idle() bool {
	in.lobby.mu.Lock()
	defer in.lobby.mu.Unlock()
	return in.lobby.crowded == 0
}
