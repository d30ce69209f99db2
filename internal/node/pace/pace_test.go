package pace

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/known"
)

const (
	interval = 2 * time.Second
	gap      = interval / 2
	step     = time.Millisecond
	cores    = 4
	shards   = 64
	// cost makes 10,000 writes a second fill the cores.
	cost = 400 * time.Microsecond
	// A closed write takes this long to reach the cores, as it is sent and checked.
	wayToCores = 40 * time.Millisecond
)

// A model is a node as a queue: its cores work through the closed writes in order,
// and a seal takes those that were finished a little before it.
type model struct {
	speed  *Speed
	rounds *Rounds[int]
	delay  time.Duration // from a seal to its notice
	now    time.Duration

	intakes          [shards]Intake
	open             [shards][]modelWrite
	closed           []modelWrite
	finished, sealed []modelWrite
	taken, waiting   int
	writeBytes       int
	owed             float64 // writes that senders hold back
	cost, credit     time.Duration

	pausedFrom, pausedUntil time.Duration // the jobs get no core
}

type modelWrite struct {
	takenAt, closedAt time.Duration
}

func newModel(delay time.Duration) *model {
	speed := NewSpeed(interval, cores)
	return &model{speed: speed, rounds: NewRounds[int](speed, gap, 1), delay: delay, cost: cost, writeBytes: 300}
}

// An outcome describes some beats.
type outcome struct {
	taken, early int           // writes, and those closed outside a round
	batches      float64       // for each shard and beat
	heldBack     bool          // senders waited for room
	fewest       int           // writes that a seal took
	longest      time.Duration // from being taken to the answer
}

func (m *model) run(epochs int, perSecond float64) (o outcome) {
	o.fewest = 1 << 30
	for end := m.now + time.Duration(epochs)*interval; m.now < end; m.now += step {
		switch m.now % gap {
		case gap - m.delay/2:
			m.sealed, m.finished = m.finished, nil
		case m.delay:
			m.rounds.Sealed(m.now-m.delay, m.now)
			for _, w := range m.sealed {
				o.longest = max(o.longest, m.now-w.takenAt)
			}
			o.fewest, m.sealed = min(o.fewest, len(m.sealed)), nil
		}
		for m.owed += perSecond * step.Seconds(); m.owed >= 1 && int64(m.waiting*m.writeBytes) < max(1, m.speed.Window()); m.owed-- {
			shard := m.taken % shards
			m.speed.Took(m.writeBytes)
			m.rounds.Took(shard, &m.intakes[shard], m.writeBytes)
			m.open[shard] = append(m.open[shard], modelWrite{takenAt: m.now})
			o.taken, m.taken, m.waiting = o.taken+1, m.taken+1, m.waiting+1
		}
		o.heldBack = o.heldBack || m.owed >= 1
		m.speed.unfinishedBytes = int64(m.waiting * m.writeBytes)
		if m.now%machine.TickInterval == 0 && m.now >= m.rounds.Due() {
			m.rounds.Take(m.now, func(shard int, turn Turn) {
				for _, w := range m.open[shard] {
					m.closed = append(m.closed, modelWrite{w.takenAt, m.now})
				}
				if o.batches += 1 / float64(shards*epochs); turn == Early {
					o.early += len(m.open[shard])
				}
				m.open[shard] = nil
			})
		}
		m.compute()
	}
	return o
}

func (m *model) compute() {
	jobs := 0
	for jobs < min(cores, len(m.closed)) && m.now >= m.closed[jobs].closedAt+wayToCores {
		jobs++
	}
	m.speed.Running(jobs, m.now)
	if m.now < m.pausedFrom || m.now >= m.pausedUntil {
		m.credit += time.Duration(jobs) * step
	}
	n := min(int(m.credit/m.cost), len(m.closed))
	for _, w := range m.closed[:n] {
		m.speed.Finished(m.writeBytes, m.now-w.closedAt)
	}
	m.finished, m.closed, m.credit = append(m.finished, m.closed[:n]...), m.closed[n:], m.credit%m.cost
	m.waiting -= n
	m.speed.Computed(n, true)
}

