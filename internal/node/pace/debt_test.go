package pace

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

func TestOnlyABackupThatMayCatchUpIsWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		lags     []uint64 // of each backup, in seconds
		seconds  uint64
		excused  bool
		awaiting bool
	}{
		"both keep up":      {[]uint64{1, 1}, 10, false, false},
		"one lags":          {[]uint64{1, 4}, 10, false, true},
		"it is excused":     {[]uint64{1, 4}, 10, true, false},
		"it is hopeless":    {[]uint64{1, 8}, 10, false, false},
		"it lags for long":  {[]uint64{1, 4}, 40, false, false},
		"both lag for long": {[]uint64{4, 4}, 40, false, true},
	} {
		debts := []*Debt{{}, {}}
		var got int64
		for second := range c.seconds {
			now := time.Duration(second) * time.Second
			for i, d := range debts {
				d.Add(wire.Refund{Seq: second}, 100, now)
				d.Pay(wire.Refund{Seq: second - c.lags[i]}, now)
				d.Review(now, func(uint32) bool { return c.excused })
			}
			got = Overdue(debts, time.Second)
		}
		if got > 0 != c.awaiting {
			t.Errorf("%s: %d bytes are overdue", name, got)
		}
	}
}

func TestAStoreIsBehindOnlyIfAnEpochsWritesStayQueued(t *testing.T) {
	a := NewAllowance(Means{Interval: interval, Cores: 1, Memory: memory.Fixed(64 << 20)})
	much := a.HeldLimit() / 2
	got := [...]bool{a.StoreBehind(0, interval), a.StoreBehind(much, interval*5/4), a.StoreBehind(much, interval*7/4)}
	if want := [...]bool{false, false, true}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
