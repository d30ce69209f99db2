package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/reads"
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
		time.Sleep(restAfter)
		third.give()
		take(minRest + restFactor*restAfter)
		if got := r.Waits.Load(); got != 2 {
			t.Errorf("got %d waits, want 2", got)
		}
	})
}
