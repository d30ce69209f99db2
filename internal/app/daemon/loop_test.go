package daemon

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

func TestAPostponedMessageWaitsForItsTimeOrGoesAheadOfTheNextEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLoop(memory.Fixed(4<<20), nil)
		var ran []string
		turn := func() time.Duration {
			began := time.Now()
			<-l.wake
			for _, f := range l.take(nil) {
				f()
			}
			return time.Since(began)
		}
		l.deliverWithin(context.Background(), func() { ran = append(ran, "alone") }, 0, time.Second)
		if got := turn(); got != time.Second {
			t.Errorf("it waited for %v, want a second", got)
		}
		l.deliverWithin(context.Background(), func() { ran = append(ran, "first") }, 0, time.Second)
		l.Post(func() { ran = append(ran, "second") })
		if got := turn(); got != 0 || !slices.Equal(ran, []string{"alone", "first", "second"}) {
			t.Errorf("after %v these had run: %v", got, ran)
		}
		if time.Sleep(2 * time.Second); len(l.wake) > 0 {
			t.Error("the loop was woken for a message that it has had")
		}
	})
}
