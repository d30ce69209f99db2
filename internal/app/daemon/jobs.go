package daemon

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

// jobs runs a Machine's work off its loop. Computation needs one of a fixed
// number of turns, which are given out in order of asking.
type jobs struct {
	post     func(func())
	turns    chan struct{}
	yielding *priority.Pool
	spare    *spareThreads
}

// patientThreads stay beside those of the cores: for a commit, a check of signatures and a compaction.
const patientThreads = 3

func newJobs(cores int, post func(func())) *jobs {
	return &jobs{post: post, turns: make(chan struct{}, cores), yielding: priority.NewPool(cores + patientThreads)}
}

// Cores implements machine.Env.
func (j *jobs) Cores() int { return cap(j.turns) }

// Sleep implements machine.Env.
func (*jobs) Sleep(d time.Duration) { time.Sleep(d) }

// Go implements machine.Env.
func (j *jobs) Go(class machine.Class, work, done func()) {
	if class != machine.Urgent {
		done = j.spare.lend(done)
	}
	job := func() {
		work()
		if done != nil {
			j.post(done)
		}
	}
	switch class {
	case machine.Urgent, machine.Pressing:
		go job()
	case machine.Patient:
		j.yielding.Go(job)
	case machine.Bulk:
		go func() {
			j.turns <- struct{}{}
			j.yielding.Go(func() {
				job()
				<-j.turns
			})
		}()
	}
}

// Do implements machine.Env.
func (j *jobs) Do(class machine.Class, piece func()) {
	done := make(chan struct{})
	j.post(func() { j.Go(class, piece, func() { close(done) }) })
	<-done
}

// Parallel implements machine.Env. The caller works through the items itself,
// so it never waits for a turn. Others join in as turns come free, and give
// theirs back after each item, so a long list starves no other job. They yield, since
// sealers that share a machine with nodes would otherwise crowd out reads at every seal.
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
	help := func() {
		defer helpers.Done()
		for more := true; more; {
			select {
			case j.turns <- struct{}{}:
				more = step()
				<-j.turns
			case <-allTaken:
				return
			}
		}
	}
	for range min(n, j.Cores()) - 1 {
		helpers.Add(1)
		j.yielding.Go(help)
	}
	for more := true; more; {
		more = step()
	}
	close(allTaken)
	helpers.Wait()
}
