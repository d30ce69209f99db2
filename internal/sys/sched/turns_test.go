package sched

import (
	"math"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A load is some jobs of one class, each of which asks again when its turn is over.
type load struct {
	class  machine.Class
	jobs   int
	length time.Duration
}

// underWay returns how many turns each class had on average over a minute.
func underWay(cores int, loads ...load) (mean [machine.Classes]float64) {
	const step, length = time.Millisecond, time.Minute
	type looping struct {
		Turn
		length, endsAt time.Duration
	}
	var now time.Duration
	var jobs []*looping
	ts := NewTurns(cores)
	for _, l := range loads {
		for range l.jobs {
			j := &looping{Turn{Class: l.class}, l.length, Never}
			j.Start = func() { j.endsAt = now + j.length }
			jobs = append(jobs, j)
			ts.Ask(&j.Turn, now)
		}
	}
	for ; now < length; now += step {
		for _, j := range jobs {
			if j.endsAt <= now {
				j.endsAt = Never
				ts.End(&j.Turn, now)
				ts.Ask(&j.Turn, now)
			}
		}
		if ts.Due() <= now {
			ts.Advance(now)
		}
		for class, running := range ts.running {
			mean[class] += float64(len(running)) * step.Seconds() / length.Seconds()
		}
	}
	return mean
}

func TestEachClassHasItsShareAndWhatIsLeft(t *testing.T) {
	const short, long, endless = 5 * time.Millisecond, 200 * time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		cores         int
		loads         []load
		vital, upkeep float64
	}{
		"upkeep alone":               {1, []load{{machine.Upkeep, 5, short}}, 0, 2},
		"beside batches":             {1, []load{{machine.Batch, 1, endless}, {machine.Upkeep, 5, short}}, 0, upkeepShare},
		"in long pieces":             {1, []load{{machine.Batch, 1, endless}, {machine.Upkeep, 5, long}}, 0, upkeepShare},
		"beside batches on eight":    {8, []load{{machine.Batch, 8, endless}, {machine.Upkeep, 20, short}}, 0, 8 * upkeepShare},
		"on the cores left":          {8, []load{{machine.Batch, 5, endless}, {machine.Upkeep, 20, short}}, 0, 4},
		"vital alone":                {1, []load{{machine.Vital, 5, long}, {machine.Upkeep, 1, short}}, 2, upkeepShare},
		"vital beside batches":       {1, []load{{machine.Batch, 1, endless}, {machine.Vital, 5, long}}, 1, 0},
		"vital beside them on eight": {8, []load{{machine.Batch, 8, endless}, {machine.Vital, 20, long}}, 4, 0},
		"behind turns that hang":     {1, []load{{machine.Upkeep, 2, endless}, {machine.Upkeep, 1, short}}, 0, 3},
		"behind vital ones that do":  {1, []load{{machine.Vital, 2, endless}, {machine.Vital, 1, short}}, 3, 0},
	} {
		got := underWay(test.cores, test.loads...)
		if math.Abs(got[machine.Vital]-test.vital) > test.vital/10 || math.Abs(got[machine.Upkeep]-test.upkeep) > test.upkeep/10 {
			t.Errorf("%s: got %.2f vital turns and %.2f of upkeep, want %v and %v", name, got[machine.Vital], got[machine.Upkeep], test.vital, test.upkeep)
		}
	}
}

func TestUpkeepIsNotChargedForItsWaitsForACore(t *testing.T) {
	const length = 100 * time.Millisecond
	for waited, want := range map[time.Duration]time.Duration{0: scale(length, 1/upkeepShare), length / 2: scale(length/2, 1/upkeepShare), length: Never} {
		ts, first, next := NewTurns(1), &Turn{Class: machine.Upkeep, Start: func() {}}, &Turn{Class: machine.Upkeep, Start: func() {}}
		ts.Ask(&Turn{Class: machine.Batch, Start: func() {}}, 0)
		ts.Ask(first, 0)
		ts.Ask(next, 0)
		ts.Refund(first, waited, length)
		if ts.End(first, length); (ts.Due() - want).Abs() > time.Millisecond {
			t.Errorf("after a wait of %v the next turn is due at %v, want %v", waited, ts.Due(), want)
		}
	}
}

func TestUpkeepPaysForThoseWaitsWhileOtherJobsAreBehind(t *testing.T) {
	const length = 100 * time.Millisecond
	ts, first, next := NewTurns(1), &Turn{Class: machine.Upkeep, Start: func() {}}, &Turn{Class: machine.Upkeep, Start: func() {}}
	ts.Ask(&Turn{Class: machine.Batch, Start: func() {}}, 0)
	ts.Weigh(0, time.Second, time.Second)
	ts.Ask(first, time.Second)
	ts.Ask(next, time.Second)
	ts.Refund(first, length, time.Second+length)
	ts.End(first, time.Second+length)
	if got, want := ts.Due()-time.Second, scale(length, 1/upkeepShare); (got - want).Abs() > 2*lateTimer {
		t.Errorf("the next turn is due after %v, want %v", got, want)
	}
}

func TestTheLagIsWhatJobsLackOfTheirShare(t *testing.T) {
	for _, test := range []struct {
		cores, jobs int
		cpu, waits  float64 // of each job's time
		want        time.Duration
	}{
		{1, 1, 1, 0, 0}, {1, 1, 0.6, 0.4, 0}, {1, 1, 0.3, 0.7, time.Second}, {1, 2, 0.3, 0.7, 0}, {1, 1, 0, 1, 2 * time.Second},
		{6, 1, 0.3, 0.7, time.Second}, {6, 6, 0.3, 0.7, time.Second},
		{1, 1, 0.1, 0, 0}, {1, 1, 0.15, 0.35, time.Second / 2}, // They wait for the disk.
	} {
		ts, turns := NewTurns(test.cores), make([]Turn, test.jobs)
		for i := range turns {
			turns[i] = Turn{Class: machine.Batch, Start: func() {}}
			ts.Ask(&turns[i], 0)
		}
		for i := range turns {
			ts.End(&turns[i], 2*time.Second)
		}
		all := 2 * time.Second * time.Duration(test.jobs)
		ts.Weigh(scale(all, test.cpu), scale(all, test.waits), 2*time.Second)
		if got := ts.Lag(); (got-min(test.want, maxLag)).Abs() > time.Millisecond || ts.Overdue() != (test.want > overdueLag) {
			t.Errorf("%+v: got a lag of %v", test, got)
		}
		if ts.Advance(4 * time.Second); ts.Lag() != 0 || ts.Due() != Never {
			t.Errorf("%+v: after a rest the lag is %v, and a timer is due at %v", test, ts.Lag(), ts.Due())
		}
	}
}