func TestEachShardClosesOneBatchForEachSeal(t *testing.T) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 320 * time.Millisecond} {
		m := newModel(delay)
		for _, perSecond := range []float64{100, 500, 1800, 2800, 5500, 6400, 500} {
			m.run(16, perSecond)
			got := m.run(4, perSecond)
			if got.batches < 1.99 && perSecond > shards*2 || got.batches > 2.01 || got.longest > interval+2*delay+100*time.Millisecond || m.owed >= 1 {
				t.Errorf("notices after %v, %v writes a second: got %+v, want two batches a beat, in time", delay, perSecond, got)
			}
		}
	}
}

func TestANearlyFullNodeClosesFewerBatchesAndStillAnswersInTime(t *testing.T) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 320 * time.Millisecond} {
		m := newModel(delay)
		m.run(10, 3000)
		for _, c := range []struct {
			perSecond, mostBatches float64
			longest                time.Duration
		}{{7000, 1.95, 2300*time.Millisecond + delay}, {8500, 1.45, 3 * time.Second}, {9000, 1.45, 3 * time.Second}} {
			rising, got := m.run(8, c.perSecond), m.run(4, c.perSecond)
			if rising.longest > 3*time.Second || got.longest > c.longest || got.batches > c.mostBatches || got.heldBack {
				t.Errorf("notices after %v: got %+v and then %+v, want %+v", delay, rising, got, c)
			}
		}
	}
}

func TestARoundLeavesNoOldWriteAndNoPartsToTheNext(t *testing.T) {
	const shards, writes = 100, 4000 // for 80% of the gap
	for name, c := range map[string]struct {
		tookAt time.Duration
		parts  bool
		want   int
	}{
		"new writes": {gap * 3 / 10, false, shards - mostLeftPercent*3/4},
		"old ones":   {gap * 2 / 10, false, shards},
		"with parts": {gap * 3 / 10, true, shards},
	} {
		r, closed := NewRounds[int](NewSpeed(interval, 1), gap, 0), 0
		r.speed.finishedBytes = 1 << 30
		r.Sealed(0, 0)
		r.Take(c.tookAt, nil)
		for s := range shards {
			r.Took(s, new(Intake), writes*assumedWriteBytes/shards)
		}
		r.HasParts(c.parts, 0)
		r.Sealed(gap, gap)
		for now := gap; now < 2*gap; now += machine.TickInterval {
			r.Take(now, func(int, Turn) { closed++ })
		}
		if closed != c.want {
			t.Errorf("%s: the round closed %d shards, want %d", name, closed, c.want)
		}
	}
}

func TestLightNodesHaveTheirRoundsApartUnlessPartsWait(t *testing.T) {
	for parts, want := range map[bool]int{false: 10, true: 1} {
		times := map[time.Duration]bool{}
		for node := range 10 {
			r, now := NewRounds[int](NewSpeed(interval, 1), gap, node), time.Duration(0)
			r.HasParts(parts, 0)
			for r.Sealed(0, 0); r.Phase() == Opening; now += machine.TickInterval {
				r.Take(now, nil)
			}
			if times[now] = true; now > gap*2/3 {
				t.Errorf("node %d has its round at %v, which leaves its batches little time", node, now)
			}
		}
		if len(times) != want {
			t.Errorf("with parts %v, ten nodes have their rounds at %d times, want %d", parts, len(times), want)
		}
	}
}

func TestALateNoticeRepeatsTheRoundOnlyForParts(t *testing.T) {
	r, closed, rounds := NewRounds[int](NewSpeed(interval, 1), gap, 0), 0, 0
	var in Intake
	for now := time.Duration(0); now < 10*gap; now += machine.TickInterval {
		if now%gap == gap*4/5 {
			r.Sealed(now-now%gap, now)
		}
		before := r.Phase()
		r.Took(0, &in, 1)
		if r.Take(now, func(int, Turn) { closed++ }); before != Closing && r.Phase() == Closing {
			rounds++
		}
	}
	if closed != 10 || rounds != 20 {
		t.Errorf("ten gaps had %d batches in %d rounds, want 10 in 20", closed, rounds)
	}
}

