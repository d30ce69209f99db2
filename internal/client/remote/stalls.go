package remote

import (
	"sync/atomic"
	"time"
)

// This file remembers which nodes keep stalling, as one does under a CPU quota or beside a greedy neighbour. Such a node
// is quick between its stalls, so neither its distance nor its queue shows it, and each stall is too short to shun it for.

const (
	// A stall is a silence of over stallSilence beyond a round trip, while a reply is owed.
	stallSilence = 20 * time.Millisecond
	// The share of stalls is that of about the last stallMemory. No reply stands for more than maxReplyWeight
	// of that, so one long pause is no habit, and a client that reads seldom still goes by many replies.
	stallMemory    = time.Second
	maxReplyWeight = 50 * time.Millisecond
	// A node keeps stalling from one part in stallingPart of the time, and stallingFactor times as much as another.
	stallingPart, stallingFactor = 7, 3
)

// stalls is a node's record. Racing updates may be lost, which does no harm.
type stalls struct {
	notedAt atomic.Int64
	stalled atomic.Int64 // of stallMemory
}

// note takes a reply that has ended a silence.
func (s *stalls) note(silence, at time.Duration) {
	weight := min(max(0, at-time.Duration(s.notedAt.Swap(int64(at)))), maxReplyWeight)
	stalled := time.Duration(s.stalled.Load())
	if stalled -= stalled * weight / stallMemory; silence > stallSilence {
		stalled += weight
	}
	s.stalled.Store(int64(stalled))
}

// StallsBeside reports whether n keeps stalling, and other does not. A load that stalls both makes neither better.
func (n *Node) StallsBeside(other *Node) bool {
	stalled := n.stalls.stalled.Load()
	return stalled > int64(stallMemory/stallingPart) && stalled > stallingFactor*other.stalls.stalled.Load()
}

// GivesWayTo reports whether a read had better not risk one of n's stalls. Such a node
// still gets one read at a time, which shows when it has recovered.
func (n *Node) GivesWayTo(other *Node) bool {
	return n.LatestBacklog() > 0 && n.StallsBeside(other) && !other.Shunned()
}
