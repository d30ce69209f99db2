package daemon

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/sys/sched"
	"github.com/shardroot/shardroot/internal/sys/workers"
)

// jobs runs a Machine's work off its loop.
type jobs struct {
	sched *sched.Scheduler
	post  func(func())
	spare *spareThreads
	meter *quietMeter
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
	if class == machine.Urgent || class == machine.Brief || j.meter.quiet() {
		workers.Go(job)
		return
	}
	done = j.spare.lend(done)
	j.sched.Go(class, job)
}

// Do implements machine.Env.
func (j *jobs) Do(class machine.Class, piece func()) {
	if priority.CurrentThread() == nil && j.meter.quiet() {
		piece()
		return
	}
	if giveBack := j.spare.lend(nil); giveBack != nil {
		defer giveBack()
	}
	j.sched.Do(class, piece)
}

// jobMetrics says where a node's cores have gone.
func (j *jobs) jobMetrics() []api.Metric {
	cpu, lag := j.sched.Stats()
	used := func(name string, class machine.Class) api.Metric {
		return api.Metric{Name: "job_cpu_seconds_total", Help: "CPU time of the jobs of a class.", Counter: true, Value: cpu[class].Seconds(), Labels: map[string]string{"class": name}}
	}
	return []api.Metric{
		used("batch", machine.Batch), used("vital", machine.Vital), used("upkeep", machine.Upkeep),
		{Name: "job_lag_seconds", Help: "How far batches and vital upkeep are behind their share of the cores.", Value: lag.Seconds()},
	}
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