func TestASuddenLoadMissesNoSeal(t *testing.T) {
	for _, perSecond := range []float64{4000, 8000} {
		m := newModel(100 * time.Millisecond)
		m.run(10, 0)
		if got := m.run(10, perSecond); m.owed >= 1 || got.longest > 2850*time.Millisecond {
			t.Errorf("%v a second: got %+v", perSecond, got)
		}
	}
}

func TestLargeWritesDoNotWaitForTheRoundToMakeRoom(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.writeBytes = 8 << 10
	m.run(10, 0)
	for range 5 {
		if m.run(1, 1000); m.owed >= 1 {
			t.Fatalf("at %v senders hold %.0f writes back from a node that is a tenth busy", m.now, m.owed)
		}
	}
}

func TestASuddenLoadOnColdCachesMissesNoSeal(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 0)
	m.cost = 2 * cost
	got := m.run(1, 2500)
	m.cost = cost
	if got.longest = m.run(3, 2500).longest; got.longest > 2850*time.Millisecond {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyAnEpochOfManyWritesEndsAndOnlyOnce(t *testing.T) {
	for writes, want := range map[int]int{10: 0, 500: 10} { // in each tick
		speed := NewSpeed(interval, cores)
		r, ends := NewRounds[int](speed, gap, 0), 0
		for now := time.Duration(0); now < 5*interval; now += machine.TickInterval {
			speed.Running(1, now)
			speed.Computed(writes, true)
			if r.Take(now, nil); r.Ends(now) {
				if ends++; now%gap < gap*9/10 {
					t.Errorf("an epoch ended at %v, long before its seal", now)
				}
			}
		}
		if ends != want {
			t.Errorf("with %d writes a tick, %d of 10 epochs ended, want %d", writes, ends, want)
		}
	}
}

func TestRoundsGoOnWithoutNotices(t *testing.T) {
	r, rounds := NewRounds[int](NewSpeed(interval, cores), gap, 0), 0
	var in Intake
	for now := time.Duration(0); now < 5*interval; now += machine.TickInterval {
		r.Took(0, &in, 1)
		r.Take(now, func(int, Turn) { rounds++ })
	}
	if rounds != 10 {
		t.Errorf("got %d rounds in 5 beats", rounds)
	}
}

func TestUnderOverloadEveryEpochIsFull(t *testing.T) {
	const epochs, offered = 10, 50000
	m := newModel(100 * time.Millisecond)
	for _, m.cost = range []time.Duration{cost, 4 * cost, cost} {
		m.run(epochs, offered)
		got, capacity := m.run(epochs, offered), int(cores*gap/m.cost)
		if got.fewest < capacity*95/100 || got.longest > 4*time.Second {
			t.Errorf("got %+v, want 95%% of %d writes in each epoch, of which none misses two seals", got, capacity)
		}
	}
	m.owed = 0
	m.run(3, 7000)
	if got := m.run(epochs, 7000); got.longest > 3*time.Second {
		t.Errorf("after the overload: got %+v, want each write in 3 s", got)
	}
}

func TestAnOverloadedNodeTakesWhatItCanSealInTime(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(15, 15000)
	const epochs = 10
	got := m.run(epochs, 15000)
	if perSecond := float64(got.taken) / epochs / interval.Seconds(); perSecond < 9500 || got.batches > 3 || got.longest > 3*time.Second {
		t.Errorf("got %+v, want at least 9,500 writes a second in few batches, each in 3 s", got)
	}
}

// A compaction or a collection takes the cores for half a second.
func TestKnownAnOverloadedNodeThatSlowsDownAnswersInTime(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(15, 15000)
	m.pausedFrom, m.pausedUntil = m.now, m.now+gap/2
	var late error
	if got := m.run(4, 15000); got.longest > 3*time.Second {
		late = fmt.Errorf("a write that it had taken waited %v", got.longest)
	}
	known.Bug(t, "overload-delays-taken-writes", late)
}

func TestAFloodBuildsLittleBacklog(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 3000)
	if got := m.run(10, 100000); got.longest > 5*time.Second {
		t.Errorf("got %+v, want no write to miss two seals", got)
	}
}

