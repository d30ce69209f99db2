package sched

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A flood is some readers who obey refusals, beside jobs that are behind.
type flood struct {
	cores, jobs, readers int
	got                  float64 // the cores that the process gets
	// Each read is charged so long, and uses that part of it.
	charged time.Duration
	onCPU   float64
	cold    bool
}

// run returns the cores' worth of reads that were charged once the jobs were behind, the refusals and the longest wait.
func (f flood) run(t *testing.T) (cores float64, refused int64, longest time.Duration) {
	const slack, length = 250 * time.Millisecond, 10 * time.Second
	synctest.Test(t, func(*testing.T) {
		var cpu, charged, refusals atomic.Int64
		var mu sync.Mutex
		s := New(f.cores, slack)
		s.processCPU = func() time.Duration { // The jobs have the rest.
			s.jobsCPU = scale(s.now(), f.got) - time.Duration(cpu.Load())
			return scale(s.now(), f.got)
		}
		for range f.jobs {
			s.Starve()
		}
		time.Sleep(slack)
		var readers sync.WaitGroup
		for range f.readers {
			readers.Go(func() {
				for s.now() < slack+length {
					asked := s.now()
					work := func() {
						mu.Lock()
						longest = max(longest, s.now()-asked)
						mu.Unlock()
						time.Sleep(f.charged)
						cpu.Add(int64(scale(f.charged, f.onCPU)))
						charged.Add(int64(f.charged))
						s.Gate().Charge(1, f.charged)
					}
					var retryAfter time.Duration
					if f.cold {
						retryAfter = s.Gate().Cold(work)
					} else if retryAfter = s.Gate().Enter(); retryAfter == 0 {
						work()
					}
					if retryAfter > 0 {
						refusals.Add(1)
						time.Sleep(retryAfter)
					}
				}
			})
		}
		readers.Wait()
		cores, refused = time.Duration(charged.Load()).Seconds()/length.Seconds(), refusals.Load()
	})
	return cores, refused, longest
}

func TestReadsKeepTheirShareWhileJobsAreBehind(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		flood
		want    float64
		refuses bool
	}{
		"no jobs":             {flood{1, 0, 4, 1, ms, 1, false}, 4, false},
		"a batch":             {flood{1, 1, 4, 1, ms, 1, false}, readsShare, false},
		"a shared core":       {flood{1, 1, 4, 0.5, ms, 1, false}, readsShare / 2, false},
		"a crowd":             {flood{1, 1, 100, 1, ms, 1, false}, readsShare, true},
		"two cores of four":   {flood{4, 2, 8, 4, ms, 1, false}, 2 + 2*readsShare, false},
		"reads that wait":     {flood{1, 1, 4, 1, ms, 0.05, false}, 4, false},
		"beside busy writers": {flood{1, 1, 4, 1, ms, 10, false}, readsShare, false},
		"cold reads":          {flood{1, 1, 20, 1, 2 * ms, 1, true}, readsShare / coldPart, true},
	} {
		got, refused, longest := test.run(t)
		if math.Abs(got-test.want) > test.want/5 || refused > 0 != test.refuses || longest > maxReadWait {
			t.Errorf("%s: reads had %.2f cores, want %.2f; %d were refused, and one waited for %v", name, got, test.want, refused, longest)
		}
	}
}

func TestReadsAreCrowdedWhenTheyFillTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(2, time.Second).Gate()
		for _, charged := range []time.Duration{time.Second, 2 * time.Second, 0} {
			time.Sleep(time.Second)
			g.Charge(1, charged)
			if held, crowded := g.Crowded(); held || crowded != (charged == 2*time.Second) {
				t.Errorf("after %v of a second, held is %v and crowded %v", charged, held, crowded)
			}
		}
	})
}
