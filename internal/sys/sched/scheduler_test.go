package sched

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

func (s *Scheduler) underWay(class machine.Class) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.turns.running[class])
}

func TestAJobHasNoTurnWhileItWaits(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this system does not tell threads apart")
	}
	s, ended := New(1, time.Second), make(chan struct{})
	want := func(when string, vital, upkeep int) {
		if v, u := s.underWay(machine.Vital), s.underWay(machine.Upkeep); v != vital || u != upkeep {
			t.Errorf("%s there are %d vital turns and %d of upkeep, want %d and %d", when, v, u, vital, upkeep)
		}
	}
	s.Go(machine.Upkeep, func() {
		defer close(ended)
		want("at first", 0, 1)
		s.Aside(func() {
			s.Aside(func() { want("in a wait", 0, 0) })
		})
		want("after it", 0, 1)
		s.Do(machine.Vital, func() { want("in a vital piece", 1, 0) })
		want("after that", 1, 0)
	})
	<-ended
	s.Do(machine.Upkeep, func() {
		if s.current() == nil {
			t.Error("a piece that has no job runs without a turn")
		}
	})
}

func TestUpkeepGoesOnBesideBatchesThatNeverEnd(t *testing.T) {
	s, release := New(1, time.Second), make(chan struct{})
	defer close(release)
	s.Go(machine.Batch, func() { <-release })
	// Only the timer can begin the piece. How fast a debt grows is tested on the Turns, which have no clock.
	const debt = 2 * time.Millisecond
	var owedAt, ranAt time.Duration
	s.change(func(now time.Duration) {
		s.turns.Advance(now)
		s.turns.upkeepDebt, owedAt = debt, now
	})
	s.Do(machine.Upkeep, func() { ranAt = s.now() })
	if got, least := ranAt-owedAt, scale(debt, 1/upkeepShare)-time.Microsecond; got < least {
		t.Errorf("it began after %v, want at least %v", got, least)
	}
}

func TestParallelUsesEveryCoreAndNests(t *testing.T) {
	const cores = 4
	s := New(cores, time.Second)
	var together sync.WaitGroup
	var calls atomic.Int64
	together.Add(cores)
	s.Parallel(cores, func(int) {
		together.Done()
		together.Wait()
		s.Parallel(10, func(int) { calls.Add(1) })
	})
	s.Parallel(0, func(int) { calls.Add(1) })
	if got := calls.Load(); got != cores*10 {
		t.Errorf("got %d calls, want %d", got, cores*10)
	}
}
