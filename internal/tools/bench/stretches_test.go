package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneSlowStretchShowsInALongRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := new(stretches), time.Now()
		ctx, stop := context.WithCancel(t.Context())
		go s.follow(ctx, start)
		slow := map[int]time.Duration{0: 200 * time.Millisecond, 3 * openStretches / 2: 40 * time.Millisecond}
		for i := range 3 * openStretches {
			for read := range 100 {
				latency := time.Millisecond
				if read < 2 {
					latency += slow[i]
				}
				s.at(time.Since(start)).add(latency)
			}
			time.Sleep(stretchTime)
		}
		stop()
		synctest.Wait()
		if s.firstMS < 201 || s.firstMS > 204 || s.worstMS < 41 || s.worstMS > 42 {
			t.Errorf("the first p99 is %v ms and the worst later one %v, want 201 and 41", s.firstMS, s.worstMS)
		}
	})
}
