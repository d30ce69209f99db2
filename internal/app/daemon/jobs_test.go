package daemon

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

func TestOneCoreHasSpareThreadsOnlyWhileJobsYield(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	loop, release := make(chan func()), make(chan struct{})
	j := &jobs{sched: sched.New(1, time.Second), post: func(f func()) { loop <- f }, spare: newSpareThreads(1, func() time.Duration { return 0 })}
	got := []int{runtime.GOMAXPROCS(0)}
	j.Go(machine.Batch, func() { <-release }, nil)
	j.Go(machine.Upkeep, func() { <-release }, func() {})
	close(release)
	for range 2 {
		got = append(got, runtime.GOMAXPROCS(0))
		(<-loop)()
	}
	if got, want := append(got, runtime.GOMAXPROCS(0)), []int{1, 3, 3, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v threads, want %v", got, want)
	}
}

func TestABusyCoreKeepsItsSpareThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	var now time.Duration
	s := newSpareThreads(1, func() time.Duration { return now })
	var got []int
	for _, jobTime := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 10 * time.Millisecond} {
		for range 10 {
			done := s.lend(nil)
			now += jobTime
			done()
			now += time.Second - jobTime
		}
		got = append(got, runtime.GOMAXPROCS(0))
	}
	if want := []int{1, 3, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v threads between jobs, want %v", got, want)
	}
}
