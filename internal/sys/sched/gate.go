package sched

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// readsShare is what reads keep of each core that jobs want. They have the others whole.
	readsShare = 0.3
	// The process is taken to get at least leastGot of its cores.
	leastGot = 0.25
	// Cold reads may take one part in coldPart of that.
	coldPart = 3
	// A read is refused unless its turn comes within maxReadWait. It is told to come back after maxRetryAfter at most.
	maxReadWait, maxRetryAfter = 100 * time.Millisecond, time.Second
	// lookGap is the least time between two readings of the CPU clocks.
	lookGap = 4 * time.Millisecond
	// Reads that are under way for crowdedShare of the time have all that they can get.
	crowdedShare = 0.8
)

// A Gate lets all reads in while the jobs get their share, and otherwise keeps them to theirs.
// It is safe for concurrent use. A nil Gate lets everything in.
type Gate struct {
	s     *Scheduler
	slack time.Duration

	// openUntil is the time before which the jobs cannot be behind, so that reads take no lock.
	openUntil         atomic.Int64
	all, cold         account
	holds, heldAtLast atomic.Int64 // the looks that found jobs behind, in all and at the last Crowded

	// These are under the Scheduler's lock.
	lookedAt time.Duration
	cores    float64 // that reads may use, or zero for all
	// Time on the clock overstates what reads use when they wait for the disk or a core, and so does all
	// the CPU time outside the jobs when writes are many. They are in debt only if both say so.
	processCPU, jobsCPU, cpuDebt time.Duration
	got                          float64 // the cores that the process has lately had

	// These are for the caller of Crowded.
	crowdedAt, chargedThen time.Duration
}

// An account has the time that some reads have taken.
type account struct {
	charged, reads atomic.Int64 // in all
	waiting        atomic.Int64

	// These are under the Scheduler's lock.
	settled, settledReads int64
	debt, mean            time.Duration
}

func (g *Gate) open(s *Scheduler, slack time.Duration) {
	g.s, g.slack = s, slack
	g.openUntil.Store(int64(Never))
}

// Starve is for tests. It has the Scheduler take it that a Batch job waits for a core, and has for long, until end is called.
func (s *Scheduler) Starve() (end func()) {
	t := &Turn{Class: machine.Batch, Start: func() {}}
	s.change(func(now time.Duration) {
		s.turns.Ask(t, now)
		s.turns.lag = maxLag
	})
	return func() { s.change(func(now time.Duration) { s.turns.End(t, now) }) }
}

// Charge counts the time that some reads, or their refusals, have taken. Work that belongs to reads already counted has none.
func (g *Gate) Charge(reads int, took time.Duration) {
	if g != nil {
		g.all.charge(reads, took)
	}
}

// Enter waits for a read's turn. If that is too far off, it returns at once with the time after which to come back.
func (g *Gate) Enter() (retryAfter time.Duration) {
	if g == nil {
		return 0
	}
	return g.await(&g.all, 1)
}

// Cold runs work that costs as much as a hundred reads, unless it returns a time after which to come back.
func (g *Gate) Cold(work func()) (retryAfter time.Duration) {
	if g == nil {
		work()
		return 0
	}
	if retryAfter = g.await(&g.cold, coldPart); retryAfter == 0 {
		began := time.Now()
		work()
		g.cold.charge(1, time.Since(began))
	}
	return retryAfter
}

// Delay is for reads that wait in their sockets, which costs nothing. It returns how long to leave them there.
func (g *Gate) Delay() time.Duration {
	if g == nil {
		return 0
	}
	wait, _ := g.waits(&g.all, 1)
	return wait
}

// Shed is told for how long some reads have been left so. Unless they are to be served, it returns a time after which to come back.
func (g *Gate) Shed(waited time.Duration) (retryAfter time.Duration) {
	if waited <= maxReadWait || !g.Holding() {
		return 0
	}
	return min(waited, maxRetryAfter)
}

// Holding reports whether the jobs are behind, or were at the last look.
func (g *Gate) Holding() bool {
	return g != nil && g.s.now() >= time.Duration(g.openUntil.Load()) && g.look(nil) > 0
}

// Crowded reports whether reads have been held back since the last call, and whether they had all that they could get.
// Calls must not overlap.
func (g *Gate) Crowded() (held, crowded bool) {
	now, charged, holds := g.s.now(), time.Duration(g.all.charged.Load()), g.holds.Load()
	held = g.heldAtLast.Swap(holds) != holds
	crowded = held || charged-g.chargedThen >= scale(now-g.crowdedAt, crowdedShare*float64(g.s.cores))
	g.crowdedAt, g.chargedThen = now, charged
	return held, crowded
}

