package sched

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/priority"
)

const (
	// Reads keep batchShare of each core that a Batch job wants, and vitalShare of each that a Vital one does. They have the others
	// whole. The first is twice what a usual load's reads take: too many writes are for flow control to stop, and reads
	// that are held back cost more, so that a share near their need keeps them held back for good.
	batchShare, vitalShare = 0.6, 0.3
	// In a pressed process they keep pressedShare beside a Batch job. With more, it would seal under nine tenths of its peak.
	pressedShare = 0.5
	// In a rush they keep rushShare beside any job. Most would be refused anyway, and are better kept away until it is over.
	rushShare = 0.08
	// Reads of low priority have what the others leave of half of that, and at least leastLowShare, or all that half if it is pressed.
	leastLowShare = 0.15
	// The process is taken to get at least leastGot of its cores. While it is pressed, its reads and jobs are taken to get leastCounted.
	leastGot, leastCounted = 0.1, 0.03
	// A read is refused unless its turn comes within maxReadWait. It is told to come back after maxRetryAfter at most.
	maxReadWait, maxRetryAfter = 100 * time.Millisecond, time.Second
	// Reads are swamped once they have been past their share for swampTime, but for gaps of under swampGap, and until they
	// have kept to it for swampMemory. Waiting then makes all of them late, and serves no more, so none waits.
	swampTime, swampGap, swampMemory = 400 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second
	// They may owe swampDebt instead. The more they owe, the more are refused, for swampRest to fullRest. The first
	// few tell heavy readers to send fewer, before light ones are held up (journal/refusing-reads.md).
	swampDebt, swampRest, fullRest = 500 * time.Millisecond, 4 * time.Millisecond, 40 * time.Millisecond
	// requestPrice is about what HTTP takes for one request. Beyond it the handler waits, or does work that it charges itself.
	// In a process that is pressed, the waits and the switches of threads bring that to pressedPrice.
	requestPrice, pressedPrice = 40 * time.Microsecond, 120 * time.Microsecond
	// Jobs go on yielding while the process gets ownShare of its cores, and its reads take floodRatio of the jobs' time. A usual load's take 0.4.
	ownShare, floodRatio = 0.5, 0.66
	// Reads that are under way for crowdedShare of the time have all that they can get.
	crowdedShare = 0.8
)

// A Gate lets all reads in while the jobs get their share, and otherwise keeps them to theirs.
// It is safe for concurrent use. A nil Gate lets everything in.
type Gate struct {
	s     *Scheduler
	slack time.Duration

	// openUntil is the time before which the jobs cannot be behind, so that reads take no lock.
	openUntil atomic.Int64
	// These say that jobs are behind, that reads are past their lesser share too, and that they have spent most of their savings.
	holding, tight, spent atomic.Bool
	pressed               atomic.Bool // as the Turns are
	swamped, rushing      atomic.Bool
	all, low              tally
	thinned               atomic.Int64 // the refusals that have been due, in parts
	forReads              atomic.Int64 // the part of the jobs' CPU time that reads were charged
	holds, heldAtLast     atomic.Int64 // the waits that it has asked for, in all and at the last Crowded

	// These are under the Scheduler's lock.
	// The shares that all reads keep, that they must be within for low priority to count for nothing, and that it keeps.
	kept, lesser, lowest account
	paidAt               time.Duration
	owingSince, owingAt  time.Duration // the start and the end so far of the last stretch in which reads were past their share
	gotAt                time.Duration
	// These are of the whole process, and of its reads and its Batch and Vital jobs.
	got, jobs, reads usage

	// These are for the caller of Crowded.
	crowdedAt, chargedThen, cpuThen time.Duration
}

// A usage has the cores that some work has lately had.
type usage struct {
	cpu   time.Duration // in all
	cores float64
}

func (u *usage) follow(cpu, elapsed time.Duration) {
	u.cpu, u.cores = cpu, (u.cores*float64(4*weighGap)+float64(cpu-u.cpu))/float64(4*weighGap+elapsed)
}

// A tally has the time that some reads have taken.
type tally struct {
	charged, reads atomic.Int64 // in all
	waiting        atomic.Int64
}

// An account has how far a tally is beyond a share.
type account struct {
	cores                 float64 // that they may use, or zero for all
	settled, settledReads int64
	debt, mean            time.Duration
}

