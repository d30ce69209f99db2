package dates

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/verify"
)

const (
	year  = 365 * 24 * time.Hour
	reset = -27 * year
)

// A past is a root log with the true time of each seal. Its steps are listed as the sealers list them.
type past struct {
	truth, dates []time.Time // by epoch
	steps        []verify.ClockStep
	off          time.Duration // how far the clocks are ahead
	lost         []uint64
	requests     int
}

func newPast(off time.Duration) *past {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	return &past{truth: []time.Time{{}, start}, dates: []time.Time{{}, start.Add(off)}, off: off}
}

func (p *past) newest() uint64 { return uint64(len(p.dates) - 1) }

// seal adds an epoch that took so long, and at whose end the clocks are so far ahead.
func (p *past) seal(took, off time.Duration, timed bool) *past {
	now := p.truth[p.newest()].Add(took)
	step := verify.ClockStep{Epoch: p.newest() + 1, Before: p.dates[p.newest()], After: now.Add(off), Timed: timed}
	if timed {
		step.Took = took
	}
	if !timed || step.By().Abs() > tolerance || step.After.Before(step.Before) {
		p.steps = append(p.steps, step)
	}
	p.truth, p.dates, p.off = append(p.truth, now), append(p.dates, step.After), off
	return p
}

// until seals the epochs before the given one, two seconds apart.
func (p *past) until(epoch uint64) *past {
	for p.newest()+1 < epoch {
		p.seal(2*time.Second, p.off, true)
	}
	return p
}

// step seals an epoch from which the clocks are so far ahead, and stop one that follows a full stop.
func (p *past) step(off time.Duration) *past       { return p.seal(2*time.Second, off, true) }
func (p *past) stop(took, off time.Duration) *past { return p.seal(took, off, false) }

// asConverted forgets what the timers showed, as in the steps of an earlier format.
func (p *past) asConverted() *past {
	for i := range p.steps {
		p.steps[i].Timed, p.steps[i].Took = false, 0
	}
	return p
}

var errLost = errors.New("the root is lost")

func (p *past) find(at time.Time) (uint64, error) {
	if !p.dates[p.newest()].After(at) {
		return 0, remote.ErrFutureEpoch
	}
	log := NewLog(&verify.Statement{Epoch: p.newest(), Time: p.dates[p.newest()]}, &verify.Annex{Steps: p.steps})
	return log.Find(at, func(epoch uint64) (time.Time, error) {
		if p.requests++; slices.Contains(p.lost, epoch) {
			return time.Time{}, errLost
		}
		return p.dates[epoch], nil
	})
}

// during returns the middle of the time in which an epoch was truly the latest.
func (p *past) during(epoch uint64) time.Time {
	return p.truth[epoch].Add(p.truth[epoch+1].Sub(p.truth[epoch]) / 2)
}

// refused searches for the time of each epoch, and returns those that are refused, as runs. No answer may be wrong.
func (p *past) refused(t *testing.T) string {
	t.Helper()
	var runs []string
	for epoch, from := uint64(1), uint64(0); epoch <= p.newest(); epoch++ {
		var err error
		if epoch < p.newest() {
			var got uint64
			if got, err = p.find(p.during(epoch)); err == nil && got != epoch || err != nil && !errors.Is(err, ErrAmbiguous) {
				t.Errorf("got epoch %d and the error %v for the time of epoch %d", got, err, epoch)
			}
		}
		if err != nil && from == 0 {
			from = epoch
		} else if err == nil && from != 0 {
			runs, from = append(runs, fmt.Sprint(from, "-", epoch-1)), 0
		}
	}
	return strings.Join(runs, " ")
}

