package pace

import (
	"testing"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

func TestANodeTakesTheLessTheMoreMemoryItLacks(t *testing.T) {
	const limitBytes = 8 << 20
	account := memory.NewAccount(1 << 30)
	a := NewAllowance(Means{Interval: interval, Cores: 1, Memory: account.Open("batches", limitBytes, limitBytes)})
	for lacked, want := range map[int64]int64{0: limitBytes, limitBytes / 2: limitBytes / 4, limitBytes: limitBytes / 16, 1 << 40: limitBytes / 16} {
		if account.Settle(-lacked); a.OwnLimit() != want {
			t.Errorf("short by %d bytes it leads %d, want %d", lacked, a.OwnLimit(), want)
		}
	}
}