func (g *Gate) open(s *Scheduler, slack time.Duration) {
	g.s, g.slack, g.got.cpu = s, slack, s.processCPU()
	g.openUntil.Store(int64(Never))
}

// Starve is for tests. It has the Scheduler take it that a job waits for a core, and has for long, until end is called.
func (s *Scheduler) Starve(class machine.Class) (end func()) {
	t := &Turn{Class: class, Start: func() {}}
	s.change(func(now time.Duration) {
		s.turns.Ask(t, now)
		s.turns.lag = maxLag
	})
	return func() { s.change(func(now time.Duration) { s.turns.End(t, now) }) }
}

// Overspend is for tests. It has reads owe all that they can beside a starved batch, and stops the clock until end is called.
func (s *Scheduler) Overspend() (end func()) {
	fed := s.Starve(machine.Batch)
	s.change(func(now time.Duration) {
		s.stoppedAt.Store(int64(max(now, 1)))
		s.gate.look(now)
		s.gate.Charge(1, time.Hour)
		s.gate.look(now)
	})
	return func() {
		s.stoppedAt.Store(0)
		fed()
	}
}

// A Watch times some work of reads, on one goroutine. While they are held back it keeps that on its thread, and counts CPU time,
// since the clock would also count its waits for a core. So it is only for work of which little is under way at once.
type Watch struct {
	gate   *Gate
	began  time.Duration
	locked bool
}

// Begin starts a Watch.
func (g *Gate) Begin() Watch {
	switch {
	case g == nil, g.s.clock != nil:
		return Watch{}
	case g.holding.Load():
		runtime.LockOSThread()
		return Watch{g, priority.OwnCPU(), true}
	}
	return Watch{g, g.s.now(), false}
}

// End charges for the work, which was that of so many reads. Work for reads that the port has counted has none.
func (w Watch) End(reads int, low bool) {
	var took time.Duration
	switch {
	case w.gate == nil:
		return
	case w.locked:
		took = priority.OwnCPU() - w.began
		runtime.UnlockOSThread()
	case !w.gate.holding.Load():
		took = w.gate.s.now() - w.began
	}
	if w.gate.all.charge(reads, took); low {
		w.gate.low.charge(1, took)
	}
}

// ForReads runs a job's work that only readers need. In a pressed process they pay for it, and it earns them no time.
func (g *Gate) ForReads(work func()) {
	if !g.Pressed() || priority.CurrentThread() == nil {
		work()
		return
	}
	began := priority.OwnCPU()
	work()
	took := priority.OwnCPU() - began
	g.forReads.Add(int64(took))
	g.all.charge(0, took)
}

// Press tells whether more writes are offered than the process takes. Reads then get their share only of what they and the jobs
// use, so they gain nothing by starving those. At other times that would hold back reads for which there is room.
func (g *Gate) Press(pressed bool) {
	if g != nil {
		g.pressed.Store(pressed)
		g.s.change(func(now time.Duration) { g.s.turns.Press(pressed, now) })
	}
}

// Rush tells whether the process is in a start that is to end before it takes its load. See journal/rushed-start.md.
func (g *Gate) Rush(rushing bool) {
	if g != nil {
		g.rushing.Store(rushing)
	}
}

// Pressed returns what Press was last told.
func (g *Gate) Pressed() bool { return g != nil && g.pressed.Load() }

// Charge counts the time that some reads, or their refusals, have taken.
func (g *Gate) Charge(reads int, took time.Duration) {
	if g != nil {
		g.all.charge(reads, took)
	}
}

// ChargeRequest counts a request that has had a goroutine to itself, and has taken so long by the clock.
func (g *Gate) ChargeRequest(took time.Duration) {
	most := requestPrice
	if g != nil && (g.pressed.Load() || g.rushing.Load()) {
		most = pressedPrice
	}
	g.Charge(1, min(took, most))
}

// Enter waits for a read's turn. If that is too far off, it returns at once with the time after which to come back.
func (g *Gate) Enter() (retryAfter time.Duration) {
	if g == nil {
		return 0
	}
	return g.await(&g.all)
}

// Tight reports whether reads of low priority must use EnterLow, as of the last Enter or Delay.
func (g *Gate) Tight() bool { return g != nil && g.tight.Load() }

