package sched

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

// ExtraThreads stay beside those of the cores: for a commit, a check of signatures and a compaction.
const ExtraThreads = 3

const (
	// Jobs are weighed at most once in weighGap. The kernel tells of a wait only when it is over, so that must span several.
	weighGap = 25 * time.Millisecond
	// A wait of under leastWait is not worth asking about.
	leastWait = 2 * time.Millisecond
)

// A Scheduler runs a process's jobs in their turns. It is safe for concurrent use.
type Scheduler struct {
	cores           int
	started         time.Time
	stoppedAt       atomic.Int64         // zero, but in tests
	clock           func() time.Duration // nil unless it is Driven
	yielding, plain *priority.Pool
	gate            Gate
	processCPU      func() time.Duration

	mu    sync.Mutex
	turns *Turns
	jobs  map[*priority.Thread]*job
	cpu   [machine.Classes]time.Duration // in all
	// These are of the Batch and Vital jobs, since they were last weighed.
	pressingCPU, pressingWait time.Duration

	timer   *time.Timer
	timerAt time.Duration
}

// A job has a thread to itself from its first turn until it ends.
type job struct {
	Turn
	thread *priority.Thread
	// The time and the thread's CPU time when they were last counted.
	at, cpu time.Duration
	inTurn  bool
}

// New returns the Scheduler of a process that computes on so many cores.
// Reads are held back once its batches are behind their share by slack.
func New(cores int, slack time.Duration) *Scheduler {
	s := &Scheduler{
		cores: cores, started: time.Now(), turns: NewTurns(cores), jobs: map[*priority.Thread]*job{}, timerAt: Never,
		yielding: priority.NewPool(cores + ExtraThreads), plain: priority.NewPlainPool(cores + ExtraThreads), processCPU: priority.ProcessCPU,
	}
	s.gate.open(s, slack)
	return s
}

// Cores returns how many the process computes on.
func (s *Scheduler) Cores() int { return s.cores }

// Gate returns the one by which reads come in.
func (s *Scheduler) Gate() *Gate { return &s.gate }

// Stats returns the CPU time that each class has used, and how far the Batch and Vital jobs are behind their share.
func (s *Scheduler) Stats() (cpu [machine.Classes]time.Duration, lag time.Duration) {
	s.change(func(now time.Duration) {
		s.turns.Advance(now)
		cpu, lag = s.cpu, s.turns.Lag()
	})
	return cpu, lag
}

func (s *Scheduler) now() time.Duration {
	if at := s.stoppedAt.Load(); at != 0 {
		return time.Duration(at)
	} else if s.clock != nil {
		return s.clock()
	}
	return time.Since(s.started)
}

// Go runs work in a turn of its class.
func (s *Scheduler) Go(class machine.Class, work func()) {
	if class == machine.Urgent {
		go work()
	} else {
		s.change(func(now time.Duration) { s.turns.Ask(&s.newJob(class, work).Turn, now) })
	}
}

func (s *Scheduler) newJob(class machine.Class, work func()) *job {
	j, due := &job{Turn: Turn{Class: class}}, class == machine.Due
	if due {
		j.Class = machine.Batch
	}
	j.Start = func() {
		pool := s.yielding
		if j.at = j.began; !s.yields(due, j.at) {
			pool = s.plain
		}
		pool.Go(func() { s.run(j, work) })
	}
	return j
}

// yields reports whether a job that begins now is to.
func (s *Scheduler) yields(due bool, now time.Duration) bool {
	return !due && !s.turns.Overdue() || s.gate.squeezed(now)
}

func (s *Scheduler) run(j *job, work func()) {
	thread := priority.CurrentThread()
	cpu := thread.CPU()
	s.mu.Lock()
	j.thread, j.cpu, j.inTurn, s.jobs[thread] = thread, cpu, true, j
	s.mu.Unlock()
	work()
	s.change(func(now time.Duration) {
		s.leave(j, now)
		delete(s.jobs, thread)
	})
}

