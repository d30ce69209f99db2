package pace

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sys/memory"
)

func TestBorrowedMemoryComesAndGoesByDegrees(t *testing.T) {
	const ownBytes, lentBytes = 32 << 20, 40 << 20
	a := NewAllowance(Means{Interval: time.Second, Cores: 1, Memory: memory.NewAccount(1<<30).Open("batches", ownBytes, ownBytes+lentBytes)})
	for _, phase := range []struct {
		free bool
		want int64
	}{{false, ownBytes}, {true, ownBytes + lentBytes}, {false, ownBytes}} {
		for range 40 {
			before := a.Limit()
			if a.Borrow(phase.free); a.Limit() < before-before/20 {
				t.Fatalf("the limit fell from %d to %d at once", before, a.Limit())
			}
		}
		if got := a.Limit(); got != phase.want || a.HeldLimit() != 2*got {
			t.Errorf("free=%v: the limits are %d and %d, want %d and twice that", phase.free, got, a.HeldLimit(), phase.want)
		}
	}
}

func TestAWindowOfLoneWritesLeavesRoomForTheirBatches(t *testing.T) {
	const overheadBytes = 1536
	a := NewAllowance(Means{Interval: interval, Cores: 8, Memory: memory.Fixed(8 << 20)})
	a.OverheadBytes, a.FinishedBytes = overheadBytes, 1<<30
	a.SizeWindow(0)
	if writes := float64(a.Window()) / a.Speed.WriteBytes(); 3*int64(writes)*overheadBytes > a.HeldLimit() {
		t.Errorf("it would lead %.0f writes and follow twice as many, in %d bytes", writes, a.HeldLimit())
	}
}
