package line

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARationHoldsACrowdToItsShareAndOnlySlowsOneReader(t *testing.T) {
	const cost, length = 10 * time.Millisecond, 20 * time.Second
	for _, c := range []struct {
		name              string
		share             float64
		gap               time.Duration // between arrivals, or zero for one after another
		least, most       float64       // of the time
		refuses, holdsAny bool
	}{
		{"a crowd without a share", 0, cost, 1, 1, false, false},
		{"a crowd", 0.125, cost, 0.12, 0.135, true, true},
		{"one reader", 0.125, 0, 0.12, 0.135, false, true},
		{"less than the share", 0.125, 10 * cost, 0.1, 0.1, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := NewRation()
			var done, refused, held atomic.Int64
			var all sync.WaitGroup
			r.Share(c.share)
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(c.gap) {
				all.Go(func() {
					began := time.Now()
					if r.Do(func() { time.Sleep(cost) }) != nil {
						refused.Add(1)
					} else if done.Add(1); time.Since(began) > cost {
						held.Add(1)
					}
				})
				if c.gap == 0 {
					all.Wait()
				}
			}
			all.Wait()
			took := float64(time.Duration(done.Load())*cost) / float64(length)
			if took < c.least || took > c.most || refused.Load() > 0 != c.refuses || held.Load() > 0 != c.holdsAny {
				t.Errorf("%s took %.3f of the time, with %d refused and %d held", c.name, took, refused.Load(), held.Load())
			}
		})
	}
}
