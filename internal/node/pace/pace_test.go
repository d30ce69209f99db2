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
	cost = 400 * time.Microsecond
)

// A model is a node as a queue: its cores work through the closed writes in order,
// and a seal takes those that were finished a little before it.
type model struct {
	rounds   *Rounds
	throttle *Throttle
	delay    time.Duration // from a seal to its notice
	now      time.Duration

	intake, closed, finished []time.Duration // when each write was taken
	sealed                   []time.Duration
	owed                     float64 // writes
	credit                   time.Duration
}

func newModel(delay time.Duration) *model {
	return &model{rounds: NewRounds(interval, cores), throttle: NewThrottle(interval, cores), delay: delay}
}

// An outcome describes some epochs.
type outcome struct {
	rounds         []Round // those used in the last
	taken, refused int
	early          int // closed before Main
	longest        time.Duration
}

func (m *model) run(epochs int, perSecond float64) (o outcome) {
	for end := m.now + time.Duration(epochs)*interval; m.now < end; m.now += step {
		switch m.now % interval {
		case 0:
			o.rounds = nil
		case interval - m.delay/2:
			m.sealed, m.finished = m.finished, nil
		case m.delay:
			m.rounds.Sealed(m.now-m.delay, m.now)
			m.rounds.Answered(m.now)
			m.throttle.Sealed(m.now)
			if len(m.sealed) > 0 {
				o.longest = max(o.longest, m.now-m.sealed[0])
			}
		}
		if m.now%(250*time.Millisecond) == 0 {
			m.throttle.SetBacklog(len(m.intake)+len(m.closed), m.now)
		}
		for m.owed += perSecond * step.Seconds(); m.owed >= 1; m.owed-- {
			if !m.throttle.Take(m.now) {
				o.refused++
				continue
			}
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

func (m *model) compute() {
	jobs := min(cores, len(m.closed))
	m.rounds.Working(jobs > 0, m.now)
	m.throttle.Running(jobs, m.now)
	m.credit += time.Duration(jobs) * step
	n := min(int(m.credit/cost), len(m.closed))
	m.finished, m.closed, m.credit = append(m.finished, m.closed[:n]...), m.closed[n:], m.credit%cost
	m.throttle.Computed(n, true)
}

func TestRoundsFollowTheLoad(t *testing.T) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 320 * time.Millisecond} {
		m := newModel(delay)
		for _, c := range []struct {
			perSecond float64
			want      []Round
		}{
			{0, []Round{Main, Late}},
			{100, []Round{Main, Late}},
			{800, []Round{Main}},
			{2500, []Round{Second, Main}},
			{5500, []Round{First, Second, Main}},
			{800, []Round{Main}},
		} {
			m.run(waryEpochs+memoryEpochs, c.perSecond)
			got := m.run(4, c.perSecond)
			if !slices.Equal(got.rounds, c.want) || got.refused > 0 || got.longest > 2850*time.Millisecond {
				t.Errorf("notices after %v, %v writes a second: got %+v, want rounds %v, in time", delay, c.perSecond, got, c.want)
			}
		}
	}
}

func TestAnEarlyRoundClosesOnlyTheExcess(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 2500)
	// An epoch's work is 0.5 s, and Main has time for 0.31 s.
	if got := m.run(10, 2500); got.early < got.taken*30/100 || got.early > got.taken*45/100 {
		t.Errorf("got %+v, want about two fifths closed early", got)
	}
}

func TestASuddenLoadMissesNoSeal(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 0)
	if got := m.run(10, 4000); got.refused > 0 || got.longest > 2850*time.Millisecond {
		t.Errorf("got %+v", got)
	}
}

func TestResetEstimateSpreadsTheWorkForAWhile(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 800)
	m.rounds.ResetEstimate()
	if got, want := m.run(1, 800).rounds, []Round{First, Second, Main}; !slices.Equal(got, want) {
		t.Errorf("after a surprise: got rounds %v, want %v", got, want)
	}
	if got, want := m.run(waryEpochs, 800).rounds, []Round{Main}; !slices.Equal(got, want) {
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

func TestAnOverloadedNodeTakesWhatItCanSealInTime(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(15, 15000)
	const epochs = 10
	got := m.run(epochs, 15000)
	if perSecond := float64(got.taken) / epochs / interval.Seconds(); perSecond < 7000 || got.longest > 3*time.Second {
		t.Errorf("got %+v, want at least 7,000 writes a second, each in 3 s", got)
	}
	if m.run(2, 7000); m.throttle.Limit() != 0 {
		t.Errorf("the limit is %v after the overload, want none", m.throttle.Limit())
	}
}

func TestAFloodBuildsLittleBacklog(t *testing.T) {
	m := newModel(100 * time.Millisecond)
	m.run(10, 3000)
	if got := m.run(10, 100000); got.longest > 5*time.Second {
		t.Errorf("got %+v, want no write to miss two seals", got)
	}
}

func TestOneFullEpochSetsNoLimit(t *testing.T) {
	th := NewThrottle(interval, cores)
	for epoch, jobs := range []int{cores, 1, cores, 1} {
		th.Running(jobs, time.Duration(epoch)*interval)
		if th.Sealed(time.Duration(epoch+1) * interval); th.Limit() != 0 {
			t.Fatalf("epoch %d: got a limit of %v", epoch, th.Limit())
		}
	}
}
