package pace

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	interval = 2 * time.Second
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
	main              bool
}

func newModel(delay time.Duration) *model {
	speed := NewSpeed(interval, cores)
	return &model{speed: speed, rounds: NewRounds[int](speed), delay: delay, cost: cost, writeBytes: 300}
}

// An outcome describes some epochs.
type outcome struct {
	taken, early int           // writes, and those closed before the main round
	batches      float64       // for each shard and epoch
	missed       int           // seals that a batch of the main round missed
	heldBack     bool          // senders waited for room
	fewest       int           // writes that a seal took
	longest      time.Duration // from being taken to the answer
	earlyLead    time.Duration // the sum, for the early writes, of the time from their closing to the seal
}

func (m *model) run(epochs int, perSecond float64) (o outcome) {
	o.fewest = 1 << 30
	for end := m.now + time.Duration(epochs)*interval; m.now < end; m.now += step {
		switch m.now % interval {
		case interval - m.delay/2:
			m.sealed, m.finished = m.finished, nil
			if len(m.closed) > 0 && m.closed[0].main {
				m.rounds.Missed()
				o.missed++
			}
		case m.delay:
			m.rounds.Sealed(m.now - m.delay)
			m.rounds.Answered(m.now)
			for _, w := range m.sealed {
				o.longest = max(o.longest, m.now-w.takenAt)
			}
			o.fewest, m.sealed = min(o.fewest, len(m.sealed)), nil
		}
		for m.owed += perSecond * step.Seconds(); m.owed >= 1 && int64(m.waiting*m.writeBytes) < max(1, m.speed.Window()); m.owed-- {
			shard := m.taken % shards
			m.speed.Took(m.writeBytes)
			m.rounds.Took(shard, &m.intakes[shard], m.writeBytes, func() time.Duration { return m.now })
			m.open[shard] = append(m.open[shard], modelWrite{takenAt: m.now})
			o.taken, m.taken, m.waiting = o.taken+1, m.taken+1, m.waiting+1
		}
		o.heldBack = o.heldBack || m.owed >= 1
		m.speed.unfinishedBytes = int64(m.waiting * m.writeBytes)
		if m.now%machine.TickInterval == 0 && m.now >= m.rounds.Due() {
			m.rounds.Take(m.now, m.queueing(), func(shard int, main bool) {
				for _, w := range m.open[shard] {
					m.closed = append(m.closed, modelWrite{w.takenAt, m.now, main})
				}
				if o.batches += 1 / float64(shards*epochs); !main {
					o.early += len(m.open[shard])
					o.earlyLead += time.Duration(len(m.open[shard])) * (interval - m.now%interval)
				}
				m.open[shard] = nil
			})
		}
		m.compute()
	}
	return o
}

func (m *model) queueing() time.Duration {
	if len(m.closed) == 0 {
		return 0
	}
	return max(0, m.now-m.closed[0].closedAt-wayToCores)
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

func TestALightLoadsEarlyRoundComesWellBeforeTheMainOne(t *testing.T) {
	m := newModel(200 * time.Millisecond)
	m.run(16, 1300)
	if got := m.run(4, 1300); got.early == 0 || got.earlyLead/time.Duration(got.early) < interval*28/100 {
		t.Errorf("got %+v, want early writes to close 28%% of an epoch before the seal, on average", got)
	}
}

func TestRoundsFollowTheLoad(t *testing.T) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 320 * time.Millisecond} {
		m := newModel(delay)
		m.speed.TookFrom(new(wire.Signer), 0)
		for _, c := range []struct {
			perSecond, batches float64
			longest            time.Duration // with a prompt notice
		}{
			{0, 0, 0},
			{100, 1, 2360 * time.Millisecond},
			{500, 1, 2360 * time.Millisecond},
			{1800, 1.6, 2430 * time.Millisecond},
			{2800, 2, 2500 * time.Millisecond},
			{5500, 2, 2800 * time.Millisecond},
			{8500, 3.1, 2850 * time.Millisecond},
			{500, 1, 2360 * time.Millisecond},
		} {
			m.run(16, c.perSecond)
			got := m.run(4, c.perSecond)
			if delay == 50*time.Millisecond && (got.batches > c.batches || got.longest > c.longest) || got.longest > 2850*time.Millisecond || m.owed >= 1 {
				t.Errorf("notices after %v, %v writes a second: got %+v, want at most %v batches, in time", delay, c.perSecond, got, c.batches)
			}
		}
	}
}

