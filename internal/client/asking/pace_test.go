package asking

import (
	"testing"
	"time"
)

func TestHedgesLeaveInTimeForTheLimitUnlessLoadIsTheTrouble(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		usual, key, dear time.Duration
		hedges           int // in 200 reads
	}{
		{2 * ms, 10 * ms, 50 * ms, 20},
		{8 * ms, 13 * ms, 50 * ms, 20},
		{12 * ms, 36 * ms, 50 * ms, 10},
		{90 * ms, 270 * ms, 270 * ms, 10},
	} {
		k := New(Config{})
		for p, want := range map[*Pace]time.Duration{k.KeyPace: c.key, k.OldKeyPace: c.dear, k.RangePace: c.dear} {
			p.usual.Store(int64(c.usual))
			for p.MayHedge() {
			}
			hedges := 0
			for range 200 {
				if p.observe(c.usual); p.MayHedge() {
					hedges++
				}
			}
			if p.Delay() != want || hedges != c.hedges {
				t.Errorf("with a usual latency of %v: got %d hedges after %v, want %d after %v", c.usual, hedges, p.Delay(), c.hedges, want)
			}
		}
	}
}
