package pace

import (
	"sync/atomic"
	"testing"
)

func TestANodeTakesTheLessTheMoreMemoryItLacks(t *testing.T) {
	const limitBytes = 8 << 20
	var shortBytes atomic.Int64
	a := NewAllowance(Means{Interval: interval, Cores: 1, MemoryBytes: limitBytes, ShortBytes: &shortBytes})
	for lacked, want := range map[int64]int64{0: limitBytes, limitBytes / 2: limitBytes / 4, limitBytes: limitBytes / 16, 1 << 40: limitBytes / 16} {
		if shortBytes.Store(lacked); a.OwnLimit() != want {
			t.Errorf("short by %d bytes it leads %d, want %d", lacked, a.OwnLimit(), want)
		}
	}
}
