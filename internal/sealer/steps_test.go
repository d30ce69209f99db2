package sealer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/dates"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/verify"
)

func TestEverySealerTellsWhereTheTimesSteppedBack(t *testing.T) {
	w := agreeing(t)
	var want []uint64
	check := func(p *process) {
		t.Helper()
		got := askInAJob[*wire.StepsBack](p, &wire.StepsBackRequest{})
		if !slices.Equal(got.Epochs, want) {
			t.Fatalf("%v tells %v, want %v", p.ID, got.Epochs, want)
		}
		var signatures []verify.Signature
		for _, signature := range got.Signatures {
			signatures = append(signatures, verify.Signature(signature))
		}
		key, _ := verify.ParseRegistryKey(p.State().RegistryKey)
		steps := rootlog.StepsBack{Through: got.Through, Epochs: got.Epochs}
		if !steps.Signed(key, signatures) || steps.Signed(key, []verify.Signature{signatures[0], signatures[0]}) {
			t.Errorf("%v gives too few signatures, or one is enough", p.ID)
		}
	}
	for range 2 {
		for _, p := range w.sealers {
			p.Skew -= time.Minute
		}
		before := w.newestDate
		w.await("a step back", 5*interval, func() bool { return w.newestDate.Before(before) })
		want = append(want, w.newest)
		w.seals(1)
		w.run(interval / 10)
		check(w.leader())
		w.seals(3)
	}
	killAll(w.sealers...)
	w.sealers[0].wipe()
	startAll(w.sealers...)
	w.seals(4)
	for _, p := range w.sealers {
		check(p)
	}
	w.followers()[0].kill()
	w.seals(2)
	check(w.leader())
}

// stepsOf returns the steps in a sealer's newest signed statement.
func stepsOf(t *testing.T, p *process) []verify.ClockStep {
	t.Helper()
	_, annex := statementOf(t, p)
	return annex.Steps
}

func statementOf(t *testing.T, p *process) (*verify.Statement, *verify.Annex) {
	t.Helper()
	reply := askInAJob[*wire.Stated](p, new(wire.StatementRequest))
	key, _ := verify.ParseRegistryKey(p.State().RegistryKey)
	s, err := key.CheckStatement(reply.Statement)
	if err != nil {
		t.Fatal(err)
	}
	annex, err := s.CheckAnnex(reply.Annex)
	if err != nil {
		t.Fatal(err)
	}
	return &s.Statement, annex
}

func TestOnlyAFullStopLosesTheTimers(t *testing.T) {
	w := agreeing(t)
	for range 2 * len(w.sealers) {
		leader := w.leader()
		leader.kill()
		w.seals(2)
		leader.start()
		w.seals(2)
	}
	survivor := w.followers()[0]
	others := slices.DeleteFunc(slices.Clone(w.sealers), func(p *process) bool { return p == survivor })
	killAll(others...)
	w.run(time.Minute)
	startAll(others...)
	w.seals(3)
	if got := stepsOf(t, w.leader()); len(got) > 0 {
		t.Fatalf("one sealer was always up, and the clocks are right: got the steps %+v", got)
	}
	killAll(w.sealers...)
	w.run(time.Minute)
	startAll(w.sealers...)
	w.seals(3)
	if got := stepsOf(t, w.leader()); len(got) != 1 || got[0].Timed || got[0].By() < time.Minute {
		t.Errorf("after a full stop: got the steps %+v", got)
	}
}

func TestKnownOneSealersFastTimerIsNoStepOfTheClocks(t *testing.T) {
	w := agreeing(t)
	survivor := w.followers()[0]
	others := slices.DeleteFunc(slices.Clone(w.sealers), func(p *process) bool { return p == survivor })
	survivor.kill()
	survivor.DriftPercent = 10
	survivor.start()
	w.seals(5)
	killAll(others...)
	w.run(time.Minute)
	startAll(others...)
	w.seals(3)
	var shown error
	if got := stepsOf(t, w.leader()); slices.ContainsFunc(got, func(s verify.ClockStep) bool { return s.Timed }) {
		shown = fmt.Errorf("most clocks and timers are right, and the steps are %+v", got)
	}
	known.Bug(t, "fast-timer-lists-a-false-step", shown)
}

func TestAStepOfTheClocksIsListedOnceAtItsSize(t *testing.T) {
	for _, by := range []time.Duration{3 * time.Second, -3 * time.Second, time.Hour, -365 * 24 * time.Hour} {
		// The leader dies so long after the step, if at all.
		for _, dies := range []time.Duration{-1, 0, interval / 2, interval, 2 * interval} {
			t.Run(fmt.Sprint(by, ",", dies), func(t *testing.T) {
				w := agreeing(t)
				w.seals(2)
				for _, p := range w.sealers {
					p.Skew += by
				}
				if leader := w.leader(); dies >= 0 {
					w.run(dies)
					leader.kill()
				}
				w.seals(5)
				if got := stepsOf(t, w.leader()); len(got) != 1 || !got[0].Timed || (got[0].By()-by).Abs() > 100*time.Millisecond {
					t.Errorf("got the steps %+v", got)
				}
			})
		}
	}
}

// Most keepers are cut off for 24 s, so one seal waits that long between its date and its first reader.
func TestKnownATimeInAnOutageGivesTheRootThatReadersHad(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"the sealers stay up":   func(*world) {},
		"the leader restarts":   func(w *world) { p := w.leader(); p.kill(); p.start() },
		"every sealer restarts": func(w *world) { killAll(w.sealers...); startAll(w.sealers...) },
	} {
		t.Run(name, func(t *testing.T) {
			w := agreeing(t)
			w.seals(4)
			w.isolate(2, 3, 4)
			w.run(12 * time.Second)
			at, latest := w.newestDate.Add(w.Now()-w.newestAt), w.newest
			meanwhile(w)
			if w.run(12 * time.Second); w.newest != latest {
				t.Fatalf("roots went on from epoch %d to %d", latest, w.newest)
			}
			w.isolate()
			w.seals(4)
			got, err := dates.NewLog(statementOf(t, w.leader())).Find(at, func(epoch uint64) (time.Time, error) {
				if w.dates[epoch].IsZero() {
					t.Fatalf("no node saw epoch %d", epoch)
				}
				return w.dates[epoch], nil
			})
			var shown error
			if err == nil && got != latest {
				shown = fmt.Errorf("the search gives epoch %d, and 12 s after that time no node was past epoch %d", got, latest)
			}
			known.Bug(t, "at-gives-a-root-from-the-future", shown)
		})
	}
}
