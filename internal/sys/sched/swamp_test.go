package sched

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// starved returns the Scheduler of a pressed process that gets so much of its core, and whose batch is behind.
func starved(got float64) *Scheduler {
	s := New(1, 0)
	s.processCPU, s.gate.got.cpu = func() time.Duration { return scale(s.now(), got) }, 0
	s.Starve(machine.Batch)
	s.Gate().Press(true)
	return s
}

// The heavy reader sends a quarter fewer at each refusal, and then slowly more, as a swamped client does.
func TestALightReaderIsSeldomRefusedBesideAHeavyOneThatGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tick, cost, length = time.Millisecond, 100 * time.Microsecond, 30 * time.Second
		s, perTick, due, served, refused, cutAt := starved(1), 10.0, 0.0, 0, 0, time.Duration(0)
		g := s.Gate()
		for ; s.now() < length; time.Sleep(tick) {
			s.change(func(time.Duration) { s.cpu[machine.Batch] += tick * 3 / 10 })
			for due, perTick = due+perTick, perTick+0.001; due >= 1; due-- {
				if g.Enter() == 0 {
					g.Charge(1, cost)
				} else if s.now()-cutAt > 200*time.Millisecond {
					perTick, cutAt = perTick*0.75, s.now()
				}
			}
			if asked := s.now(); asked > length/3 {
				if g.Enter() > 0 || s.now() > asked {
					refused++
				} else {
					served++
				}
			}
		}
		if reads := time.Duration(g.all.charged.Load()); refused > served/100 || reads < s.cpu[machine.Batch]*3/4 || reads > s.cpu[machine.Batch]*5/4 {
			t.Errorf("%d of its reads were refused or waited, and %d served; reads had %v and batches %v", refused, served, reads, s.cpu[machine.Batch])
		}
	})
}

// yields reports whether overdue jobs go on yielding, in a process whose reads take so many times their time.
func yields(t *testing.T, got, reads float64) (yields bool) {
	synctest.Test(t, func(*testing.T) {
		s := starved(got)
		for range 40 {
			time.Sleep(weighGap)
			s.Gate().Charge(1, scale(weighGap, got*reads/4))
			s.change(func(now time.Duration) {
				s.cpu[machine.Batch] += scale(weighGap, got/4)
				yields = s.gate.squeezed(now)
			})
		}
	})
	return yields
}

func TestOverdueJobsYieldToAFloodOfReadsButNotToOtherPrograms(t *testing.T) {
	if !yields(t, 0.9, 1) || yields(t, 0.9, 0.4) || yields(t, 0.3, 0.4) {
		t.Errorf("beside a flood: %v; beside the usual reads: %v; and other programs too: %v", yields(t, 0.9, 1), yields(t, 0.9, 0.4), yields(t, 0.3, 0.4))
	}
}

// Four nodes share the core, so each takes the others for programs that starve it.
func TestKnownAFloodOfReadsGetsItsShareOfASharedCore(t *testing.T) {
	var shown error
	if !yields(t, 0.25, 1) {
		shown = errors.New("the jobs stop yielding, so the reads wait for the core and none is refused")
	}
	known.Bug(t, "overloaded-reads-wait-in-the-client", shown)
}

func TestReadersPayForTheirJobsOnlyWhileTheProcessIsPressed(t *testing.T) {
	for _, pressed := range []bool{false, true} {
		s := New(1, time.Second)
		s.Gate().Press(pressed)
		s.Do(machine.Vital, func() {
			s.Gate().ForReads(func() {
				for began := priority.OwnCPU(); priority.OwnCPU()-began < time.Millisecond; {
					_ = s.now()
				}
			})
		})
		if charged := s.gate.all.charged.Load(); charged > 0 != pressed || s.gate.forReads.Load() != charged {
			t.Errorf("pressed: %v; reads were charged %v, and jobs let off %v", pressed, time.Duration(charged), time.Duration(s.gate.forReads.Load()))
		}
	}
}