func (g *Gate) await(a *account, part float64) (retryAfter time.Duration) {
	wait, queued := g.waits(a, part)
	if wait+queued > maxReadWait {
		return min(wait+queued, maxRetryAfter)
	} else if wait > 0 {
		a.waiting.Add(1)
		time.Sleep(wait)
		a.waiting.Add(-1)
	}
	return 0
}

// waits returns how long it takes to pay for the reads that are done, and then for those that wait. They have one part of the share.
func (g *Gate) waits(a *account, part float64) (wait, queued time.Duration) {
	if g.s.now() < time.Duration(g.openUntil.Load()) {
		return 0, 0
	}
	g.look(func() {
		if a.settle(g.cores / part); g.cpuDebt > 0 || a == &g.cold {
			debt := a.debt
			if a == &g.all {
				debt = min(debt, g.cpuDebt)
			}
			wait, queued = scale(debt, part/g.cores), scale(a.mean*time.Duration(a.waiting.Load()), part/g.cores)
		}
	})
	if wait > 0 && a == &g.all {
		g.holds.Add(1)
	}
	return wait, queued
}

// look returns the cores that reads may use, or zero for all. In the first case it calls held, unless nil, under the lock.
func (g *Gate) look(held func()) (cores float64) {
	g.s.change(func(now time.Duration) {
		if now-g.lookedAt >= lookGap {
			g.measure(now)
		}
		if cores = g.cores; cores > 0 && held != nil {
			held()
		}
	})
	return cores
}

// measure reads the CPU clocks.
func (g *Gate) measure(now time.Duration) {
	s := g.s
	if s.turns.Advance(now); s.turns.Unweighed() >= weighGap {
		s.weigh(now)
	} else {
		for _, j := range s.jobs {
			s.count(j, now)
		}
	}
	cpu, elapsed := s.processCPU(), now-g.lookedAt
	used, earned := cpu-g.processCPU, scale(elapsed, g.cores)
	g.got = (g.got*float64(weighGap) + float64(used)) / float64(weighGap+elapsed)
	if g.cores == 0 { // What they were lent is not owed.
		g.cpuDebt = 0
		g.all.forgive()
		g.cold.forgive()
	} else {
		g.cpuDebt = min(max(0, g.cpuDebt+used-(s.jobsCPU-g.jobsCPU)-earned), scale(maxRetryAfter, g.cores))
		g.all.pay(earned, g.cores)
		g.cold.pay(earned/coldPart, g.cores/coldPart)
	}
	g.lookedAt, g.processCPU, g.jobsCPU, g.cores = now, cpu, s.jobsCPU, 0
	if cores := float64(s.cores); s.turns.Lag() > g.slack {
		// Jobs that wait for a core take all that the process can get, which is less than its cores if it shares them.
		g.cores = max(g.got, leastGot*cores) * (1 - (1-readsShare)*float64(s.turns.Wanted())/cores)
	}
}

// expect follows each change of the turns. The lag grows no faster than time passes.
func (g *Gate) expect(now time.Duration) {
	until, lag := Never, g.s.turns.Lag()
	if lag <= g.slack {
		g.cores = 0
	}
	if g.s.turns.Wanted() > 0 || lag > g.slack {
		until = now + g.slack - lag - g.s.turns.Unweighed()
	}
	g.openUntil.Store(int64(until))
}

func (a *account) charge(reads int, took time.Duration) {
	a.charged.Add(int64(took))
	a.reads.Add(int64(reads))
}

// settle adds the new charges to the debt. It forgives what so many cores
// could not pay in maxRetryAfter, which a stall of the whole process could otherwise make minutes.
func (a *account) settle(cores float64) {
	charged, reads := a.charged.Load(), a.reads.Load()
	took := min(time.Duration(charged-a.settled), scale(maxRetryAfter, cores))
	// The mean is over the last few dozen reads.
	const weight = 32
	a.mean = (a.mean*weight + took) / time.Duration(weight+reads-a.settledReads)
	a.debt, a.settled, a.settledReads = min(a.debt+took, scale(maxRetryAfter, cores)), charged, reads
}

func (a *account) pay(earned time.Duration, cores float64) {
	a.settle(cores)
	a.debt = max(0, a.debt-earned)
}

func (a *account) forgive() { a.debt, a.settled, a.settledReads = 0, a.charged.Load(), a.reads.Load() }
