package daemon

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
	"github.com/shardroot/shardroot/internal/sys/workers"
)

// jobs runs a Machine's work off its loop.
type jobs struct {
	sched *sched.Scheduler
	post  func(func())
	spare *spareThreads
}

// Cores implements machine.Env.
func (j *jobs) Cores() int { return j.sched.Cores() }

// Parallel implements machine.Env.
func (j *jobs) Parallel(n int, f func(i int)) { j.sched.Parallel(n, f) }

// Sleep implements machine.Env.
func (j *jobs) Sleep(d time.Duration) { j.sched.Aside(func() { time.Sleep(d) }) }

// Go implements machine.Env.
func (j *jobs) Go(class machine.Class, work, done func()) {
	job := func() {
		if work(); done != nil {
			j.post(done)
		}
	}
	if class == machine.Urgent || class == machine.Brief {
		workers.Go(job)
		return
	}
	done = j.spare.lend(done)
	j.sched.Go(class, job)
}

// Do implements machine.Env.
func (j *jobs) Do(class machine.Class, piece func()) {
	if giveBack := j.spare.lend(nil); giveBack != nil {
		defer giveBack()
	}
	j.sched.Do(class, piece)
}

// Call implements machine.Env.
func (e *env) Call(to wire.Peer, request wire.Message) (reply wire.Message, err error) {
	e.sched.Aside(func() { reply, err = e.Transport.Call(to, request) })
	return reply, err
}

// Begin implements machine.Env.
func (e *env) Begin(to wire.Peer, request wire.Message) func() (wire.Message, error) {
	await := e.Transport.Begin(to, request)
	return func() (reply wire.Message, err error) {
		e.sched.Aside(func() { reply, err = await() })
		return reply, err
	}
}
