package sched

import (
	"math"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// pressingShare is what Batch and Vital jobs are due of each core that they want.
	pressingShare = 0.6
	// Beside those, Upkeep may compute or wait for the disk for upkeepShare of the time.
	upkeepShare = 0.15
	// It saves up no more than it earns while a timer is late.
	lateTimer = 2 * time.Millisecond
	// A turn that has lasted for longTurn keeps no other job out, since it may be waiting for one of them.
	longTurn = 500 * time.Millisecond
	// Batch and Vital jobs are behind from a lag of behindLag.
	behindLag = 250 * time.Millisecond
	// Jobs stop yielding at a lag of overdueLag, which takes other programs, and is half of what a write has to spare. No more than maxLag is remembered.
	overdueLag, maxLag = 500 * time.Millisecond, 1500 * time.Millisecond
	// Jobs that are all done have no lag. But the next may be about to start, so it only falls, so many times as fast as time passes.
	forgetting = 16
)

// Never is the time of what needs no timer.
const Never = time.Duration(math.MaxInt64)

// A Turn is the right of one job to compute and use the disk, until it ends or waits for a peer.
type Turn struct {
	Class machine.Class
	// Start is called when the turn begins. It must not call the Turns.
	Start func()

	began, charged time.Duration
}

// Turns decides when jobs begin. The times that it is given never go back.
//
// Batch jobs begin at once, since their callers keep one to a core. Vital ones get the cores that those leave, and one more
// turn to wait for the disk in, but at least a turn for half of the cores.
// Upkeep gets the cores that those leave, and otherwise its share.
type Turns struct {
	cores            int
	running, waiting [machine.Classes][]*Turn
	at               time.Duration

	pressed    bool // see Press
	lag        time.Duration
	unweighed  time.Duration // for which Batch or Vital jobs have been under way since the last Weigh
	upkeepDebt time.Duration // the time of its turns beyond its share
}

// NewTurns returns those of a process that computes on so many cores.
func NewTurns(cores int) *Turns { return &Turns{cores: cores} }

// SetCores changes that number.
func (ts *Turns) SetCores(cores int) { ts.cores = cores }

// Ask has t begin when it is its turn.
func (ts *Turns) Ask(t *Turn, now time.Duration) {
	assert.That(t.Class != machine.Urgent, "urgent jobs take no turn")
	ts.account(now)
	ts.waiting[t.Class] = append(ts.waiting[t.Class], t)
	ts.begin()
}

// End ends t, or the wait for it.
func (ts *Turns) End(t *Turn, now time.Duration) {
	ts.account(now)
	is := func(other *Turn) bool { return other == t }
	ts.running[t.Class], ts.waiting[t.Class] = slices.DeleteFunc(ts.running[t.Class], is), slices.DeleteFunc(ts.waiting[t.Class], is)
	ts.begin()
}

// Advance lets time pass.
func (ts *Turns) Advance(now time.Duration) {
	ts.account(now)
	ts.begin()
}

// Weigh tells what the Batch and Vital jobs have had of the cores since the last call, and for how long they have
// waited for one, both in all. Their waits for the disk are no lack of cores.
func (ts *Turns) Weigh(cpu, waited, now time.Duration) {
	ts.account(now)
	elapsed := ts.unweighed
	if wanted := min(cpu+waited, elapsed*time.Duration(ts.cores)); elapsed > 0 {
		lack := wanted - scale(cpu, 1/pressingShare)
		ts.lag = min(max(0, ts.lag+scale(lack, float64(elapsed)/float64(max(wanted, elapsed)))), maxLag)
	}
	ts.unweighed = 0
}

// Press tells whether more writes are offered than the process takes. A rest of the jobs then makes up for no more
// than its length. It only shows that flow control has fitted the writes to what the jobs have had.
func (ts *Turns) Press(pressed bool, now time.Duration) {
	ts.account(now)
	ts.pressed = pressed
}

// Unweighed returns for how long such jobs have been under way since the last Weigh. Their lag has grown by that at most.
func (ts *Turns) Unweighed() time.Duration { return ts.unweighed }