// EnterLow is Enter again, for a read that has turned out to be of low priority. It reports whether that may go on.
func (g *Gate) EnterLow() bool { return g == nil || g.await(&g.low) == 0 }

// Delay is for reads that wait in their sockets, which costs nothing. It returns how long to leave them there.
func (g *Gate) Delay() time.Duration {
	if g == nil {
		return 0
	}
	wait, _ := g.waits(&g.all)
	if g.swamped.Load() {
		return max(0, wait-g.mostOwed()-maxReadWait) // Even refusals must keep to the share.
	}
	return wait
}

// Shed is told for how long some reads have been left so. Unless they are to be served, it returns a time after which to come back.
func (g *Gate) Shed(waited time.Duration) (retryAfter time.Duration) {
	switch {
	case g == nil || !g.spent.Load():
		return 0
	case waited > maxReadWait:
		return min(waited, maxRetryAfter)
	case g.swamped.Load():
		wait, _ := g.waits(&g.all)
		return g.thin(wait)
	}
	return 0
}

// mostOwed is zero while the jobs are rushed, since readers had then better stay away.
func (g *Gate) mostOwed() time.Duration {
	if g.rushing.Load() {
		return 0
	}
	return swampDebt
}

// thin returns after what time a swamped read is to come back, or zero if it is served, while reads owe so much.
func (g *Gate) thin(owed time.Duration) (retryAfter time.Duration) {
	const whole = 1 << 20
	if most := g.mostOwed(); owed > most {
		return min(owed-most+fullRest, maxRetryAfter)
	}
	part := float64(owed) / float64(swampDebt)
	if due := int64(part * part * whole); g.thinned.Add(due)%whole >= due {
		return 0
	}
	return swampRest + scale(fullRest-swampRest, part*part)
}

// Holding reports whether the jobs are behind.
func (g *Gate) Holding() bool {
	if g == nil {
		return false
	}
	if g.s.now() >= time.Duration(g.openUntil.Load()) {
		g.s.change(g.look)
	}
	return g.holding.Load()
}

// Crowded reports whether reads have been held back since the last call. If they had all that they could get,
// share is how much of the process's work they were, and otherwise zero. Calls must not overlap.
func (g *Gate) Crowded() (held bool, share float64) {
	now, charged, holds, cpu := g.s.now(), time.Duration(g.all.charged.Load()), g.holds.Load(), g.s.processCPU()
	took := charged - g.chargedThen
	if held = g.heldAtLast.Swap(holds) != holds; held || took >= scale(now-g.crowdedAt, crowdedShare*float64(g.s.cores)) {
		share = float64(took) / float64(max(cpu-g.cpuThen, took, 1))
	}
	g.crowdedAt, g.chargedThen, g.cpuThen = now, charged, cpu
	return held, share
}

func (g *Gate) await(a *tally) (retryAfter time.Duration) {
	wait, queued := g.waits(a)
	if a == &g.all && g.swamped.Load() {
		return g.thin(wait)
	} else if wait+queued > maxReadWait || g.s.clock != nil {
		return min(wait+queued, maxRetryAfter)
	} else if wait > 0 {
		a.waiting.Add(1)
		time.Sleep(wait)
		a.waiting.Add(-1)
	}
	return 0
}

// waits returns how long it takes to pay for the reads that are done, and then for those that wait.
func (g *Gate) waits(a *tally) (wait, queued time.Duration) {
	if g.s.now() < time.Duration(g.openUntil.Load()) {
		return 0, 0
	}
	g.s.change(func(now time.Duration) {
		owing := &g.kept
		if g.look(now); a == &g.low {
			if owing = &g.lowest; g.lesser.wait() < g.lowest.wait() {
				owing = &g.lesser
			}
		}
		if wait = owing.wait(); wait > 0 {
			queued = scale(owing.mean*time.Duration(a.waiting.Load()), 1/owing.cores)
		}
	})
	if wait > 0 {
		g.holds.Add(1)
	}
	return wait, queued
}

