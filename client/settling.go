package client

import (
	"sync"

	"github.com/shardroot/shardroot/internal/client/outcomes"
)

// This file hands out the results that streams bring. A seal decides two seconds of writes at once, and on every core they
// would keep reads waiting, so few goroutines do that. No stream waits for them: it would stop reading, seem silent, and lose
// its writes. What gathers meanwhile is settled together, so a backlog costs less for each write (journal/full-recovery.md).

// The callbacks of manyAnswers would keep a stream from hearing of its credit, and the node would run out of work.
const manyAnswers = 512

// An answer is the writes that one frame has answered, with the node's last proof.
type answer struct {
	writes []*pending
	proof  *outcomes.Proof
}

// A settler has a bounded number of goroutines settle answers. Those that wait keep their share of Options.MaxPendingBytes.
type settler struct {
	settle func([]answer)

	mu      sync.Mutex
	free    int // goroutines
	waiting []answer
}

// add has a settled. The caller does that itself if it is quick, and its turn has come.
func (s *settler) add(a answer) {
	s.mu.Lock()
	if s.free == 0 {
		s.waiting = append(s.waiting, a)
		s.mu.Unlock()
		return
	}
	s.free--
	s.mu.Unlock()
	if len(a.writes) >= manyAnswers {
		go s.drain([]answer{a})
		return
	}
	s.settle([]answer{a})
	if next := s.next(); next != nil {
		go s.drain(next)
	}
}

func (s *settler) drain(answers []answer) {
	for ; answers != nil; answers = s.next() {
		s.settle(answers)
	}
}

// next returns some answers that wait. If there are none, the caller's turn has ended.
func (s *settler) next() (answers []answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for writes := 0; len(s.waiting) > 0 && writes < manyAnswers; s.waiting = s.waiting[1:] {
		answers, writes, s.waiting[0] = append(answers, s.waiting[0]), writes+len(s.waiting[0].writes), answer{}
	}
	if answers == nil {
		s.free, s.waiting = s.free+1, nil
	}
	return answers
}
