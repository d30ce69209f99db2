package sched

import (
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// A flood is some readers who obey refusals, beside jobs that are behind.
type flood struct {
	cores, jobs, readers int
	got                  float64 // the cores that the process gets
	class                machine.Class
	cost                 time.Duration // of each read
	low                  bool
}

// run returns the cores' worth of reads that were charged once the jobs were behind, the refusals and the longest wait of a read that
// was served. In the first second, only a wait beyond the limit counts.
func (f flood) run(t *testing.T, prepare ...func(*Gate)) (cores float64, refused int64, longest time.Duration) {
	const slack, length = 250 * time.Millisecond, 10 * time.Second
	synctest.Test(t, func(*testing.T) {
		var charged, refusals atomic.Int64
		var mu sync.Mutex
		s := New(f.cores, slack)
		s.processCPU, s.gate.got.cpu = func() time.Duration { return scale(s.now(), f.got) }, 0
		for _, p := range prepare {
			p(s.Gate())
		}
		for range f.jobs {
			s.Starve(f.class)
		}
		time.Sleep(slack)
		var readers sync.WaitGroup
		for range f.readers {
			readers.Go(func() {
				for s.now() < slack+length {
					asked := s.now()
					retryAfter := s.Gate().Enter()
					if retryAfter == 0 && f.low && !s.Gate().EnterLow() {
						retryAfter = maxReadWait
					}
					if retryAfter > 0 {
						refusals.Add(1)
						time.Sleep(retryAfter)
						continue
					}
					mu.Lock()
					if waited := s.now() - asked; asked > slack+time.Second || waited > maxReadWait {
						longest = max(longest, waited)
					}
					mu.Unlock()
					time.Sleep(f.cost)
					charged.Add(int64(f.cost))
					if s.Gate().all.charge(1, f.cost); f.low {
						s.Gate().low.charge(1, f.cost)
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
		"no jobs":           {flood{1, 0, 4, 1, machine.Batch, ms, false}, 4, false},
		"a batch":           {flood{1, 1, 4, 1, machine.Batch, ms, false}, batchShare, true},
		"vital upkeep":      {flood{1, 1, 4, 1, machine.Vital, ms, false}, vitalShare, true},
		"a shared core":     {flood{1, 1, 4, 0.5, machine.Batch, ms, false}, batchShare / 2, true},
		"a crowd":           {flood{1, 1, 100, 1, machine.Batch, ms, false}, batchShare, true},
		"two cores of four": {flood{4, 2, 8, 4, machine.Batch, ms, false}, 2 + 2*batchShare, true},
		"only low priority": {flood{1, 1, 8, 1, machine.Batch, ms, true}, batchShare / 2, false},
	} {
		got, refused, longest := test.run(t)
		if math.Abs(got-test.want) > test.want/5 || refused > 0 != test.refuses || longest > maxReadWait || longest > 0 && !test.low {
			t.Errorf("%s: reads had %.2f cores, want %.2f; %d were refused, and one waited for %v", name, got, test.want, refused, longest)
		}
	}
}

func TestReadsLeaveNearlyAllOfTheCoreToARush(t *testing.T) {
	got, refused, _ := flood{cores: 1, jobs: 1, readers: 40, got: 1, class: machine.Vital, cost: time.Millisecond}.run(t, func(g *Gate) { g.Rush(true) })
	if math.Abs(got-rushShare) > rushShare/4 || refused == 0 {
		t.Errorf("reads had %.2f cores, and %d were refused", got, refused)
	}
}

func TestAFloodOfLowPriorityDelaysNoOtherRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, length = 200 * time.Microsecond, 5 * time.Second
		s := New(1, 0)
		s.processCPU, s.gate.got.cpu = s.now, 0
		s.Starve(machine.Batch)
		time.Sleep(time.Minute)
		g, end := s.Gate(), s.now()+length
		var flood sync.WaitGroup
		for range 50 {
			flood.Go(func() {
				for ; s.now() < end; time.Sleep(cost) {
					if g.Enter() == 0 && g.EnterLow() {
						g.all.charge(1, cost)
						g.low.charge(1, cost)
					}
				}
			})
		}
		for ; s.now() < end; time.Sleep(4 * cost) {
			if asked := s.now(); g.Enter() > 0 || s.now() > asked {
				t.Errorf("at %v a read was refused, or waited for %v", asked, s.now()-asked)
				break
			}
			g.all.charge(1, cost)
		}
		flood.Wait()
		want := 0.25 + leastLowShare
		if got := time.Duration(g.all.charged.Load()).Seconds() / length.Seconds(); math.Abs(got-want) > want/10 {
			t.Errorf("all reads had %.2f cores, want %v", got, want)
		}
	})
}

func TestReadsAreCrowdedWhenTheyFillTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(2, time.Second).Gate()
		for _, charged := range []time.Duration{time.Second, 2 * time.Second, 0} {
			time.Sleep(time.Second)
			g.Charge(1, charged)
			if held, share := g.Crowded(); held || share > 0 != (charged == 2*time.Second) {
				t.Errorf("after %v of a second, held is %v and their share %v", charged, held, share)
			}
		}
	})
}

func TestCPUThatTheProcessUsedBeforeIsNoShareOfReads(t *testing.T) {
	for began := priority.ProcessCPU(); priority.ProcessCPU()-began < 4*weighGap; {
		runtime.Gosched()
	}
	before := priority.ProcessCPU()
	synctest.Test(t, func(t *testing.T) {
		s := New(1, 0)
		s.processCPU = func() time.Duration { return before }
		s.Starve(machine.Batch)
		time.Sleep(weighGap)
		if s.Gate().Holding(); s.gate.got.cores > 0 {
			t.Errorf("a process that has done nothing since is taken to get %.1f cores", s.gate.got.cores)
		}
	})
}

// A cached read costs a machine of the full size at least three times what it is charged, in the kernel and in its tunnel.
func TestHotReadsLeaveTheJobsTheirShareWhateverTheyAreCharged(t *testing.T) {
	const trueCost = 3
	var shown error
	if charged, _, _ := (flood{1, 1, 8, 1, machine.Batch, time.Millisecond, true}).run(t); trueCost*charged > 1-pressingShare {
		shown = fmt.Errorf("beside a starved batch they were let in for %.2f of the core", trueCost*charged)
	}
	known.Bug(t, "hot-shard-delays-other-writes", shown)
}

func TestARequestThatWaitsCostsAPressedProcessMore(t *testing.T) {
	for pressed, want := range map[bool]time.Duration{false: requestPrice, true: pressedPrice} {
		g := New(1, 0).Gate()
		g.Press(pressed)
		g.ChargeRequest(time.Second)
		if g.ChargeRequest(time.Microsecond); g.all.charged.Load() != int64(want+time.Microsecond) {
			t.Errorf("pressed: %v; a slow and a quick request were charged %v", pressed, time.Duration(g.all.charged.Load()))
		}
	}
}
