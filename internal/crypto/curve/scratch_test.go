package curve

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestOnlyLongSumsWaitForATurn(t *testing.T) {
	points, weights := make([]Point, longTerms), make([]int64, longTerms)
	synctest.Test(t, func(t *testing.T) {
		LimitLongSums(1)
		defer LimitLongSums(0)
		var long, short atomic.Bool
		var calls sync.WaitGroup
		withWorkspace(longTerms, func(*workspace) {
			for terms, done := range map[int]*atomic.Bool{longTerms: &long, longTerms - 1: &short} {
				calls.Go(func() {
					SmallSums(make([]Point, 1), []SmallSum{{Points: points[:terms], Weights: weights[:terms]}})
					done.Store(true)
				})
			}
			if synctest.Wait(); long.Load() || !short.Load() {
				t.Errorf("with the only turn taken, the long sum ran: %v, and the short one: %v", long.Load(), short.Load())
			}
		})
		calls.Wait()
	})
}