func TestAStallNarrowsTheWindowOnlyBriefly(t *testing.T) {
	s := NewSpeed(interval, cores)
	usual := s.Window()
	s.Running(cores, 0)
	if s.Running(0, interval); s.Window() > usual/10 {
		t.Errorf("the window has %d of %d bytes while nothing finishes", s.Window(), usual)
	}
	if s.Running(0, 2*interval); s.Window() != usual {
		t.Errorf("the window has %d of %d bytes an epoch later", s.Window(), usual)
	}
}

func TestTheWindowFindsTheLimitOfASlowLink(t *testing.T) {
	const (
		epochs     = 40
		linkWrites = 100000 // an epoch; the cores could compute a hundred times that
		stepWrites = int(linkWrites * step / interval)
	)
	s, carried := NewSpeed(interval, cores), 0
	var queued []time.Duration // when each write on the link was taken
	for now := time.Duration(0); now < epochs*interval; now += step {
		for s.Running(0, now); int64(len(queued))*assumedWriteBytes < s.Window(); queued = append(queued, now) {
			s.Computed(1, true)
		}
		if now%interval < interval/100 {
			s.Running(cores, now)
		}
		if now%interval == 0 && len(queued) > linkWrites {
			t.Fatalf("at the seal of %v the link has %d writes to carry, so some miss two seals", now, len(queued))
		}
		n := min(stepWrites, len(queued))
		for _, takenAt := range queued[:n] {
			s.Finished(assumedWriteBytes, now-takenAt)
		}
		queued, carried = queued[n:], carried+n
	}
	if carried < epochs*linkWrites*9/10 {
		t.Errorf("%d writes were carried, of the %d that the link could carry", carried, epochs*linkWrites)
	}
}

func TestAfterAStallSendersAreNotHeldBack(t *testing.T) {
	for _, perSecond := range []float64{1000, 4000, 7000} {
		m := newModel(100 * time.Millisecond)
		m.run(10, perSecond)
		m.cost = time.Hour
		m.run(1, perSecond)
		m.cost, m.credit, m.owed = cost, 0, 0
		if m.run(1, perSecond); m.owed >= 1 {
			t.Errorf("%v a second: an epoch later senders hold %.0f writes back", perSecond, m.owed)
		}
	}
}

// A collection or a compaction takes the cores for a while, at any time of an epoch.
func TestAHalfBusyNodeMakesUpForAPause(t *testing.T) {
	const perSecond, pause = 5500, 250 * time.Millisecond
	for at := time.Duration(0); at < interval; at += interval / 10 {
		m := newModel(50 * time.Millisecond)
		m.writeBytes = 4 << 10 // The first window then counts for little.
		m.run(16, perSecond)
		m.pausedFrom, m.pausedUntil = m.now+at, m.now+at+pause
		if got := m.run(3, perSecond); got.longest > 2850*time.Millisecond || got.heldBack {
			t.Errorf("with a pause at %v: got %+v, want no write to be late and no sender to wait", at, got)
		}
	}
}

func TestACrowdOfLightNodesLeavesOnlyTheNoticesTimeFree(t *testing.T) {
	var tenths [10]int
	for node := range 30 {
		r, now := NewRounds[int](NewSpeed(interval, 1), gap, 2000+node), time.Duration(0)
		r.InCrowd(true)
		for r.Sealed(0, 0); r.Phase() == Opening; now += time.Millisecond {
			r.Take(now, nil)
		}
		tenths[now*10/gap]++
		// The oldest write has waited for a gap before the round, and a second seal if the round was too late for the first.
		slowest := 2*gap - now + r.AnswerBy(false)
		if r.ForNextSeal() {
			slowest = max(slowest, 3*gap-now+r.AnswerBy(true))
		}
		if slowest > 2*gap+gap*6/10 {
			t.Errorf("with a round at %v, a write may wait %v", now, slowest)
		}
	}
	if tenths[0]+tenths[1] > 0 || slices.Max(tenths[:]) > 6 || slices.Min(tenths[2:]) == 0 {
		t.Errorf("the tenths of a gap have %v of a machine's rounds", tenths)
	}
}