func TestWhichTimesAreRefused(t *testing.T) {
	wrongFor := func(off time.Duration) *past { return newPast(0).until(20).step(off).until(46).step(0).until(150) }
	drift := newPast(0).until(20).stop(time.Minute, 0).until(30)
	for range 50 {
		drift.step(drift.off + 200*time.Millisecond)
	}
	for name, c := range map[string]struct {
		*past
		want string
	}{
		"right clocks":                  {newPast(0).until(70), ""},
		"an outage that timers span":    {newPast(0).until(20).seal(time.Hour, 0, true).until(70), ""},
		"full stops":                    {newPast(0).until(20).stop(time.Hour, 0).stop(time.Second, 0).until(40).stop(year, 0).until(70), ""},
		"epochs that are all long":      {newPast(0).seal(time.Minute, 0, true).seal(time.Minute, 0, true).seal(time.Minute, 0, true), ""},
		"an hour ahead":                 {wrongFor(time.Hour), "19-45"},
		"ahead for one epoch":           {newPast(0).until(15).step(time.Hour).step(0).until(70), "14-15"},
		"reset for one epoch":           {newPast(0).until(15).step(reset).step(0).until(70), "14-15"},
		"an hour behind":                {wrongFor(-time.Hour), "19-45"},
		"reset":                         {wrongFor(reset), "19-45"},
		"six seconds ahead":             {wrongFor(6 * time.Second), "19-47"},
		"six seconds behind":            {wrongFor(-6 * time.Second), "17-45"},
		"a minute ahead":                {wrongFor(time.Minute), "19-45 50-74"},
		"wrong twice":                   {newPast(0).until(20).step(time.Hour).until(40).step(-20 * time.Second).until(150).step(0).until(300), "19-149"},
		"wrong from the start":          {newPast(year).until(5).step(0).until(70), "1-4"},
		"reset from the start":          {newPast(reset).until(5).step(0).until(70), "1-4"},
		"wrong from a full stop":        {newPast(0).until(20).stop(time.Minute, year).until(30).step(0).until(70), "19-29"},
		"reset from a full stop":        {newPast(0).until(20).stop(time.Minute, reset).until(30).step(0).until(70), "19-29"},
		"reset between full stops":      {newPast(0).until(20).stop(time.Minute, reset).until(30).stop(time.Minute, 0).until(70), "19-29"},
		"ahead until a full stop":       {newPast(0).until(20).step(time.Hour).until(30).stop(time.Minute, 0).until(70), "19-29"},
		"ahead through a full stop":     {newPast(0).until(20).step(year).until(25).stop(time.Minute, year).until(30).stop(time.Minute, 0).until(70), "19-29"},
		"a drift that is set right":     {drift.step(0).until(150), "19-83"},
		"ahead in an earlier format":    {wrongFor(time.Hour).asConverted(), "19-45"},
		"reset in an earlier format":    {wrongFor(reset).asConverted(), "19-45"},
		"a full stop after a far reset": {newPast(reset).until(5).step(0).until(20).stop(time.Hour, 0).until(70), "1-4"},
		"a full stop after a year out":  {newPast(year).until(5).step(0).until(20).stop(time.Hour, 0).until(70), "1-4"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := c.refused(t); got != c.want {
				t.Errorf("the times of the epochs %q are refused, want %q", got, c.want)
			}
		})
	}
}

// The clocks are out by one offset from epoch 20, by another from 40, and right from 150.
func TestNoTimeLeadsToAWrongRootAfterTheClocksWereWrongTwice(t *testing.T) {
	for _, off := range [][2]time.Duration{{time.Hour, -2 * time.Minute}, {time.Hour, -20 * time.Second}, {time.Minute, 2 * time.Minute}, {reset, -20 * time.Second}} {
		newPast(0).until(20).step(off[0]).until(40).step(off[1]).until(150).step(0).until(300).refused(t)
	}
}

func TestATimeInASmallJumpIsRefused(t *testing.T) {
	for off := 3 * time.Second; off <= 14*time.Second; off += time.Second {
		for jump, off := range map[uint64]time.Duration{20: off, 46: -off} {
			p := newPast(0).until(20).step(off).until(46).step(0).until(70)
			if got, err := p.find(p.dates[jump].Add(-time.Second)); !errors.Is(err, ErrAmbiguous) {
				t.Errorf("with clocks %v out: got epoch %d and the error %v", off, got, err)
			}
		}
	}
}

// The clocks are 20 s ahead for 51 epochs. The dates alone would give epoch 40.
func TestATimeThatOnlyAMisdatedRootClaimsIsRefused(t *testing.T) {
	p := newPast(0).until(20).step(20 * time.Second).until(71).step(0).until(101)
	if got, err := p.find(p.during(50)); !errors.Is(err, ErrAmbiguous) || !strings.Contains(err.Error(), "the dates give epoch 40") {
		t.Errorf("got epoch %d and the error %v", got, err)
	}
}

// Sealing stops for two minutes after epoch 19, and from epoch 25 on the clocks are a minute behind.
func TestATimeInAnOutageThatTheClocksWereSetBackOverIsRefused(t *testing.T) {
	p := newPast(0).until(20).seal(2*time.Minute, 0, true).until(25).step(-time.Minute).until(71)
	if got, err := p.find(p.truth[20].Add(-30 * time.Second)); !errors.Is(err, ErrAmbiguous) {
		t.Errorf("got epoch %d and the error %v", got, err)
	}
}

// The clocks fall an hour behind, and are set right in a full stop of a minute, which then looks like one of an hour.
func TestATimeInAFullStopThatMayHideAStepIsRefused(t *testing.T) {
	for _, p := range []*past{
		newPast(0).until(20).step(-time.Hour).until(46).stop(time.Minute, 0).until(70),
		newPast(0).until(20).step(-time.Hour).until(46).step(0).until(70).asConverted(),
	} {
		if got, err := p.find(p.during(30)); !errors.Is(err, ErrAmbiguous) {
			t.Errorf("got epoch %d and the error %v", got, err)
		}
	}
}