// Lag returns how much sooner the Batch and Vital jobs would be done if they had had their share.
func (ts *Turns) Lag() time.Duration { return ts.lag }

// Overdue reports whether jobs should not yield. That is so for all classes, or it would upset their shares.
func (ts *Turns) Overdue() bool { return ts.lag > overdueLag }

// Refund tells, before the end of t, for how much of it the job was waiting for a core. While the other jobs are behind,
// it pays for that too. Its share is then one of what the process gets, which on a virtual machine may be half of its cores.
func (ts *Turns) Refund(t *Turn, waited, now time.Duration) {
	if ts.account(now); t.charged > 0 && ts.lag < behindLag {
		ts.upkeepDebt -= scale(t.charged, min(1, float64(waited)/float64(now-t.began)))
	}
}

// Wanted returns how many cores the Batch and Vital jobs could use just now.
func (ts *Turns) Wanted() int {
	return min(len(ts.running[machine.Batch])+len(ts.running[machine.Vital]), ts.cores)
}

// Due returns when Advance should next be called, if nothing else is.
func (ts *Turns) Due() time.Duration {
	due := Never
	for class, waiting := range ts.waiting {
		if recent := ts.recent(machine.Class(class)); len(waiting) > 0 && len(recent) > 0 {
			due = min(due, recent[0].began+longTurn)
		}
	}
	if len(ts.waiting[machine.Upkeep]) > 0 && ts.upkeepDebt > 0 {
		due = min(due, ts.at+max(time.Millisecond, scale(ts.upkeepDebt, 1/(upkeepShare*float64(ts.cores)))))
	}
	return due
}

// recent returns the turns of a class that keep others out.
func (ts *Turns) recent(class machine.Class) []*Turn {
	turns := ts.running[class]
	for len(turns) > 0 && turns[0].began+longTurn <= ts.at {
		turns = turns[1:]
	}
	return turns
}

// account brings the sums up to now. The same turns have been under way since its last call.
func (ts *Turns) account(now time.Duration) {
	elapsed := now - ts.at
	switch {
	case ts.Wanted() > 0:
		ts.unweighed += elapsed
	case ts.pressed:
		ts.lag = max(0, ts.lag-elapsed)
	default:
		ts.lag = max(0, ts.lag-elapsed*forgetting)
	}
	recent := ts.recent(machine.Upkeep)
	for _, t := range recent[min(len(recent), ts.lent()):] {
		beyond := min(now, t.began+longTurn) - ts.at
		ts.upkeepDebt, t.charged = ts.upkeepDebt+beyond, t.charged+beyond
	}
	share := upkeepShare * float64(ts.cores)
	ts.upkeepDebt, ts.at = max(ts.upkeepDebt-scale(elapsed, share), -scale(lateTimer, share)), now
}

// lent returns how many turns Upkeep may have for nothing: the free cores, and one to wait for the disk in.
func (ts *Turns) lent() int {
	if free := ts.cores - ts.Wanted(); free > 0 {
		return free + 1
	}
	return 0
}

// room returns how many recent turns a class may have just now.
func (ts *Turns) room(class machine.Class) int {
	switch {
	case class == machine.Batch:
		return math.MaxInt
	case class == machine.Vital:
		return max(ts.cores+1-len(ts.running[machine.Batch]), (ts.cores+1)/2)
	case ts.upkeepDebt <= 0:
		return max(ts.lent(), int(math.Ceil(upkeepShare*float64(ts.cores))))
	}
	return ts.lent()
}

func (ts *Turns) begin() {
	for _, class := range [...]machine.Class{machine.Batch, machine.Vital, machine.Upkeep} {
		for len(ts.waiting[class]) > 0 && len(ts.recent(class)) < ts.room(class) {
			t := ts.waiting[class][0]
			ts.waiting[class], ts.running[class] = slices.Delete(ts.waiting[class], 0, 1), append(ts.running[class], t)
			t.began, t.charged = ts.at, 0
			t.Start()
		}
	}
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