func TestOnlyAShortRoundTakesShardsWithTheSameBackupsTogether(t *testing.T) {
	const shards = 12
	for writes, want := range map[int]int{600: 3, 3000: shards} {
		r := NewRounds[int](NewSpeed(interval, 1), gap, 0)
		r.speed.finishedBytes = 1 << 30
		r.Sealed(0, 0)
		for s := range shards {
			r.Took(s, &Intake{Route: uint64(s % 3)}, writes/shards*assumedWriteBytes)
		}
		var routes []int
		for now := time.Duration(0); now < gap; now += machine.TickInterval {
			r.Take(now, func(s int, _ Turn) { routes = append(routes, s%3) })
		}
		if len(routes) != shards || len(slices.Compact(slices.Clone(routes))) != want {
			t.Errorf("a round of %d writes took the routes %v, want %d runs", writes, routes, want)
		}
	}
}

func TestAShortRoundTakesARouteInOneStepUnlessThatIsLong(t *testing.T) {
	const shards, writes = 36, 1000 // for ten ticks
	for routes, want := range map[int]int{6: 6, 1: 3} {
		r := NewRounds[int](NewSpeed(interval, 1), gap, 0)
		r.speed.finishedBytes = 1 << 30
		r.Sealed(0, 0)
		for s := range shards {
			r.Took(s, &Intake{Route: uint64(s % routes)}, writes*assumedWriteBytes/shards)
		}
		steps := map[time.Duration]bool{}
		for now := time.Duration(0); now < gap; now += machine.TickInterval {
			r.Take(now, func(int, Turn) { steps[now] = true })
		}
		if len(steps) != want || r.Taking() {
			t.Errorf("%d routes were taken in %d steps, want %d", routes, len(steps), want)
		}
	}
}

func TestALongRoundAndAFullWindowCloseSeveralTicksOfWorkAtATime(t *testing.T) {
	const shards, writes = 150, 3000 // for thirty ticks
	for name, finishedBytes := range map[string]float64{"a long round": 1 << 30, "a full window": 0} {
		r := NewRounds[int](NewSpeed(interval, 1), gap, 0)
		r.speed.finishedBytes = finishedBytes
		r.Sealed(0, 0)
		for s := range shards {
			r.Took(s, new(Intake), writes*assumedWriteBytes/shards)
		}
		closed := 0
		for now := time.Duration(0); closed == 0; now += machine.TickInterval {
			r.Take(now, func(int, Turn) { closed++ })
		}
		if want := 3 * shards / 30; closed != want {
			t.Errorf("%s closed %d shards in its first step, want %d", name, closed, want)
		}
	}
}

func TestTheCutoffOfPartsDoesNotDependOnWhenTheNoticeComes(t *testing.T) {
	const sealedAt = time.Minute
	for _, c := range []struct{ partsSince, notice, want time.Duration }{
		{0, gap / 20, sealedAt + gap/10},
		{0, gap / 2, sealedAt + gap/10},
		{sealedAt + gap/3, gap / 20, 0},
	} {
		r := NewRounds[int](NewSpeed(interval, 1), gap, 0)
		r.HasParts(true, c.partsSince)
		r.Sealed(sealedAt, sealedAt+c.notice)
		if r.HasParts(true, sealedAt+gap/2); r.Cutoff(sealedAt+gap/2) != c.want {
			t.Errorf("with parts since %v and a notice after %v, the cutoff is %v, want %v", c.partsSince, c.notice, r.Cutoff(sealedAt+gap/2), c.want)
		}
	}
}
