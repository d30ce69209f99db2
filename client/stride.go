package client

import (
	"math"
	"time"
)

// This file keeps a new stream from signing more writes than its link can carry before their ids expire. A node's
// credit says nothing of the link, and its answers wait for a seal. So the stream sends a stride of writes,
// asks for an echo, and fits the next stride to the time that took. One that passes the credit limits nothing.

const (
	// firstStrideBytes is of the order of the handshake, which the link has just carried.
	firstStrideBytes = 8 << 10
	// maxStrideGrowth allows for a link that lets a short burst through faster than it can go on.
	maxStrideGrowth = 8
)

// A stride bounds the bytes of writes that are not known to have arrived. The zero value bounds nothing.
type stride struct {
	limitBytes, sentBytes int64
	beganAt               time.Duration
	awaitsEcho            bool
	slowed                bool // the link kept this one from growing fully
}

func (s *stride) room() int64 {
	if s.limitBytes == 0 {
		return math.MaxInt64
	}
	return s.limitBytes - s.sentBytes
}

// isOpening reports whether writes wait only for a round trip on a link that has been quick so far.
func (s *stride) isOpening() bool { return s.awaitsEcho && !s.slowed }

// send reports whether an echo is to be asked for after these bytes. The oldest unanswered ones left at oldestAt.
func (s *stride) send(bytes int64, oldestAt time.Duration) bool {
	if s.sentBytes += bytes; s.awaitsEcho || s.room() > 0 {
		return false
	}
	s.beganAt, s.awaitsEcho = max(s.beganAt, oldestAt), true
	return true
}

// noteAnswers leaves out what the node has answered, which must have arrived.
func (s *stride) noteAnswers(unansweredBytes int64) {
	if !s.awaitsEcho {
		s.sentBytes = min(s.sentBytes, unansweredBytes)
	}
}

func (s *stride) noteEcho(at time.Duration) {
	if !s.awaitsEcho {
		return
	}
	growth := min(maxStrideGrowth, float64(quickFlight)/float64(max(1, at-s.beganAt)))
	*s = stride{limitBytes: max(minNarrowBytes, int64(growth*float64(s.sentBytes))), beganAt: at, slowed: growth < maxStrideGrowth}
}