// look brings the accounts up to now.
func (g *Gate) look(now time.Duration) {
	s := g.s
	if s.turns.Advance(now); s.turns.Unweighed() >= weighGap {
		s.weigh(now)
	}
	g.follow(now)
	// Jobs that wait for a core take all that the process can get, which is less than its cores if it shares them.
	var got, divided float64
	beside, lowShare := batchShare, leastLowShare
	if s.turns.Lag() > g.slack {
		got = max(g.got.cores, leastGot*float64(s.cores))
		// What is not counted is the overhead of both, in the loop, the kernel and the collector. It must not all come out of the jobs' share.
		if divided = got; s.turns.pressed {
			divided, beside, lowShare = max(g.jobs.cores+g.reads.cores, leastCounted*float64(s.cores)), pressedShare, pressedShare/2
		}
	}
	wanted, vital := s.turns.Wanted(), min(len(s.turns.running[machine.Vital]), s.cores)
	free := got * float64(s.cores-wanted) / float64(s.cores)
	share := divided * (vitalShare*float64(vital) + beside*float64(wanted-vital)) / float64(s.cores)
	if g.rushing.Load() {
		share = divided * rushShare * float64(wanted) / float64(s.cores)
	}
	g.kept.settle(&g.all, now-g.paidAt, free+share)
	g.lesser.settle(&g.all, now-g.paidAt, free+share/2)
	g.lowest.settle(&g.low, now-g.paidAt, divided*lowShare)
	g.paidAt = now
	if gap := now - g.owingAt; gap > swampMemory || gap > swampGap && !g.swamped.Load() {
		g.owingSince = now
	}
	if g.kept.debt > 0 {
		g.owingAt = now
	}
	g.swamped.Store(now-g.owingSince >= swampTime)
	g.holding.Store(got > 0)
	g.tight.Store(g.lesser.debt > 0)
	g.spent.Store(g.kept.debt > -scale(maxReadWait/10, g.kept.cores))
}

func (g *Gate) follow(now time.Duration) {
	if s, elapsed := g.s, now-g.gotAt; elapsed >= weighGap {
		g.got.follow(s.processCPU(), elapsed)
		g.jobs.follow(s.cpu[machine.Batch]+s.cpu[machine.Vital]-time.Duration(g.forReads.Load()), elapsed)
		g.reads.follow(time.Duration(g.all.charged.Load()), elapsed)
		g.gotAt = now
	}
}

// squeezed reports whether jobs that stopped yielding would take their time from the process's own reads, and not from other programs.
// The kernel would then keep those from their share, and the Gate would not know that they wait.
func (g *Gate) squeezed(now time.Duration) bool {
	g.follow(now)
	return g.got.cores >= ownShare*float64(g.s.cores) && g.reads.cores >= floodRatio*g.jobs.cores
}

// expect follows each change of the turns. The lag grows no faster than time passes.
func (g *Gate) expect(now time.Duration) {
	until, lag := Never, g.s.turns.Lag()
	if lag <= g.slack {
		g.kept.cores, g.lesser.cores, g.lowest.cores = 0, 0, 0
		g.holding.Store(false)
		g.tight.Store(false)
		g.spent.Store(false)
	}
	if g.s.turns.Wanted() > 0 || lag > g.slack {
		until = now + g.slack - lag - g.s.turns.Unweighed()
	}
	g.openUntil.Store(int64(until))
}

func (a *tally) charge(reads int, took time.Duration) {
	a.charged.Add(int64(took))
	a.reads.Add(int64(reads))
}

// settle adds the new charges to the debt, pays for the time that has passed, and gives a so many cores from now on.
func (a *account) settle(t *tally, elapsed time.Duration, cores float64) {
	// Reads come in bursts, so they may save up for maxReadWait. What they were lent is not owed.
	charged, reads, least := t.charged.Load(), t.reads.Load(), -scale(maxReadWait, cores)
	if took := time.Duration(charged - a.settled); a.cores == 0 || cores == 0 {
		a.debt = least
	} else {
		const weight = 32 // The mean is over the last few dozen reads.
		a.mean = (a.mean*weight + took) / time.Duration(weight+reads-a.settledReads)
		a.debt = min(max(least, a.debt+took-scale(elapsed, a.cores)), scale(maxRetryAfter, cores))
	}
	a.cores, a.settled, a.settledReads = cores, charged, reads
}

// wait returns how long it takes to pay the debt.
func (a *account) wait() time.Duration {
	if a.debt <= 0 {
		return 0
	}
	return scale(a.debt, 1/a.cores)
}
