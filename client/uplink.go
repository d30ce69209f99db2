package client

import (
	"cmp"
	"slices"
	"time"
)

// This file fits writes to a slow link. A node's credit follows its own speed, and it says nothing until a
// whole message has come. So after it has been silent, it gets small messages and few of them, for a while.
// The slow link may be the same for all such nodes, so their messages count together. Other nodes are not held up.

const (
	firstNarrowBytes, minNarrowBytes = 16 << 10, 1 << 10
	// A node that gets small messages may have narrowMessages of them unanswered.
	narrowMessages = 8
	// A message that is answered within quickFlight has hardly waited for more than its seal.
	quickFlight = 3 * time.Second
)

// messageBytes returns the size at which a message of s takes no more writes.
func (s *stream) messageBytes() int64 {
	if s.narrowBytes == 0 {
		return maxMessageBytes
	}
	return s.narrowBytes
}

// window returns how many bytes of writes s may have unanswered.
func (s *stream) window() int64 {
	if s.narrowBytes == 0 {
		return s.credit
	}
	return min(s.credit, narrowMessages*s.narrowBytes-s.besideBytes)
}

// boardInTurn boards lanes whose streams are narrow, while all such streams have crowdBytes unanswered.
// None passes one that waits for the link, or one with small messages might never send.
func boardInTurn(lanes []*lane, crowdBytes int64, at time.Duration) (departures []departure) {
	slices.SortFunc(lanes, func(a, b *lane) int { return cmp.Compare(a.stream.usedAt, b.stream.usedAt) })
	full := false
	for _, l := range lanes {
		s := l.stream
		s.besideBytes = crowdBytes - s.unansweredBytes
		if full = full || crowdBytes >= narrowMessages*s.narrowBytes; full {
			if s.unansweredBytes == 0 || l.failure == (verdict{}) {
				l.decidedAt = at // Nothing shows that the wait is this node's doing.
			}
			continue
		}
		for _, writes := range l.board(at) {
			departures = append(departures, departure{stream: s, writes: writes, slow: true})
			for _, p := range writes {
				crowdBytes += int64(p.Size())
			}
		}
	}
	return departures
}

// narrow makes the messages smaller for the stream that follows s, which is overdue. Its writes are owed a try at
// that size, so the time in which the node spoke and waited for them uses none of their patience.
func (s *stream) narrow() {
	if s.narrower() == s.narrowBytes {
		return
	}
	s.narrowBytes = s.narrower()
	for _, f := range s.flights {
		for _, p := range f.writes {
			if p != nil {
				p.excuse(s.heardAt - f.sentAt)
			}
		}
	}
}

// narrower returns narrowBytes for the stream that follows s, which has fallen silent.
func (s *stream) narrower() int64 {
	switch {
	case s.unansweredBytes <= minNarrowBytes:
		return s.narrowBytes
	case s.narrowBytes == 0:
		return firstNarrowBytes
	}
	return max(min(s.narrowBytes/4, firstNarrowBytes), minNarrowBytes)
}

// widen doubles the messages of s if f was answered quickly, though half a window was under way with it.
func (s *stream) widen(f *flight, at time.Duration) {
	if s.narrowBytes > 0 && f.loadBytes >= narrowMessages/2*s.narrowBytes && at-f.sentAt < quickFlight {
		if s.narrowBytes *= 2; s.narrowBytes > maxMessageBytes {
			s.narrowBytes = 0
		}
	}
}

// widenAll makes every narrow stream as wide as s has become, unless one is kept waiting. Silence may be one
// node's, but speed is the link's, and streams that take turns would need long to find it one by one.
func (w *writer) widenAll(s *stream) {
	var narrow []*stream
	for _, l := range w.lanes {
		if other := l.stream; other != nil && other.narrowBytes > 0 {
			if len(other.flights) > 0 && s.heardAt-other.flights[0].sentAt >= quickFlight {
				return
			}
			narrow = append(narrow, other)
		}
	}
	for _, other := range narrow {
		if s.narrowBytes == 0 || other.narrowBytes < s.narrowBytes {
			other.narrowBytes = s.narrowBytes
		}
	}
}