func TestOnlyTheExcessIsClosedEarly(t *testing.T) {
	m := newModel(50 * time.Millisecond)
	m.run(10, 1500)
	// An epoch's work is 0.3 s, and the main round has time for 0.2 s.
	if got := m.run(10, 1500); got.early < got.taken*30/100 || got.early > got.taken*45/100 {
		t.Errorf("got %+v, want about two fifths closed early", got)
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

func TestLargeWritesDoNotWaitForTheMainRoundToMakeRoom(t *testing.T) {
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

func TestAMissMovesTheMainRoundForAWhile(t *testing.T) {
	m := newModel(50 * time.Millisecond)
	m.run(10, 100)
	usual := m.run(2, 100).longest
	m.rounds.Missed()
	if got := m.run(3, 100).longest; got < usual+100*time.Millisecond {
		t.Errorf("after a miss the slowest write took %v, and before it %v", got, usual)
	}
	m.run(10, 100)
	if got := m.run(2, 100).longest; got > usual+20*time.Millisecond {
		t.Errorf("long after a miss the slowest write took %v, and before it %v", got, usual)
	}
}

func TestOnlyAnEpochOfManyWritesEndsAndOnlyOnce(t *testing.T) {
	for writes, want := range map[int]int{10: 0, 500: 5} { // in each tick
		speed := NewSpeed(interval, cores)
		r, ends := NewRounds[int](speed), 0
		for now := time.Duration(0); now < 5*interval; now += machine.TickInterval {
			speed.Running(1, now)
			speed.Computed(writes, true)
			if r.Take(now, 0, nil); r.Ends(now) {
				if ends++; now%interval < interval*9/10 {
					t.Errorf("an epoch ended at %v, long before its seal", now)
				}
			}
		}
		if ends != want {
			t.Errorf("with %d writes a tick, %d of 5 epochs ended, want %d", writes, ends, want)
		}
	}
}

func TestRoundsGoOnWithoutNotices(t *testing.T) {
	r, mains := NewRounds[int](NewSpeed(interval, cores)), 0
	var in Intake
	for now := time.Duration(0); now < 5*interval; now += machine.TickInterval {
		r.Took(0, &in, 1, func() time.Duration { return now })
		r.Take(now, 0, func(int, bool) { mains++ })
	}
	if mains != 5 {
		t.Errorf("got %d main rounds in 5 epochs", mains)
	}
}

func TestUnderOverloadEveryEpochIsFull(t *testing.T) {
	const epochs, offered = 10, 50000
	m := newModel(100 * time.Millisecond)
	for _, m.cost = range []time.Duration{cost, 4 * cost, cost} {
		m.run(epochs, offered)
		got, capacity := m.run(epochs, offered), int(cores*interval/m.cost)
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

func TestAPublisherThatIsAloneKeepsItsWholeWindow(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(15, 15000)
	m.speed.changedAt = m.speed.closeAt + interval
	shared := m.speed.Window()
	m.speed.TookFrom(new(wire.Signer), m.now)
	if got := m.speed.Window(); got < 2*shared {
		t.Errorf("at the main round its window has %d bytes, and %d beside others", got, shared)
	}
	m.speed.changedAt = m.now
	if got := m.run(10, 15000); got.fewest < int(cores*interval/cost)*95/100 || got.longest > 4*time.Second || got.batches > 2.2 {
		t.Errorf("got %+v, want full epochs of few batches, and no write that misses two seals", got)
	}
	m.speed.TookFrom(new(wire.Signer), m.now)
	m.run(2, 15000)
	if got := m.run(10, 15000); got.longest > 3*time.Second {
		t.Errorf("once another has written: got %+v, want each write in 3 s", got)
	}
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
		m.speed.TookFrom(new(wire.Signer), 0)
		m.writeBytes = 4 << 10 // The first window then counts for little.
		m.run(16, perSecond)
		m.pausedFrom, m.pausedUntil = m.now+at, m.now+at+pause
		if got := m.run(3, perSecond); got.longest > 2850*time.Millisecond || got.missed > 0 || got.heldBack {
			t.Errorf("with a pause at %v: got %+v, want no batch to miss its seal and no sender to wait", at, got)
		}
	}
}

func TestOnlyAHeavyPublisherNarrowsACrowdsWindow(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(15, 15000)
	m.speed.changedAt = m.speed.closeAt + interval
	a := NewAllowance(Means{Interval: interval, Cores: cores, MemoryBytes: 1 << 30, ShortBytes: new(atomic.Int64)})
	a.Speed = m.speed
	windowWith := func(publisher string, bytes int64) int64 {
		a.Credit.Open(publisher).TryTake(bytes)
		a.Credit.Review(m.now)
		a.SizeWindow(0)
		return a.Window()
	}
	windowWith("one", 1000)
	if light, heavy := windowWith("another", 1000), windowWith("a backfill", 100_000); light < 2*heavy {
		t.Errorf("at the main round the window has %d bytes for light publishers, and %d beside a heavy one", light, heavy)
	}
}

func TestAnswersWaitOnlyUntilTheOldestWriteWouldBeSlow(t *testing.T) {
	for _, perSecond := range []float64{100, 3500, 8000} {
		m := newModel(100 * time.Millisecond)
		m.run(16, perSecond)
		longest := m.run(2, perSecond).longest + m.rounds.AnswerBy() - (m.now + m.delay)
		if longest < 2700*time.Millisecond || longest > 2850*time.Millisecond {
			t.Errorf("%v a second: an answer that waits as long as it may takes %v, want about 2.8s", perSecond, longest)
		}
	}
}
