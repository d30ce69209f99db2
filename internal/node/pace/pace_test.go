package pace

import (
	"slices"
	"testing"
	"time"
)

const (
	interval = 2 * time.Second
	step     = time.Millisecond
	cores    = 4
	// cost makes 10,000 writes a second fill the cores.
	cost       = 400 * time.Microsecond
	writeBytes = 300
)

// A model is a node as a queue: its cores work through the closed writes in order,
// and a seal takes those that were finished a little before it.
type model struct {
	rounds *Rounds
	window *Window
	delay  time.Duration // from a seal to its notice
	now    time.Duration

	intake, closed, finished []time.Duration // when each write was taken
	sealed                   []time.Duration
	owed                     float64 // writes that senders hold back
	slowdown                 time.Duration
	credit                   time.Duration
}

func newModel(delay time.Duration) *model {
	return &model{rounds: NewRounds(interval, cores), window: NewWindow(interval, cores), delay: delay, slowdown: 1}
}

// An outcome describes some epochs.
type outcome struct {
	rounds  []Round // those used in the last
	taken   int
	early   int           // closed before Main
	longest time.Duration // from being taken to the answer
}

func (m *model) run(epochs int, perSecond float64) (o outcome) {
	for end := m.now + time.Duration(epochs)*interval; m.now < end; m.now += step {
		switch m.now % interval {
		case 0:
			o.rounds = nil
		case interval - m.delay/2:
			m.sealed, m.finished = m.finished, nil
		case m.delay:
			if len(m.closed)+len(m.finished) > 0 {
				m.rounds.Missed()
			}
			m.rounds.Sealed(m.now-m.delay, m.now)
			m.rounds.Answered(m.now)
			m.window.Sealed(len(m.closed)+len(m.finished), m.now)
			if len(m.sealed) > 0 {
				o.longest = max(o.longest, m.now-m.sealed[0])
			}
			m.sealed = nil
		}
		for m.owed += perSecond * step.Seconds(); m.owed >= 1 && m.held()*writeBytes < m.window.Bytes(); m.owed-- {
			m.window.Took(writeBytes)
			o.taken++
			m.rounds.Took()
			m.intake = append(m.intake, m.now)
		}
		if turn, ok := m.rounds.Next(m.now); ok && turn.Share > 0 {
			n := int(turn.Share * float64(len(m.intake)))
			o.rounds, m.closed, m.intake = append(o.rounds, turn.Round), append(m.closed, m.intake[:n]...), m.intake[n:]
			if turn.Round < Main {
				o.early += n
			}
		}
		m.compute()
	}
	return o
}

func (m *model) held() int64 {
	return int64(len(m.intake) + len(m.closed) + len(m.finished) + len(m.sealed))
}

func (m *model) compute() {
	cost := cost * m.slowdown
	jobs := min(cores, len(m.closed))
	m.rounds.Working(jobs > 0, m.now)
	m.window.Running(jobs, m.now)
	m.credit += time.Duration(jobs) * step
	n := min(int(m.credit/cost), len(m.closed))
	m.finished, m.closed, m.credit = append(m.finished, m.closed[:n]...), m.closed[n:], m.credit%cost
	m.window.Computed(n, true)
}

func TestRoundsFollowTheLoad(t *testing.T) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 320 * time.Millisecond} {
		m := newModel(delay)
		for _, c := range []struct {
			perSecond float64
			want      []Round
			longest   time.Duration // with a prompt notice
		}{
			{0, []Round{Main}, 0},
			{100, []Round{Main}, 2360 * time.Millisecond},
			{500, []Round{Main}, 2360 * time.Millisecond},
			{1800, []Round{Third, Main}, 2430 * time.Millisecond},
			{5500, []Round{First, Second, Third, Main}, 2850 * time.Millisecond},
			{500, []Round{Main}, 2360 * time.Millisecond},
		} {
			m.run(3*cautionEpochs, c.perSecond)
			got := m.run(4, c.perSecond)
			if delay == 50*time.Millisecond && (!slices.Equal(got.rounds, c.want) || got.longest > c.longest) || got.longest > 2850*time.Millisecond || m.owed >= 1 {
				t.Errorf("notices after %v, %v writes a second: got %+v, want rounds %v, in time", delay, c.perSecond, got, c.want)
			}
		}
	}
}

func TestAnEarlyRoundClosesOnlyTheExcess(t *testing.T) {
	m := newModel(50 * time.Millisecond)
	m.run(3*cautionEpochs, 1500)
	// An epoch's work is 0.3 s, and Main has time for 0.19 s.
	if got := m.run(10, 1500); got.early < got.taken*30/100 || got.early > got.taken*45/100 {
		t.Errorf("got %+v, want about two fifths closed early", got)
	}
}

