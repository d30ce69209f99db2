package daemon

import (
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

// jobs runs a Machine's work off its loop. Computation needs one of a fixed
// number of turns, which are given out in order of asking.
type jobs struct {
	post  func(func())
	turns chan struct{}
	idle  chan func() // hands a job and its turn to a waiting thread
	spare *spareThreads
	// One thread stays after its patient job for the next, which comes each epoch.
	patient chan func()
	waits   atomic.Bool
}

func newJobs(cores int, post func(func())) *jobs {
	return &jobs{post: post, turns: make(chan struct{}, cores), idle: make(chan func()), patient: make(chan func())}
}

// Cores implements machine.Env.
func (j *jobs) Cores() int { return cap(j.turns) }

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
	go func() {
		switch class {
		case machine.Urgent:
			job()
		case machine.Patient:
			select {
			case j.patient <- job:
			default:
				j.workPatiently(job)
			}
		case machine.Bulk:
			j.turns <- struct{}{}
			select {
			case j.idle <- job:
			default:
				j.work(job)
			}
		}
	}()
}

// work runs bulk jobs, from job on, on a thread that yields to reads. The
// thread stays for later jobs, since it could serve nothing else.
func (j *jobs) work(job func()) {
	priority.Lower(priority.Awaited)
	for ; ; job = <-j.idle {
		job()
		<-j.turns
	}
}

func (j *jobs) workPatiently(job func()) {
	priority.Lower(priority.Awaited)
	for job(); !j.waits.Swap(true); job() {
		job = <-j.patient
		j.waits.Store(false)
	}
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
