package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallsClockStopsWhileRepliesArrive(t *testing.T) {
	for arriving, want := range map[time.Duration]time.Duration{0: callTimeout, time.Minute: time.Minute + callTimeout, time.Hour: maxCallTime} {
		synctest.Test(t, func(t *testing.T) {
			c, began := &conn{ctx: t.Context()}, time.Now()
			c.arriving.Store(int64(time.Hour))
			ctx, cancel := c.callContext()
			defer cancel()
			c.arriving.Add(int64(arriving))
			if <-ctx.Done(); time.Since(began) != want {
				t.Errorf("with replies arriving for %v it ended after %v, want %v", arriving, time.Since(began), want)
			}
		})
	}
}
