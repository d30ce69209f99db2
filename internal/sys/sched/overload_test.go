package sched

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// This file closes the loop between the gate and flow control, on a model of one node's core with the
// prices that were measured under overload (journal/overload-with-reads.md). The rest is the real code.

const (
	// A write costs its three replicas jobPrice in batches, and writePrice in the loop, the peers and the collector.
	jobPrice, writePrice = 40 * time.Microsecond, 50 * time.Microsecond
	// A read costs readPrice, of which the gate sees readCharge.
	readPrice, readCharge = 190 * time.Microsecond, 120 * time.Microsecond
	// A job that yields gets yieldShare of what it and the reads both want. A batch's refund comes after refundTime.
	yieldShare, refundTime = 1.0 / 6, 100 * time.Millisecond
	writeBytes             = 256
)

// A node has some share of a core, and is offered so many writes and reads a second.
type node struct{ core, writes, reads float64 }

// run returns how many of each it serves a second, in the second half of a minute.
func (n node) run() (writes, reads float64) {
	const step, interval, length = time.Millisecond, 2 * time.Second, time.Minute
	var cpu, work, looping, reading time.Duration
	var offered, asked float64
	var job *Turn
	s := New(1, interval/8)
	s.processCPU, s.gate.got.cpu = func() time.Duration { return cpu }, 0
	a := pace.NewAllowance(pace.Means{Interval: interval, Cores: 1, Memory: memory.Fixed(1 << 28), BatchBytes: 1 << 20})
	batch, open, refunds, yields := 0, 0, map[time.Duration]int{}, true
	for now := step; now <= length; now += step {
		s.stoppedAt.Store(int64(now))
		if now == length/2 {
			writes, reads = 0, 0
		}
		offered, asked = min(offered+n.writes*step.Seconds(), n.writes), min(asked+n.reads*step.Seconds(), n.reads)
		for ; offered >= 1 && a.OwnBytes < a.Window() && looping < step; offered-- {
			a.Speed.Took(writeBytes)
			open, a.OwnBytes, looping = open+1, a.OwnBytes+writeBytes, looping+writePrice
		}
		if done := refunds[now]; done > 0 {
			a.Speed.Finished(done*writeBytes, refundTime)
			a.OwnBytes, writes = a.OwnBytes-int64(done)*writeBytes, writes+float64(done)
		}
		if job == nil && open > 0 && (now%(interval/2) == 0 || 2*int64(open)*writeBytes > a.Window()) {
			batch, open, work = open, 0, time.Duration(open)*jobPrice
			job = &Turn{Class: machine.Batch, Start: func() { yields = !s.turns.Overdue() }}
			s.change(func(now time.Duration) { s.turns.Ask(job, now) })
		}

		// What is owed for the loop and for the reads that were let in takes the core first, but for the job's part.
		for ; asked >= 1 && reading < step && s.gate.Delay() == 0; asked-- {
			reading, reads = reading+readPrice, reads+1
			s.gate.Charge(1, readCharge)
		}
		left, share := scale(step, n.core), 0.5
		if yields {
			share = yieldShare
		}
		computed := min(work, max(scale(left, share), left-looping-reading))
		looped := min(looping, max((left-computed)/2, left-computed-reading))
		read := min(reading, left-computed-looped)
		work, looping, reading = work-computed, looping-looped, reading-read
		cpu, s.cpu[machine.Batch] = cpu+computed+looped+read, s.cpu[machine.Batch]+computed

		if job != nil {
			s.pressingCPU, s.pressingWait = s.pressingCPU+computed, s.pressingWait+step-computed
		}
		if job != nil && work == 0 {
			s.change(func(now time.Duration) {
				s.turns.End(job, now)
				s.weigh(now)
			})
			a.Speed.Computed(batch, true)
			job, refunds[now+refundTime] = nil, batch
		}
		a.Speed.Running(s.turns.Wanted(), now)
		if a.SizeWindow(0); now%(interval/8) == 0 {
			s.gate.Press(a.Pressed(now))
		}
	}
	return writes / (length / 2).Seconds(), reads / (length / 2).Seconds()
}

func TestThreeTimesThePeakWithItsReadsSealsNearlyThePeak(t *testing.T) {
	for _, core := range []float64{1, 0.25} {
		// There is a read for each four writes, and the limits hold until the core is four fifths full.
		peak := 0.8 * core / (jobPrice + writePrice + readPrice/4).Seconds()
		writes, reads := node{core, peak, peak / 4}.run()
		if writes < 0.98*peak || reads < 0.98*peak/4 {
			t.Errorf("on %v of a core, %.0f writes and %.0f reads a second were served, of %.0f and %.0f", core, writes, reads, peak, peak/4)
		}
		writes, reads = node{core, 3 * peak, 3 * peak / 4}.run()
		if writes < 0.9*peak || reads < peak/4 {
			t.Errorf("on %v of a core, %.0f writes and %.0f reads a second were served past a peak of %.0f and %.0f", core, writes, reads, peak, peak/4)
		}
	}
}
