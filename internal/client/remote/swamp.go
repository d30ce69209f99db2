package remote

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file says what becomes of reads for which the nodes have no time. They wait while that can help: after a stall, in a burst,
// or if their callers wait for them before they start more. They fail at once while it cannot (journal/refusing-reads.md).

const (
	// A node may ask for a pause of under maxPause. A request sits out one, and while the node answers others, maxPauses in all.
	maxPause, maxPauses = 100 * time.Millisecond, 400 * time.Millisecond
	// A node counts as full for fullMemory after it has refused a read for its load.
	fullMemory = time.Second

	// A client is swamped once the reads that wait have outgrown their last height by one in pileShare of those that began,
	// in each of pileSteps in a row, and are as many as begin in those steps, or largePile.
	pileStep, pileSteps, pileShare, largePile = 200 * time.Millisecond, 3, 100, 4096
	// It stays so while it fails one read in shedShare, and some node has refused one within swampMemory. Among many
	// nodes a few always refuse, and the others have time for their reads.
	shedShare, swampMemory = 5, 5 * time.Second
	// Meanwhile no read joins others that have waited for swampedWait in a queue, or for the reply of such a node.
	swampedWait = 8 * time.Millisecond
	// A refusal also cuts the share of its reads that the node is sent to cutShare of what it was, once in a pileStep at most.
	// That grows by shareGrowth a second.
	cutShare, shareGrowth = 0.75, 0.1
)

// A Swamp tells whether a client's callers keep starting more reads than the nodes have time for. It is safe for concurrent use.
// The zero value is ready, and a nil one is never swamped.
type Swamp struct {
	refusedAt, until atomic.Int64
	shed             atomic.Int64 // in this step

	mu     sync.Mutex
	stepAt time.Duration
	begun  int
	least  int // the fewest reads that a new one has found in this step
	height int // the most of that in earlier steps, since it last fell to half
	piling int // steps in a row
}

// Begin notes a read that finds so many others under way or waiting.
func (s *Swamp) Begin(others int, at time.Duration) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if at-s.stepAt >= pileStep {
		s.endStep(at)
		s.stepAt, s.begun, s.least = at, 0, others
	}
	s.begun, s.least = s.begun+1, min(s.least, others)
}

func (s *Swamp) endStep(at time.Duration) {
	if s.piling++; !within(s.refusedAt.Load(), fullMemory, at) || (s.least-s.height)*pileShare < s.begun {
		s.piling = 0
	}
	if s.least > s.height || 2*s.least < s.height {
		s.height = s.least
	}
	sheds := int(s.shed.Swap(0))*shedShare >= s.begun && within(s.refusedAt.Load(), swampMemory, at)
	if sheds || s.piling >= pileSteps && s.least >= min(pileSteps*s.begun, largePile) {
		s.until.Store(int64(at + fullMemory))
	}
}

// Shed notes a read that has failed since the client is swamped.
func (s *Swamp) Shed() { s.shed.Add(1) }

func within(then int64, d, at time.Duration) bool { return then != 0 && at-time.Duration(then) < d }

// On reports whether the client is swamped.
func (s *Swamp) On(at time.Duration) bool { return s != nil && int64(at) < s.until.Load() }

// Swamp returns that of the directory's client, or nil if d is.
func (d *Directory) Swamp() *Swamp {
	if d == nil {
		return nil
	}
	return &d.swamp
}

// Full reports whether n has lately refused a read for its load.
func (n *Node) Full(at time.Duration) bool { return within(n.fullAt.Load(), fullMemory, at) }

func (n *Node) noteFull(at time.Duration) {
	if n.fullAt.Store(int64(at)); n.directory != nil {
		n.directory.swamp.refusedAt.Store(int64(at))
	}
	if last := n.cut.Load(); n.directory.Swamp().On(at) && (last == nil || at-last.at >= pileStep) {
		n.cut.Store(&cut{at, cutShare * last.shareAt(at)})
	}
}

// A cut is the share of a swamped client's reads that a node was to be sent at some time.
type cut struct {
	at    time.Duration
	share float64
}

func (c *cut) shareAt(at time.Duration) float64 {
	if c == nil || at-c.at >= swampMemory {
		return 1
	}
	return min(1, c.share+shareGrowth*(at-c.at).Seconds())
}

func (n *Node) pause(at time.Duration) time.Duration { return time.Duration(n.pausedUntil.Load()) - at }

// NoTime returns the failure of a swamped client's read that n could not serve in time, or else nil.
func (n *Node) NoTime(at time.Duration) error {
	if n.latestReads.stands(at) || within(n.fullAt.Load(), swampMemory, at) &&
		(rand.Float64() >= n.cut.Load().shareAt(at) || n.pause(at) > 0 || n.Refusing(at) || n.SilentFor(at) >= swampedWait) {
		return n.errNoTime()
	}
	return nil
}

// stands reports whether the reads in q wait for more than company.
func (q *readQueue) stands(at time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.reads) > 0 && !q.gathering && at-q.reads[0].queuedAt >= swampedWait
}

func (n *Node) errNoTime() error {
	return unsent{&Refusal{Node: n.URL, Code: string(httpwire.Overloaded), Message: "reads keep coming faster than the nodes can serve them"}}
}

// fetchInTurn has fetch sit out the short pauses that n asks for, so that reads keep their order and their node.
// If the client is swamped, it returns the refusal instead.
func (n *Node) fetchInTurn(ctx context.Context, fetch func() ([]byte, error)) ([]byte, error) {
	for began, first := Now(), true; ; first = false {
		if at := Now(); n.pause(at) > 0 && !n.directory.swamp.On(at) {
			select {
			case <-time.After(n.pause(at)):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		body, err := fetch()
		refusal, _ := errors.AsType[*Refusal](err)
		if refusal == nil || refusal.Code != string(httpwire.Overloaded) {
			return body, err
		}
		at := Now()
		if n.noteFull(at); refusal.wait <= 0 || refusal.wait >= maxPause || !first && !within(n.heardAt.Load(), maxPauses, at) {
			return nil, err
		}
		if n.pausedUntil.Store(int64(at + refusal.wait)); n.directory.swamp.On(at) || at-began >= maxPauses {
			return nil, err
		}
	}
}
