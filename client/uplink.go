package client

import "time"

// This file fits writes to a slow link. A node's credit follows its own speed, and it says nothing until a
// whole message has come. So after it has been silent, it gets small messages and few of them, for a while.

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
	return min(s.credit, narrowMessages*s.narrowBytes)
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
