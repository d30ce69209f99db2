package sim

import (
	"reflect"
	"runtime"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// This file gives jobs their turns, by the rules of a real process. Computing takes no simulated
// time, so a job sleeps in its first turn for as long as the Process says that its class takes.

// Do implements machine.Env.
func (b *boot) Do(class machine.Class, piece func()) {
	j := b.world.running
	if j == nil || class == machine.Urgent { // No job is running when a test asks the machine directly.
		piece()
		return
	}
	had := j.turn != nil
	j.leaveTurn()
	j.enterTurn(class)
	if piece(); !had {
		j.leaveTurn()
	}
}

// do is the whole of a job.
func (j *job) do(class machine.Class, work func()) {
	name := func() string { return runtime.FuncForPC(reflect.ValueOf(work).Pointer()).Name() }
	if b := j.boot; class != machine.Urgent && b.core != nil {
		j.enterTurn(class)
		b.core.compute(j, b.Prices.Job(name()))
	} else if class != machine.Urgent {
		j.enterTurn(class)
		computing, yielding := b.UpkeepTime, time.Duration(0)
		if class == machine.Batch {
			computing = b.BatchTime
			if !b.turns().Overdue() {
				yielding = b.YieldTime
			}
		}
		if b.CheckTime > 0 && strings.Contains(name(), "checkPiece") {
			computing += b.CheckTime
		}
		if computing+yielding > 0 {
			j.sleep(computing + yielding)
			b.turns().Weigh(computing, yielding, b.Now())
		}
	}
	work()
}

// aside has the job wait without its turn.
func (j *job) aside(wait func()) {
	turn := j.turn
	j.leaveTurn()
	if wait(); turn != nil {
		j.enterTurn(turn.Class)
	}
}

func (j *job) enterTurn(class machine.Class) {
	b, begun := j.boot, false
	j.turn = &sched.Turn{Class: class, Start: func() { begun = true }}
	if b.turns().Ask(j.turn, b.Now()); !begun {
		j.await(func(wake func()) {
			j.turn.Start = func() { b.world.After(0, wake) }
			b.watchTurns()
		})
	}
}

func (j *job) leaveTurn() {
	if b := j.boot; j.turn != nil {
		b.turns().End(j.turn, b.Now())
		j.turn = nil
		b.watchTurns()
	}
}

// turns allows for a test that changes the number of cores.
func (b *boot) turns() *sched.Turns {
	if b.jobTurns == nil {
		b.jobTurns, b.turnsDue = sched.NewTurns(b.Cores()), sched.Never
	}
	b.jobTurns.SetCores(b.Cores())
	return b.jobTurns
}

func (b *boot) watchTurns() {
	due := b.turns().Due()
	if due >= b.turnsDue {
		return
	}
	b.turnsDue = due
	b.world.After(max(due-b.Now(), time.Microsecond), func() {
		b.loop(func() {
			if b.turnsDue == due {
				b.turnsDue = sched.Never
				b.turns().Advance(b.Now())
				b.watchTurns()
			}
		})
	})
}
