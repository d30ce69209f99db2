package line

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFullLineRefusesAfterItsWaitAndHoldsNoOtherUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usual, slow := New(8), New(2)
		enter := func(l *Line, wantErr error, wantWait time.Duration) *Permit {
			t.Helper()
			next, began := new(Permit), time.Now()
			if err := next.Enter(l); !errors.Is(err, wantErr) || time.Since(began) != wantWait {
				t.Errorf("got %v after %v, want %v after %v", err, time.Since(began), wantErr, wantWait)
			}
			return next
		}
		first := enter(slow, nil, 0)
		enter(slow, nil, 0)
		enter(slow, ErrBusy, MaxWait).Leave()
		moved := enter(usual, nil, 0)
		time.AfterFunc(MaxWait/2, func() {
			if len(usual.free) != cap(usual.free) {
				t.Error("a read that waits in one line keeps its permit in another")
			}
			first.Leave()
			first.Leave()
		})
		if err := moved.Enter(slow); err != nil {
			t.Error(err)
		}
		enter(slow, ErrBusy, MaxWait)
		hasty := NewWithWait(1, time.Millisecond)
		enter(hasty, nil, 0)
		enter(hasty, ErrBusy, time.Millisecond)
	})
}

func TestAPacedLineLetsItsRateThrough(t *testing.T) {
	for _, c := range []struct{ perSecond, batch int }{{300, 1}, {40_000, 1}, {40_000, 50}} {
		synctest.Test(t, func(t *testing.T) {
			l := New(8)
			l.Pace(float64(c.perSecond))
			var reads atomic.Int64
			var readers sync.WaitGroup
			end := time.Now().Add(time.Second)
			for range 20 {
				readers.Go(func() {
					next := Permit{Reads: c.batch}
					defer next.Leave()
					for ; next.Enter(l) == nil && time.Now().Before(end); next.Leave() {
						reads.Add(int64(c.batch))
					}
				})
			}
			readers.Wait()
			if got := float64(reads.Load()) / float64(c.perSecond); got < 0.95 || got > 1.05 {
				t.Errorf("%+v: %.2f times that rate got through", c, got)
			}
		})
	}
}
