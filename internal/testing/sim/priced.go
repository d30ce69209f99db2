package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// This file gives a process one core that all its work must share, as the kernel would divide it, with the
// real scheduler and its gate. What each piece of work costs is for the test to say (journal/priced-simulation.md).

const (
	// The core is divided anew after each coreStep.
	coreStep = 2 * time.Millisecond
	// A thread that yields weighs so much less than one that does not.
	plainWeight, yieldingWeight = 5, 1
)

// Prices say what a process's work costs.
type Prices struct {
	// Slack is that of sched.New.
	Slack time.Duration
	// Job returns the price of a job, given the name of its function.
	Job func(name string) time.Duration
	// Message returns that of sending or taking a message, and the class of the job that pays it. The message waits
	// for that job. With machine.Urgent the loop pays instead, which holds nothing up.
	Message func(m wire.Message, bytes int, sending bool) (machine.Class, time.Duration)
}

// A Core is that of one boot of a process that has Prices.
type Core struct {
	// Loop and Port are the threads that never yield, for messages and for reads.
	Loop, Port Thread

	boot   *boot
	driven *sched.Driven
	jobs   []*Thread
}

// A Thread does pieces of work in order.
type Thread struct {
	class  machine.Class // machine.Urgent if it is no job
	weight time.Duration
	pieces []piece
	owed   time.Duration
}

type piece struct {
	left time.Duration
	done func()
}

// Spend adds a piece of work. Unless it is nil, done is called at its end.
func (t *Thread) Spend(price time.Duration, done func()) {
	t.pieces, t.owed = append(t.pieces, piece{price, done}), t.owed+price
}

// Owed returns the price of all that it has yet to do.
func (t *Thread) Owed() time.Duration { return t.owed }

// run computes for d, and appends what is to be called.
func (t *Thread) run(d time.Duration, ended []func()) []func() {
	for t.owed -= d; len(t.pieces) > 0 && t.pieces[0].left <= d; t.pieces = t.pieces[1:] {
		if d -= t.pieces[0].left; t.pieces[0].done != nil {
			ended = append(ended, t.pieces[0].done)
		}
	}
	if len(t.pieces) > 0 {
		t.pieces[0].left -= d
	}
	return ended
}

// CoreOf returns the Core of the boot that an Opener is given, or nil.
func CoreOf(env machine.Env) *Core { return env.(*boot).core }

// Core returns that of the running boot, or nil.
func (p *Process) Core() *Core {
	if p.boot == nil {
		return nil
	}
	return p.boot.core
}

// Gate returns the one by which the process's reads come in.
func (c *Core) Gate() *sched.Gate { return c.driven.Gate() }

func newCore(b *boot) *Core {
	plain := Thread{class: machine.Urgent, weight: plainWeight}
	c := &Core{Loop: plain, Port: plain, boot: b, driven: sched.NewDriven(1, b.Prices.Slack, b.Now)}
	b.jobTurns, b.turnsDue = c.driven.Turns(), sched.Never
	c.step()
	return c
}

// step gives each thread its share of coreStep. What one does not need goes to the others.
func (c *Core) step() {
	threads, left, weights := append([]*Thread{&c.Loop, &c.Port}, c.jobs...), coreStep, time.Duration(0)
	slices.SortStableFunc(threads, func(a, b *Thread) int { return cmp.Compare(a.owed/a.weight, b.owed/b.weight) })
	for _, t := range threads {
		weights += t.weight
	}
	var ended []func()
	for _, t := range threads {
		wanted := min(t.owed, coreStep)
		got := min(wanted, left*t.weight/weights)
		left, weights, ended = left-got, weights-t.weight, t.run(got, ended)
		if t.class != machine.Urgent {
			c.driven.Job(t.class, got, wanted-got)
		}
	}
	c.jobs = slices.DeleteFunc(c.jobs, func(t *Thread) bool { return t.owed == 0 })
	c.driven.Ran(coreStep - left)
	for _, done := range ended {
		done()
	}
	c.boot.world.After(coreStep, func() { c.boot.loop(c.step) })
}

// compute has a job that is in its turn take so much of the core.
func (c *Core) compute(j *job, price time.Duration) {
	if price <= 0 {
		return
	}
	t := &Thread{class: j.turn.Class, weight: plainWeight}
	if c.driven.Yields(j.due) {
		t.weight = yieldingWeight
	}
	j.await(func(wake func()) {
		t.Spend(price, wake)
		c.jobs = append(c.jobs, t)
	})
}

// pay has a peer pay for a message, and then calls pass. One that has no Prices pays nothing.
func (w *World) pay(peer wire.Peer, m wire.Message, bytes int, sending bool, pass func()) {
	i := slices.IndexFunc(w.processes, func(p *Process) bool { return p.ID == peer && p.Core() != nil })
	if i < 0 {
		pass()
		return
	}
	b := w.processes[i].boot
	class, price := b.Prices.Message(m, bytes, sending)
	if class == machine.Urgent {
		b.core.Loop.Spend(price, nil)
		pass()
		return
	}
	b.Go(class, func() { b.core.compute(w.running, price) }, pass)
}