func TestASuddenLoadMissesNoSeal(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 0)
	if got := m.run(10, 4000); m.owed >= 1 || got.longest > 2850*time.Millisecond {
		t.Errorf("got %+v", got)
	}
}

func TestASuddenLoadOnColdCachesMissesNoSeal(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 0)
	m.slowdown = 2
	got := m.run(1, 2500)
	m.slowdown = 1
	if got.longest = m.run(3, 2500).longest; got.longest > 2850*time.Millisecond {
		t.Errorf("got %+v", got)
	}
}

func TestAMissMovesMainForAWhile(t *testing.T) {
	m := newModel(50 * time.Millisecond)
	m.run(10, 100)
	usual := m.run(2, 100).longest
	m.rounds.Missed()
	if got := m.run(3, 100).longest; got < usual+100*time.Millisecond {
		t.Errorf("after a miss the slowest write took %v, and before it %v", got, usual)
	}
	m.run(3*cautionEpochs, 100)
	if got := m.run(2, 100).longest; got > usual+20*time.Millisecond {
		t.Errorf("long after a miss the slowest write took %v, and before it %v", got, usual)
	}
}

func TestResetEstimateSpreadsTheWorkForAWhile(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 500)
	m.rounds.ResetEstimate()
	if got, want := m.run(1, 500).rounds, []Round{First, Second, Third, Main}; !slices.Equal(got, want) {
		t.Errorf("after a surprise: got rounds %v, want %v", got, want)
	}
	if got, want := m.run(2, 500).rounds, []Round{Main}; !slices.Equal(got, want) {
		t.Errorf("later: got rounds %v, want %v", got, want)
	}
}

func TestRoundsGoOnWithoutNotices(t *testing.T) {
	r, mains := NewRounds(interval, cores), 0
	for now := time.Duration(0); now < 5*interval; now += step {
		if turn, ok := r.Next(now); ok && turn.Round == Main {
			mains++
		}
	}
	if mains != 5 {
		t.Errorf("got %d Main rounds in 5 epochs", mains)
	}
}

func TestTheWindowFollowsTheNodesCapacity(t *testing.T) {
	const epochs, offered = 20, 50000
	m := newModel(100 * time.Millisecond)
	for _, slowdown := range []time.Duration{1, 4, 1} {
		m.slowdown = slowdown
		m.run(epochs, offered)
		got, capacity := m.run(epochs, offered), 10000/float64(slowdown)
		perSecond := float64(got.taken) / epochs / interval.Seconds()
		if perSecond < 0.8*capacity || got.longest > 5*time.Second || m.window.Limit() == 0 {
			t.Errorf("got %+v and a limit of %v, want 80%% of %v writes a second, of which none misses two seals", got, m.window.Limit(), capacity)
		}
	}
	m.owed = 0
	m.run(3, 7000)
	if got := m.run(epochs, 7000); m.window.Limit() != 0 || got.longest > 3*time.Second {
		t.Errorf("after the overload: got %+v and a limit of %v, want each write in 3 s", got, m.window.Limit())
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
	w := NewWindow(interval, cores)
	usual := w.Bytes()
	w.Running(cores, 0)
	w.Running(0, interval)
	if w.Sealed(0, interval); w.Bytes() > usual/10 {
		t.Errorf("the window has %d of %d bytes while nothing finishes", w.Bytes(), usual)
	}
	if w.Sealed(0, 2*interval); w.Bytes() != usual {
		t.Errorf("the window has %d of %d bytes an epoch later", w.Bytes(), usual)
	}
}

func TestTheWindowFindsTheLimitOfASlowLink(t *testing.T) {
	const linkWrites = 100000 // an epoch; the cores could compute a hundred times that
	w, sealed, unsealed := NewWindow(interval, cores), 0, 0
	for epoch := range time.Duration(40) {
		held := max(unsealed, int(w.Bytes()/assumedWriteBytes))
		if held > 2*linkWrites {
			t.Fatalf("in epoch %d the node holds %d writes, so some miss two seals", epoch, held)
		}
		w.Running(cores, epoch*interval)
		w.Running(0, epoch*interval+interval/100)
		w.Computed(held-unsealed, true)
		sealed, unsealed = sealed+min(held, linkWrites), max(0, held-linkWrites)
		w.Sealed(unsealed, (epoch+1)*interval)
	}
	if sealed < 40*linkWrites*9/10 {
		t.Errorf("%d writes were sealed, of the %d that the link could carry", sealed, 40*linkWrites)
	}
}
