package remote

import (
	"sync/atomic"
	"time"
)

// This file remembers which nodes keep stalling, as one does under a CPU quota or beside a greedy neighbour, or are always slow. Such a node
// may be quick between its stalls, so neither its distance nor its queue shows it, and each stall is too short to shun it for.

const (
	// A stall is a wait for a reply of over stallWait beyond a round trip.
	stallWait  = 20 * time.Millisecond
	usualStall = 2 * stallWait
	// The share of stalls is that of about the last stallMemory. No stall stands for more than maxStallWeight
	// of that, so one long pause is no habit, and a client that reads seldom still goes by many replies.
	stallMemory    = time.Second
	maxStallWeight = 50 * time.Millisecond
	// A node that reads have left gets one after each recoveryGap. No quick reply stands for more than that.
	recoveryGap = 250 * time.Millisecond
	// A node keeps stalling from one part in stallingPart of the time, and stallingFactor times as much as another.
	stallingPart, stallingFactor = 16, 3
)

// stalls is a node's record. Racing updates may be lost, which does no harm.
type stalls struct {
	notedAt atomic.Int64
	stalled atomic.Int64 // of stallMemory
}

// note takes a reply that has ended a wait.
func (s *stalls) note(wait, at time.Duration) {
	weight, stall := min(max(0, at-time.Duration(s.notedAt.Swap(int64(at)))), recoveryGap), time.Duration(0)
	if wait > stallWait {
		weight = min(weight, maxStallWeight)
		stall = weight
	}
	stalled := time.Duration(s.stalled.Load())
	s.stalled.Store(int64(stalled - stalled*weight/stallMemory + stall))
}

// StallsBeside reports whether n keeps stalling, and other does not. A load that stalls both makes neither better.
func (n *Node) StallsBeside(other *Node) bool {
	stalled := n.stalls.stalled.Load()
	return stalled > int64(stallMemory/stallingPart) && stalled > stallingFactor*other.stalls.stalled.Load()
}

// Stalling reports whether n has lately kept readers waiting or refused them, so that more readers would fare no better there.
func (n *Node) Stalling(at time.Duration) bool {
	return n.Full(at) || n.stalls.stalled.Load() > int64(stallMemory/stallingPart) && at-time.Duration(n.stalls.notedAt.Load()) < stallMemory
}

// WithinAStallOf reports whether the longer way to n, if it is one, costs a read less than a usual stall of other would.
func (n *Node) WithinAStallOf(other *Node, at time.Duration) bool {
	own, _ := n.Distance(at)
	nearer, _ := other.Distance(at)
	return own-nearer < usualStall
}

// GivesWayTo reports whether a read had better not risk one of n's stalls. Such a node
// still gets a read now and then, which shows when it has recovered.
func (n *Node) GivesWayTo(other *Node) bool {
	return n.StallsBeside(other) && !other.Shunned() && (n.LatestBacklog() > 0 || Now()-time.Duration(n.stalls.notedAt.Load()) < recoveryGap)
}