func TestATimeBeforeTheFirstRootOrTheListedSteps(t *testing.T) {
	p := newPast(0).until(70)
	if _, err := p.find(p.truth[1].Add(-time.Second)); !errors.Is(err, remote.ErrOutsideWindow) {
		t.Errorf("before the first root: got %v", err)
	}
	log := NewLog(&verify.Statement{Epoch: 69, Time: p.dates[69]}, &verify.Annex{StepsFrom: 40})
	dateOf := func(epoch uint64) (time.Time, error) { return p.dates[epoch], nil }
	if got, err := log.Find(p.during(39), dateOf); !errors.Is(err, ErrAmbiguous) {
		t.Errorf("before the listed steps: got epoch %d and the error %v", got, err)
	}
	if got, err := log.Find(p.during(40), dateOf); got != 40 {
		t.Errorf("got epoch %d and the error %v, want 40", got, err)
	}
}

func TestASearchFailsOnlyForTheTwoRootsOfItsTime(t *testing.T) {
	p := newPast(0).until(100)
	for want := uint64(1); want < 98; want++ {
		for lost := uint64(1); lost < 99; lost++ {
			p.lost = []uint64{lost}
			got, err := p.find(p.during(want))
			if needed := lost == want || lost == want+1; needed != errors.Is(err, errLost) || !needed && got != want {
				t.Fatalf("without root %d: got epoch %d and the error %v, want %d", lost, got, err, want)
			}
		}
	}
}

func TestASearchTakesFewRootsAndNoneFarOlderThanItsTime(t *testing.T) {
	p := newPast(0).until(300_000).seal(24*time.Hour, 0, true).until(1_300_000)
	random := rand.New(rand.NewPCG(1, 1))
	most := 0
	for range 300 {
		want := p.newest() - 1 - random.Uint64N(1+random.Uint64N(p.newest()-2))
		oldest := want
		log := NewLog(&verify.Statement{Epoch: p.newest(), Time: p.dates[p.newest()]}, new(verify.Annex))
		requests := 0
		got, err := log.Find(p.during(want), func(epoch uint64) (time.Time, error) {
			requests, oldest = requests+1, min(oldest, epoch)
			return p.dates[epoch], nil
		})
		if most = max(most, requests); got != want || want-oldest > p.newest()-want+firstStride {
			t.Fatalf("got epoch %d and the error %v, want %d; it went back to %d", got, err, want, oldest)
		}
	}
	if t.Logf("at most %d requests", most); most > 60 {
		t.Errorf("a search took %d requests", most)
	}
}

// Clocks within the tolerance count as right, so an answer may be one epoch out.
func TestNoAnswerIsWrongOnceTheClocksAreSetRight(t *testing.T) {
	const epochs = 600
	sizes := []time.Duration{5 * time.Second, 20 * time.Second, 3 * time.Minute, time.Hour, year}
	for _, fault := range []string{"outages only", "a step", "wrong from a full stop", "a drift", "limit: a step undone in a full stop", "limit: a drift that stays"} {
		var right, refused, wrong int
		for seed := range uint64(400) {
			random := rand.New(rand.NewPCG(seed, 2))
			size, from := sizes[random.IntN(len(sizes))]*time.Duration(1-2*random.IntN(2)), 50+random.IntN(250)
			to, stop, outage := from+3+random.IntN(150), 2+random.IntN(epochs-2), 2+random.IntN(epochs-2)
			p := newPast(0)
			for e := 2; e < epochs; e++ {
				took, off := 2*time.Second, p.off
				stopped := e == stop && (e < from || e > to) || e == from && fault == "wrong from a full stop" || e == to && strings.Contains(fault, "undone")
				if stopped || e == outage {
					took += time.Duration(5+random.IntN(100)) * time.Second
				}
				switch drifts := strings.Contains(fault, "drift"); {
				case fault == "outages only":
				case e == to && !strings.Contains(fault, "stays"):
					off = 0
				case drifts && from <= e && e < to:
					off += 200 * time.Millisecond
				case !drifts && e == from:
					off = size
				}
				p.seal(took, off, !stopped)
			}
			for range 50 {
				want := 1 + uint64(random.IntN(epochs-2))
				switch got, err := p.find(p.truth[want].Add(time.Duration(random.Int64N(int64(p.truth[want+1].Sub(p.truth[want])))))); {
				case err != nil:
					refused++
				case got+1 < want || got > want+1:
					wrong++
				default:
					right++
				}
			}
		}
		t.Logf("%s: %d right, %d refused, %d wrong", fault, right, refused, wrong)
		if wrong > 0 && !strings.HasPrefix(fault, "limit") || refused > 0 && fault == "outages only" {
			t.Fail()
		}
	}
}
