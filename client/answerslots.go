package client

import (
	"slices"
	"sync"
	"time"
)

// A seal is answered by every node at once. From thousands of them the answers would queue
// in the machine's network for a tenth of a second, and its reads behind them. So each
// stream to a large registry has a slot, and asks its node to answer that much later.
const (
	slotLength = 160 * time.Microsecond
	// Delays are multiples of slotStep, so that a node answers many streams when it wakes.
	slotStep = 5 * time.Millisecond
	// Beyond maxAnswerDelay the slots begin again, since acknowledgements would be too late.
	maxAnswerDelay = 480 * time.Millisecond
)

// answerSlots belongs to the process, whose clients share one network.
var answerSlots slots

type slots struct {
	mu    sync.Mutex
	taken []bool
}

// take returns the delay of the first free slot, so a few streams have none.
func (s *slots) take() (delay time.Duration, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.taken, false)
	if i < 0 {
		i, s.taken = len(s.taken), append(s.taken, false)
	}
	s.taken[i] = true
	return (time.Duration(i) * slotLength % maxAnswerDelay).Truncate(slotStep), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.taken[i] = false
	}
}
