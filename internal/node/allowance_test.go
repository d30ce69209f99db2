package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/pace"
)

// A core computes about 50,000 sorted inserts a second, as their primary and for two others.
func TestAmpleMemoryLetsACoreTakeAnEpochOfSortedInserts(t *testing.T) {
	const epochBytes = 2 * 50_000 * 256
	a := allowance{limitBytes: unsealedLimit(1, 1<<30), short: new(atomic.Bool), speed: pace.NewSpeed(2*time.Second, 1), finishedBytes: epochBytes}
	if a.sizeWindow(0); a.windowBytes.Load() <= epochBytes {
		t.Errorf("the window is %d bytes, want room beyond the %d that wait for their seal", a.windowBytes.Load(), epochBytes)
	}
}

func TestTheWindowNarrowsOnlyWhereItsInsertsCouldPassTheLimit(t *testing.T) {
	const limitBytes, bytesPerPage = 32 << 20, 800
	a := allowance{limitBytes: unsealedLimit(1, 8<<20), short: new(atomic.Bool), speed: pace.NewSpeed(2*time.Second, 1), finishedBytes: 8 << 20}
	a.sizeWindow(0)
	unlimited, need := a.windowBytes.Load(), &OutgrownError{ShardBytes: limitBytes, bytesPerPage: bytesPerPage}

	a.fittingWrites = fittingWrites(need, limitBytes, 128)
	if a.sizeWindow(0); a.windowBytes.Load() != unlimited {
		t.Errorf("with pages of 128 records the window is %d bytes, want %d", a.windowBytes.Load(), unlimited)
	}
	a.fittingWrites = fittingWrites(need, limitBytes, 2)
	a.sizeWindow(0)
	if addedBytes := 3 * float64(a.windowBytes.Load()) / a.speed.WriteBytes() * bytesPerPage; addedBytes > limitBytes/16 {
		t.Errorf("with a page for each insert, three windows add %.0f bytes", addedBytes)
	}
}

func TestFinishedWritesMakeNoRoomWhileTheSealIsLate(t *testing.T) {
	a := allowance{limitBytes: unsealedLimit(1, 1<<30), short: new(atomic.Bool), speed: pace.NewSpeed(2*time.Second, 1), finishedBytes: 1 << 20}
	a.sizeWindow(0)
	before := a.windowBytes.Load()
	a.sealLate, a.finishedBytes = true, 2<<20
	if a.sizeWindow(0); a.windowBytes.Load() != before {
		t.Errorf("the window went from %d to %d bytes", before, a.windowBytes.Load())
	}
}
