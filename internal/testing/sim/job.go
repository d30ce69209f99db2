package sim

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// A job is a coroutine that runs one piece of a boot's work after another. They
// are reused, because curve arithmetic needs a large stack.
type job struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool

	boot       *boot
	work, done func()
	turn       *sched.Turn // nil unless it has one
	due        bool        // its class was machine.Due
	// syncFailed says that one of its fsyncs failed.
	syncFailed bool
}

// Go implements machine.Env.
func (b *boot) Go(class machine.Class, work, done func()) {
	if b.ended.Load() {
		return
	}
	due := class == machine.Due
	if class == machine.Brief || due {
		class = machine.Batch
	}
	w := b.world
	w.After(w.UpTo(b.JobTime), func() {
		b.loop(func() {
			j := w.idleJob()
			j.boot, j.work, j.done, j.syncFailed = b, func() { j.do(class, work) }, done, false
			j.due, b.jobs = due, append(b.jobs, j)
			j.resume()
		})
	})
}

func (w *World) idleJob() *job {
	if n := len(w.idle); n > 0 {
		j := w.idle[n-1]
		w.idle = w.idle[:n-1]
		return j
	}
	j := new(job)
	j.next, j.stop = iter.Pull(func(yield func(struct{}) bool) {
		j.yield = yield
		for more := true; more; more = yield(struct{}{}) {
			w.guard(j.work)
			j.finish()
		}
	})
	return j
}

func (j *job) finish() {
	b, w := j.boot, j.boot.world
	j.leaveTurn()
	b.jobs = slices.DeleteFunc(b.jobs, func(other *job) bool { return other == j })
	w.idle = append(w.idle, j)
	if b.ended.Load() || j.done == nil {
		return
	}
	done, syncFailed := j.done, j.syncFailed
	w.After(w.UpTo(b.JobTime), func() {
		b.loop(func() {
			if done(); syncFailed && !b.ended.Load() {
				w.Failf("%v went on after a failed fsync (R13)", b.ID)
			}
		})
	})
}

// resume runs the job until it gives way or ends.
func (j *job) resume() {
	w := j.boot.world
	w.running = j
	j.next()
	w.running = nil
}

// await gives way until whatever start sets going calls wake, or the boot ends.
func (j *job) await(start func(wake func())) {
	if b := j.boot; !b.ended.Load() {
		start(func() { b.loop(j.resume) })
		j.yield(struct{}{})
	}
}

func (j *job) sleep(d time.Duration) { j.await(func(wake func()) { j.boot.world.After(d, wake) }) }

// awaitSync gives way for the time of an fsync, and while the disk is stalled.
func (j *job) awaitSync(name string) {
	b := j.boot
	if b.Disk.SlowPart != "" && strings.Contains(name, b.Disk.SlowPart) {
		j.sleep(b.Disk.SlowTime)
	}
	j.sleep(b.Disk.SyncTime + b.world.UpTo(writeTime+b.Disk.SyncJitter))
	for b.Disk.Stalled && !b.ended.Load() {
		j.sleep(machine.TickInterval)
	}
}

// Sleep implements machine.Env.
func (b *boot) Sleep(d time.Duration) {
	if j := b.world.running; j != nil { // No job is running when a test asks the machine directly.
		j.aside(func() { j.sleep(d) })
	}
}

// Call implements machine.Env.
func (b *boot) Call(to wire.Peer, request wire.Message) (wire.Message, error) {
	if b.world.running == nil {
		return nil, errUnreachable // A test is asking the machine directly.
	}
	return b.Begin(to, request)()
}

// Begin implements machine.Env.
func (b *boot) Begin(to wire.Peer, request wire.Message) func() (wire.Message, error) {
	var (
		reply   wire.Message
		err     = errUnreachable
		came    = b.ended.Load()
		waiting []func()
	)
	if !came {
		b.world.call(b.ID, to, request, func(m wire.Message, failure error) {
			reply, err, came = m, failure, true
			for _, wake := range waiting {
				wake()
			}
		})
	}
	return func() (wire.Message, error) {
		// No job is running when a test asks the machine directly.
		if j := b.world.running; j != nil && !came {
			j.aside(func() { j.await(func(wake func()) { waiting = append(waiting, wake) }) })
		}
		return reply, err
	}
}
