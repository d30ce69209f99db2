// Package remote is what a client knows of each node, and how it sends one a read. It chooses no node and checks no proof.
package remote

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/net/http1"
	"github.com/shardroot/shardroot/internal/net/retry"
)

const (
	// A node that fails is asked last for minShun, and then for twice as long
	// each time up to maxShun. One that lies is asked last for liarShun.
	minShun  = 500 * time.Millisecond
	maxShun  = 8 * time.Second
	liarShun = time.Minute

	// A node that has owed a reply for leastSilence gets only probes, if it was asked within recentSilence.
	leastSilence, recentSilence = 400 * time.Millisecond, time.Second
	// A node counts as starting once so many of its replicas in a row have not been ready.
	startingRun = 4

	// awayMemory is for how long a node that gave no reply is not waited for again, unless it answers something else.
	awayMemory = time.Minute
	quietTime  = 5 * time.Second
	// A node counts as sending if some of a large reply has come from it within flowSilence.
	flowSilence = 3 * time.Second
	// A reply that is still arriving crawlTime after its start shows a slow link.
	crawlTime = 500 * time.Millisecond
)

// Now reads a monotonic clock whose values fit in an atomic integer.
func Now() time.Duration { return retry.Now() }

// A Node is what the client has learned about one server.
type Node struct {
	URL       string
	hostname  string
	named     atomic.Bool // by the client's user
	host      *http1.Host
	directory *Directory
	front     *front // nil unless it stands for Config.Front
	way       distance
	stalls    stalls
	machine   *machine // nil unless it is a directory's

	heardAt      atomic.Int64        // when it last replied to anything
	awayAt       atomic.Int64        // when it last left a request without a reply
	sendingAt    atomic.Int64        // when some of a large reply last came
	crawlingAt   atomic.Int64        // the same, of one that had been arriving for crawlTime
	fullAt       atomic.Int64        // when it last refused a read for its load
	pausedUntil  atomic.Int64        // see fetchInTurn
	arriving     func(time.Duration) // NoteSending, bound once
	misledUntil  atomic.Int64        // its maps are not wanted before
	shunnedUntil atomic.Int64
	lastShun     atomic.Int64
	unreadyRun   atomic.Int32
	Readiness
	// Breaker is told of the requests that get no reply, and of those that the node refuses for its load.
	Breaker retry.Breaker

	// A read of a named epoch may cost the node ten of the latest, or a request to
	// a sealer, so the two kinds never wait for each other.
	latestReads, namedReads readQueue
}

// SharesHostWith reports whether the two are known to be on one machine.
func (n *Node) SharesHostWith(other *Node) bool {
	return n.hostname != "" && n.hostname == other.hostname
}

// Shunned reports whether the node is to be asked last.
func (n *Node) Shunned() bool { return n.shunnedAt(Now()) }

func (n *Node) shunnedAt(at time.Duration) bool { return int64(at) < n.shunnedUntil.Load() }

// Shun has the node asked last for a while, which grows with each failure.
func (n *Node) Shun() {
	if !n.Shunned() {
		length := min(max(2*n.lastShun.Load(), int64(minShun)), int64(maxShun))
		n.lastShun.Store(length)
		n.shunnedUntil.Store(int64(Now()) + length)
	}
}

// Familiar reports whether the node has replied so lately that its connection is open.
func (n *Node) Familiar() bool {
	at := time.Duration(n.heardAt.Load())
	return at != 0 && Now()-at < IdleConnTimeout/2
}

// Quiet reports whether the node has not replied to anything in the last few seconds. It may not have been asked.
func (n *Node) Quiet() bool {
	at := time.Duration(n.heardAt.Load())
	return at == 0 || Now()-at > quietTime
}

// Heard notes a reply.
func (n *Node) Heard() {
	n.heardAt.Store(int64(Now()))
	if !n.Shunned() && n.lastShun.Load() != 0 {
		n.lastShun.Store(0)
	}
}

// NoteAway notes that the node has left a request without a reply.
func (n *Node) NoteAway() {
	n.awayAt.Store(int64(Now()))
	n.Shun()
}

// NoteReplica notes whether the replica that a read was for was ready. A node that is starting is asked last.
func (n *Node) NoteReplica(ready bool) {
	if !ready && n.unreadyRun.Add(1) >= startingRun {
		n.Shun()
	} else if ready && n.unreadyRun.Load() != 0 {
		n.unreadyRun.Store(0)
	}
}

var errSilent = errors.New("it has stopped answering")

// NoteSilent notes that the node has answered nobody since it was asked at some time, while another has taken its place.
// Neither a request that was lost long ago nor a race that was lost narrowly shows that the next would be.
func (n *Node) NoteSilent(askedAt time.Duration) {
	at := Now()
	if n.Shun(); at-askedAt < recentSilence && max(at-askedAt, n.SilentFor(at)) >= leastSilence {
		n.Breaker.Fail(fmt.Errorf("%s: %w", n.URL, errSilent), at)
	}
}

// Away reports whether the node has lately left a request without a reply, and answered none since.
func (n *Node) Away() bool {
	at := n.awayAt.Load()
	return at > n.heardAt.Load() && Now()-time.Duration(at) < awayMemory && !n.Sending()
}

// NoteSending notes a piece of a large reply that has been arriving for some time.
func (n *Node) NoteSending(arrivingFor time.Duration) {
	at := int64(Now())
	if n.sendingAt.Store(at); arrivingFor >= crawlTime {
		n.crawlingAt.Store(at)
	}
}

func lately(at int64) bool { return at != 0 && Now()-time.Duration(at) < flowSilence }

// Crawling reports whether a large reply is coming from the node slowly.
func (n *Node) Crawling() bool { return lately(n.crawlingAt.Load()) }

// Sending reports whether a large reply is coming from the node.
func (n *Node) Sending() bool { return lately(n.sendingAt.Load()) }

// ShunAsLiar has the node asked last for long.
func (n *Node) ShunAsLiar() { n.shunnedUntil.Store(int64(Now() + liarShun)) }

// LastHeard returns when the node last replied to anything, or zero.
func (n *Node) LastHeard() time.Duration { return time.Duration(n.heardAt.Load()) }

// NoteMisleading notes that the node's map ran ahead of a seed's.
func (n *Node) NoteMisleading() { n.misledUntil.Store(int64(Now() + liarShun)) }

// Misleading reports whether the node is to be asked last for a map.
func (n *Node) Misleading() bool { return int64(Now()) < n.misledUntil.Load() }
