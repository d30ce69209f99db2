package sched

import (
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A Driven is a Scheduler for a simulation, which has the clock and runs the jobs itself.
// Its Gate times nothing, and refuses a read that it would have to put to sleep.
type Driven struct {
	s    *Scheduler
	used time.Duration
}

// NewDriven is New for a process whose time is now.
func NewDriven(cores int, slack time.Duration, now func() time.Duration) *Driven {
	d := new(Driven)
	d.s = &Scheduler{cores: cores, turns: NewTurns(cores), clock: now, processCPU: func() time.Duration { return d.used }}
	d.s.gate.open(d.s, slack)
	return d
}

// Gate returns the one by which reads come in.
func (d *Driven) Gate() *Gate { return &d.s.gate }

// Turns returns those that the jobs are to take. The Gate hears of a change with the next Ran.
func (d *Driven) Turns() *Turns { return d.s.turns }

// Yields reports whether a job that begins now is to, given whether its class is machine.Due.
func (d *Driven) Yields(due bool) bool { return d.s.yields(due, d.s.now()) }

// Job counts what a job has computed since the last Ran, and for how long it has waited for a core.
func (d *Driven) Job(class machine.Class, cpu, waited time.Duration) {
	if d.s.cpu[class] += cpu; class != machine.Upkeep {
		d.s.pressingCPU, d.s.pressingWait = d.s.pressingCPU+cpu, d.s.pressingWait+waited
	}
}

// Ran ends a step of the simulation, in which the whole process has computed for so long.
func (d *Driven) Ran(cpu time.Duration) {
	d.used += cpu
	d.s.change(func(now time.Duration) {
		if d.s.turns.Advance(now); d.s.turns.Unweighed() >= weighGap || d.s.turns.Unweighed() > 0 && d.s.turns.Wanted() == 0 {
			d.s.weigh(now)
		}
	})
}
