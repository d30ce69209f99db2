package daemon

import (
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/machine"
)

// jobs runs a Machine's work off its loop. Computation needs one of a fixed
// number of turns, which are given out in order of asking.
type jobs struct {
	post  func(func())
	turns chan struct{}
}

func newJobs(cores int, post func(func())) *jobs {
	return &jobs{post: post, turns: make(chan struct{}, cores)}
}

// Cores implements machine.Env.
func (j *jobs) Cores() int { return cap(j.turns) }

// Go implements machine.Env.
func (j *jobs) Go(class machine.Class, work, done func()) {
	go func() {
		if class == machine.Bulk {
			j.turns <- struct{}{}
			defer func() { <-j.turns }()
		}
		work()
		if done != nil {
			j.post(done)
		}
	}()
}

// Parallel implements machine.Env. The caller works through the items itself,
// so it never waits for a turn. Others join in as turns come free, and give
// theirs back after each item, so a long list starves no other job.
func (j *jobs) Parallel(n int, f func(i int)) {
	var taken atomic.Int64
	step := func() bool {
		i := int(taken.Add(1)) - 1
		if i < n {
			f(i)
		}
		return i < n
	}
	var helpers sync.WaitGroup
	allTaken := make(chan struct{})
	for range min(n, j.Cores()) - 1 {
		helpers.Go(func() {
			for more := true; more; {
				select {
				case j.turns <- struct{}{}:
					more = step()
					<-j.turns
				case <-allTaken:
					return
				}
			}
		})
	}
	for more := true; more; {
		more = step()
	}
	close(allTaken)
	helpers.Wait()
}
