package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/node/reads"
)

func TestTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &reads.Ration{Turns: make(chan struct{}, 1)}
		take := func(want time.Duration) turn {
			t.Helper()
			began := time.Now()
			got := takeTurn(r)
			if waited := time.Since(began); waited != want {
				t.Errorf("waited %v for a turn, want %v", waited, want)
			}
			return got
		}
		first := take(0)
		without := take(maxTurnWait)
		without.give()
		first.give()
		first.give()

		second := take(0)
		r.Short.Store(true)
		second.give()
		third := take(0)
		time.Sleep(time.Millisecond)
		third.give()
		fourth := take(minRest + restFactor*time.Millisecond)
		time.Sleep(time.Second)
		fourth.give()
		take(maxRest)
		if got := r.Waits.Load(); got != 3 {
			t.Errorf("got %d waits, want 3", got)
		}
	})
}