// Do runs piece in a turn of its class, and waits for it. A caller that has a turn gives that up, and goes on in the new one.
func (s *Scheduler) Do(class machine.Class, piece func()) {
	if j := s.current(); class == machine.Urgent {
		piece()
	} else if j != nil {
		s.change(func(now time.Duration) { s.leave(j, now) })
		s.enter(j, class)
		piece()
	} else {
		done := make(chan struct{})
		s.Go(class, func() {
			piece()
			close(done)
		})
		<-done
	}
}

// Aside runs wait, for which the caller gives up any turn that it has.
func (s *Scheduler) Aside(wait func()) {
	j := s.current()
	if j == nil {
		wait()
		return
	}
	s.change(func(now time.Duration) { s.leave(j, now) })
	wait()
	s.enter(j, j.Class)
}

// current returns the caller's job, or nil unless that has a turn.
func (s *Scheduler) current() *job {
	thread := priority.CurrentThread()
	if thread == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if j := s.jobs[thread]; j != nil && j.inTurn {
		return j
	}
	return nil
}

func (s *Scheduler) enter(j *job, class machine.Class) {
	began := make(chan struct{})
	s.change(func(now time.Duration) {
		j.Class, j.Start = class, func() {
			j.at, j.cpu, j.inTurn = j.began, j.thread.CPU(), true
			close(began)
		}
		s.turns.Ask(&j.Turn, now)
	})
	<-began
}

func (s *Scheduler) leave(j *job, now time.Duration) {
	if s.turns.Advance(now); j.Class == machine.Upkeep && j.charged > leastWait {
		s.turns.Refund(&j.Turn, min(j.thread.Waited(), now-j.began-(j.thread.CPU()-j.cpu)), now)
	}
	s.count(j, now)
	j.inTurn = false
	if s.turns.End(&j.Turn, now); j.Class != machine.Upkeep && (s.turns.Wanted() == 0 || s.turns.Unweighed() >= weighGap) {
		s.weigh(now)
	}
}

// count reads the CPU clock of j, and asks the kernel for how much of the other time it was waiting for a core.
func (s *Scheduler) count(j *job, now time.Duration) {
	if !j.inTurn {
		return
	}
	used := j.thread.CPU() - j.cpu
	if s.cpu[j.Class] += used; j.Class != machine.Upkeep {
		if s.pressingCPU += used; now-j.at-used > leastWait {
			s.pressingWait += min(j.thread.Waited(), now-j.at-used)
		}
	}
	j.at, j.cpu = now, j.cpu+used
}

func (s *Scheduler) weigh(now time.Duration) {
	for _, j := range s.jobs {
		if j.Class != machine.Upkeep {
			s.count(j, now)
		}
	}
	s.turns.Weigh(s.pressingCPU, s.pressingWait, now)
	s.pressingCPU, s.pressingWait = 0, 0
	s.gate.follow(now)
}

// change has f call the Turns, and sees to what follows from that.
func (s *Scheduler) change(f func(now time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	f(now)
	s.gate.expect(now)
	switch due := s.turns.Due(); {
	case due == s.timerAt, s.clock != nil:
	case due == Never:
		s.timer.Stop()
		s.timerAt = due
	case s.timer == nil:
		s.timer, s.timerAt = time.AfterFunc(due-now, s.wake), due
	default:
		s.timer.Reset(due - now)
		s.timerAt = due
	}
}

func (s *Scheduler) wake() {
	s.change(func(now time.Duration) {
		s.timerAt = 0 // It has to be set again.
		s.turns.Advance(now)
	})
}

// Parallel calls f(0) to f(n-1), and waits. The caller works through the items itself, so it never waits for a turn.
// Others join in as Upkeep, and ask for a new turn after each item, so a long list starves no other job.
func (s *Scheduler) Parallel(n int, f func(i int)) {
	var taken atomic.Int64
	var left sync.WaitGroup
	left.Add(n)
	step := func() bool {
		i := int(taken.Add(1)) - 1
		if i < n {
			f(i)
			left.Done()
		}
		return i+1 < n
	}
	for range min(n, s.cores) - 1 {
		s.Go(machine.Upkeep, func() {
			for more := step(); more; {
				s.Do(machine.Upkeep, func() { more = step() })
			}
		})
	}
	for more := true; more; {
		more = step()
	}
	left.Wait()
}
