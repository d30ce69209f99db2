package asking

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASteadyRateOfAsksThatWaitIsTold(t *testing.T) {
	for _, c := range []struct {
		name       string
		asks       int
		gap, takes time.Duration
		want       uint32
	}{
		{"a flood", 800, 200 * time.Microsecond, time.Second, 5000},
		{"a flood that is served", 4000, 200 * time.Microsecond, 10 * time.Millisecond, 0},
		{"a burst", 4000, time.Microsecond, time.Second, 0},
		{"a trickle", 200, 10 * time.Millisecond, 5 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var told atomic.Uint32
			k := New(Config{Timeout: time.Minute, OnDemand: func(_ *Subject, _, perSecond uint32) { told.CompareAndSwap(0, perSecond) }})
			subject := new(Subject)
			for range c.asks {
				k.Enter(t.Context(), subject, func(turn Turn, _ error) {
					time.AfterFunc(c.takes, func() { turn.leave(t.Context(), nil) })
				})
				time.Sleep(c.gap)
			}
			time.Sleep(time.Minute)
			if got := told.Load(); got < c.want*99/100 || got > c.want*101/100 {
				t.Errorf("%s: got %d a second, want %d", c.name, got, c.want)
			}
		})
	}
}
